"""The console in Chromium, on a plant of connectors_lib.py. Everything, the browser too, runs in that plant's namespaces."""
import os
import sys
from connectors_lib import CORVANE, LEGS, PROJECT, cable, device, heard, ip, log, node, show, soon, spaces, start, steady_wav
sys.path.append(PROJECT + "/tests/blackbox")
from browser import chromium  # noqa: E402, F401

for variable in ("http_proxy", "HTTP_PROXY", "https_proxy", "HTTPS_PROXY"):
    os.environ.pop(variable, None)
MUSIC = 'stream = [{ name = "music", from = "desk", wav = "music.wav" }]\nroute = [{ stream = "music", to = "amp" }]'


def own_folder_for_the_browser():
    os.environ.update(TMPDIR=os.getcwd(), HOME=os.getcwd())


def is_sounding(output=1):
    return bool(heard(-4800)[:, output - 1].any())


def can_press(page, label):
    script = "return [...document.querySelectorAll('button')].some((it) => !it.matches(':disabled') && it.textContent.trim() == arguments[0])"
    return page.run(script, label)


def plant_with_two_controllers(*more):
    """One etcd, and `control` at port 8000 and `spare` at 8001. `control` leads."""
    cable("spare")
    etcd = start("control", "etcd", "etcd", "--data-dir=etcd.d", "--listen-client-urls=http://127.0.0.1:2379", "--listen-peer-urls=http://127.0.0.1:2380",
                 "--advertise-client-urls=http://127.0.0.1:2379")
    steady_wav("music.wav", 1000000, 2000000)
    open("show.toml", "w").write(show(MUSIC, latency="600ms").replace('[{ name = "control" }]', '[{ name = "control" }, { name = "spare" }]'))
    # Both controllers are on one loopback, where the browser is, and each has its own pair of interfaces.
    for net, leg in enumerate(LEGS, 1):
        ip("spare", f"link set {leg} down", f"link set {leg} name {leg}2", f"link set {leg}2 netns /proc/1/fd/{spaces['control']}")
        ip("control", f"address add 10.{net}.0.6/16 dev {leg}2", f"link set {leg}2 up")
    peers = "http://127.0.0.1:8000,http://127.0.0.1:8001"

    def controller(name, port, suffix):
        return start(
            "control", name, CORVANE, "controller", name, "--show", "show.toml", "--red", "red" + suffix, "--blue", "blue" + suffix,
            "--api", f"127.0.0.1:{port}", "--store", "etcd://127.0.0.1:2379", "--peers", peers, *more)

    nodes = {"etcd": etcd, "gm": node("grandmaster", "gm"), "control": controller("control", 8000, ""),
             "amp": device("amp", "--listen", "."), "desk": device("desk")}
    assert soon(is_sounding, 40), "no sound: " + log("control")[-400:]
    nodes["spare"] = controller("spare", 8001, "2")
    return nodes
