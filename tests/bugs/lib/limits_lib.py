"""A plant of installed nodes on `corvane switch`, each in its own process, in namespaces of its own."""
import http.client
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import wave

if os.getpid() != 1:  # Everything runs in new namespaces, reaches nothing outside, and ends with this process.
    os.execvp("unshare", ["unshare", "-Urnmpf", "--kill-child", "--mount-proc", sys.executable, "-Bu", *sys.argv])
PROJECT = os.path.abspath(sys.argv[1])
CORVANE, PORT = PROJECT + "/build/corvane", 8000
CONTROL = "--control" in sys.argv  # leaves the trigger out
os.environ.update(CORVANE_INSECURE="1", CORVANE_TEST_SIGNAL="1")  # a sender with no input sends the test signal
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
now, T0, nodes, commands = time.monotonic, time.monotonic(), {}, {}
FINAL = ("acknowledged", "unprotected", "superseded", "refused")


def say(*words):
    print(f"{now() - T0:6.1f}", *words, flush=True)


def soon(holds, seconds=30, pause=0.2):
    end = now() + seconds
    while not (answer := holds()) and now() < end:
        for name, process in nodes.items():
            assert process.poll() is None, f"{name} has ended with {process.returncode}: {open(name + '.log').read()[-400:]}"
        time.sleep(pause)
    return answer


def start(name, *words, env={}):
    """Starts a process, or starts it again with the words that it had."""
    commands[name] = words or commands[name]
    nodes[name] = subprocess.Popen(commands[name], stdout=open(name + ".log", "a"), stderr=subprocess.STDOUT, env={**os.environ, **env})
    return nodes[name]


def kill(name):
    nodes[name].kill()
    nodes.pop(name).wait()


def node(role, name, *more, env={}, show="show.toml"):
    keep = () if "--store" in more or "--disk" in more else ("--store", name + ".db") if role == "controller" else ("--disk", name + ".disk")
    api = ("--api", f"127.0.0.1:{PORT}") if role == "controller" and "--api" not in more else ()
    legs = ("--red", "red", "--blue", "blue") if name in spaces else ("--red", f"jacks/{name}.red", "--blue", f"jacks/{name}.blue")
    return start(name, *spaces.get(name, ()), CORVANE, role, name, "--show", show, *legs, *keep, *api, *more, env=env)


def switches(show):
    open("show.toml", "w").write(show)
    for leg in () if spaces else ("red", "blue"):
        start(leg, CORVANE, "switch", "--network", leg, "--show", "show.toml", "--sockets", "jacks", "--disks", "switch-disks")


def plant(show, devices, control=(), more={}):
    """The show has a grandmaster `gm` and a controller `control`."""
    switches(show)
    node("grandmaster", "gm")
    node("controller", "control", *control)
    for name in devices:
        node("device", name, *more.get(name, ()))


def call(method, path, body=None, timeout=30, port=None):
    """(status, answer). The status is 0 if there was none."""
    try:
        link = http.client.HTTPConnection("127.0.0.1", port or PORT, timeout=timeout)
        link.request(method, path if path.startswith(("/metrics", "/x-nmos")) else "/api/v1" + path, body if isinstance(body, (str, bytes,
                     type(None))) else json.dumps(body))
        reply = link.getresponse()
        text = reply.read().decode(errors="replace")
        link.close()
        return reply.status, json.loads(text) if text[:1] == "{" and not text.startswith('{"corvane_backup') else {"text": text}
    except (OSError, http.client.HTTPException) as error:
        return 0, {"error": repr(error)}


def brief(answer):
    status, said = answer
    return f"{status} {said.get('outcome', '')} {said.get('reason') or said.get('error') or ''}"[:300]


def ask(*words, timeout=300):
    done = subprocess.run([CORVANE, *words, "--controller", f"127.0.0.1:{PORT}"], capture_output=True, text=True, errors="replace", timeout=timeout)
    return done.returncode, (done.stdout + done.stderr).strip()


def verdict():
    return call("GET", "/health", timeout=5)[1].get("verdict")


def protected(seconds=60):
    return soon(lambda: verdict() == "protected", seconds)


def rss(name):
    """In MiB."""
    return int(open(f"/proc/{nodes[name].pid}/statm").read().split()[1]) / 256


def cpu(name):
    fields = open(f"/proc/{nodes[name].pid}/stat").read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / 100


def steady_wav(name, *levels):
    """A second of sound in which each channel holds one value, so that an output shows which channel it plays."""
    with wave.open(name, "wb") as file:
        file.setparams((len(levels), 3, 48000, 0, "NONE", ""))
        file.writeframes(b"".join(level.to_bytes(3, "little") for level in levels) * 48000)


def last_samples(name, outputs, output, count=4800):
    """The values among that output's latest samples, in the file of `--listen .`."""
    with open(name + ".wav", "rb") as file:
        begin, width = file.read(400).find(b"data") + 8, 3 * outputs
        frames = max(0, (os.path.getsize(name + ".wav") - begin) // width)
        file.seek(begin + max(0, frames - count) * width)
        sound = file.read(min(frames, count) * width)
    return {int.from_bytes(sound[at : at + 3], "little", signed=True) for at in range(3 * (output - 1), len(sound), width)}


class Watchdog:
    """Listens as systemd does for a unit with WatchdogSec=5, and notes the longest silence."""

    def __init__(self, name):
        self.socket, self.last, self.longest = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM), None, 0
        self.socket.bind(name + ".notify")
        self.env = {"NOTIFY_SOCKET": os.path.abspath(name + ".notify"), "WATCHDOG_USEC": "5000000"}
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        while self.socket.recv(200):
            self.longest, self.last = self.silence(), now()

    def silence(self):
        return max(self.longest, now() - self.last if self.last else 0)

    def reset(self):
        self.last, self.longest = None, 0


def main(case, in_memory=True):
    """Exits 1 while the fault stands, 0 once it is mended, and 2 if the case could not be set up."""
    folder = tempfile.mkdtemp(prefix="corvane-case-")
    if in_memory:
        subprocess.run(["mount", "-t", "tmpfs", "none", folder], check=True)
    os.chdir(folder)
    try:
        right, expected, got = case()
        print(f"expected: {expected}; got: {' '.join(str(got).split())}")
        code = 0 if right else 1
    except Exception as error:
        traceback.print_exc()
        print(f"expected: a case that can be set up; got: {error!r}"[:400])
        code = 2
    for name in list(nodes):
        kill(name)
    if os.environ.get("KEEP_LOGS"):
        subprocess.run("mkdir -p $KEEP_LOGS && cp *.log *.jsonl *.toml $KEEP_LOGS", shell=True)
    os.chdir("/")
    if in_memory:
        subprocess.run(["umount", "-l", folder])
    shutil.rmtree(folder, ignore_errors=True)
    sys.stdout.flush()
    os._exit(code)


def festival(ten_sites=False, env={}, more=(), options=(), sites=10, store=None, control=()):
    """The project's own Stenholt, or its ten sites, with two more boxes on the root switch: `tape`, which sends `steady`, and `pa`, which
    plays it, as do any `more`. Those, the grandmasters and the controller run. The other devices are off, only to keep the case small."""
    root, site = ("hub", "site-01-") if ten_sites else ("core", "")
    shutil.copy(PROJECT + "/shows/stenholt.toml", ".")
    steady_wav("steady.wav", 1000)
    show = open(PROJECT + ("/shows/ten-sites.toml" if ten_sites else "/shows/stenholt.toml")).read()
    show = "\n".join('latency = "200ms"' if line.startswith("latency =") else line for line in show.split("\n") if not line.startswith("rehearsal_latency"))
    show = show.replace("site-{01..10}", "site-{01..%02d}" % sites)
    show += f'''
[[device]]
name = "tape"
kind = "stage-box"
switch = "{root}"
[[device]]
name = "pa"
kind = "amplifier"
outputs = 2
switch = "{root}"
[[stream]]
name = "steady"
from = "tape"
wav = "steady.wav"
[[route]]
stream = "steady"
to = "pa"
'''
    show += "".join(f'[[device]]\nname = "{name}"\nkind = "amplifier"\noutputs = 2\nswitch = "{root}"\n[[route]]\nstream = "steady"\nto = "{name}"\n'
                    for name in more)
    show += f'[[controller]]\nname = "second"\nswitch = "{root}"\n' if store else ""
    open("show.toml", "w").write(show)
    for leg in ("red", "blue"):
        names = [f"{name}-{leg}" for name in {root, site + "core", site + "field", site + "broadcast"}]
        start(leg, CORVANE, "switch", *names, "--show", "show.toml", "--sockets", "jacks")
    for name in ("gm-main", "gm-backup", "gm-truck"):
        node("grandmaster", name)
    node("controller", "controller", *(("--store", store) if store else ()), *control, env=env)
    node("device", "tape")
    for name in ("pa", *more):
        node("device", name, "--listen", ".", *options)
    assert soon(lambda: os.path.exists("pa.wav") and last_samples("pa", 2, 1) == {1000}, 60), "no sound"
    assert ask("output", "gain", "pa:2", "-1", "--wait", "30")[0] == 0, "no edit"


spaces = {}


def on_bridges(*names):
    """From now on these nodes get real interfaces on two Linux bridges, each in a namespace of its own. The first stays in this one."""

    def sh(line):
        return subprocess.run(line, shell=True, check=True)

    sh("mount -t tmpfs none /run && ip netns add hall && for leg in red blue; do ip -n hall link add $leg up type bridge mcast_snooping 0; done")
    for host, name in enumerate(names, 1):
        there = f"-n {name}" if host > 1 else ""
        spaces[name] = ("nsenter", f"--net=/run/netns/{name}") if there else ()
        if there:
            sh(f"ip netns add {name}")
        for net, leg in enumerate(("red", "blue"), 1):
            sh(f"ip {there} link add {leg} up type veth peer name {leg}{host} netns hall && ip -n hall link set {leg}{host} up master {leg}"
               f" && ip {there} address add 10.{net}.0.{host}/16 dev {leg}")


def time_a_mute():
    """Mutes the festival's `pa`, and unmutes it. Gives the time in pa.wav at which it fell silent, less the time at which the mute was sent. Only the
    difference between two of these means anything."""
    frame = (os.path.getsize("pa.wav") - 400) // 6

    def silent_from():
        sound = open("pa.wav", "rb").read()
        sound = sound[sound.find(b"data") + 8 :]
        return next((at / 48000 for at in range(frame, len(sound) // 6) if sound[6 * at : 6 * at + 3] == b"\0\0\0"), None)

    sent = now()
    assert call("POST", "/outputs?wait_ms=20000", {"edits": [{"receiver": "pa", "muted": True}]}, timeout=60)[0] == 200
    silent = soon(silent_from)
    assert call("POST", "/outputs?wait_ms=20000", {"edits": [{"receiver": "pa", "muted": False}]}, timeout=60)[0] == 200
    assert soon(lambda: last_samples("pa", 2, 1) == {1000})
    return silent - sent
