"""Small plants of installed nodes, in namespaces of their own: on bridges, on trunks, or on `corvane switch`."""
import contextlib
import ctypes
import json
import os
import re
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import wave

if os.getpid() != 1:  # Everything runs in new namespaces, reaches nothing outside, and ends with this process.
    os.execvp("unshare", ["unshare", "-Urnmpf", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
import numpy as np

CORVANE, LEGS, RATE = os.path.abspath(sys.argv[1]) + "/build/corvane", ("red", "blue"), 48000
CONTROL = "--control" in sys.argv  # leaves the trigger out
os.environ["PATH"] += ":/usr/sbin:/sbin"
spaces = {"home": os.open("/proc/self/ns/net", os.O_RDONLY)}
crew = {"machine": "home", "env": {}}


@contextlib.contextmanager
def on(machine):
    libc = ctypes.CDLL(None)
    if machine not in spaces:
        assert libc.unshare(0x40000000) == 0
        spaces[machine] = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        subprocess.run("ip link set lo up".split(), check=True)
    assert libc.setns(spaces[machine], 0) == 0
    try:
        yield
    finally:
        assert libc.setns(spaces["home"], 0) == 0


def ip(machine, *lines):
    with on(machine):
        subprocess.run(["ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def nft(machine, text):
    with on(machine):
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def wire(machine, name, other, other_name):
    with on(other):
        pass
    ip(machine, f"link add name {name} up type veth peer name {other_name} netns /proc/1/fd/{spaces[other]}")
    ip(other, f"link set dev {other_name} up")


def start(machine, log, *command, **more):
    with on(machine):
        return subprocess.Popen([*map(str, command)], stdin=subprocess.DEVNULL, stdout=open(f"{log}.log", "a"), stderr=subprocess.STDOUT, **more)


def ask(*words):
    with on(crew["machine"]):
        done = subprocess.run([CORVANE, *words], capture_output=True, text=True, errors="replace", env=os.environ | crew["env"])
    return done.returncode, (done.stdout + done.stderr).strip()


def soon(holds, seconds=20):
    end = time.monotonic() + seconds
    while not (answer := holds()) and time.monotonic() < end:
        time.sleep(0.2)
    return answer


def write_sine(name, seconds=10, channels=2, rate=RATE):
    levels = np.round(2**22 * np.sin(2 * np.pi * 997 * np.arange(seconds * rate) / rate)).astype("<i4")
    with wave.open(name, "wb") as file:
        file.setparams((channels, 3, rate, 0, "NONE", ""))
        file.writeframes(np.repeat(levels, channels).view("u1").reshape(-1, 4)[:, :3].tobytes())


def heard(name="amp", output=1):
    """All that one output has played so far."""
    try:
        data = open(f"heard/{name}.wav", "rb").read()
    except FileNotFoundError:
        return np.zeros(0, int)
    if b"data" not in data[:200]:
        return np.zeros(0, int)
    channels = struct.unpack_from("<H", data, data.find(b"fmt ") + 10)[0]
    body = np.frombuffer(data, "u1", offset=data.find(b"data") + 8)
    body = body[: len(body) // (3 * channels) * 3 * channels].reshape(-1, channels, 3)[:, output - 1].astype(int)
    return ((body[:, 0] | body[:, 1] << 8 | body[:, 2] << 16) ^ 1 << 23) - (1 << 23)


def holes(sound):
    """The lengths, in samples, of the silences of eight samples or more."""
    edges = np.flatnonzero(np.diff(np.concatenate(([0], sound == 0, [0])).astype(int)))
    return [int(n) for n in edges[1::2] - edges[::2] if n >= 8]


def wander(sound):
    """Of the sine of 997 Hz: the range of its delay in seconds, and its least and greatest error of pitch in ppm."""
    sound = sound[: len(sound) // 480 * 480]
    turned = (sound * np.exp(-2j * np.pi * 997 / RATE * np.arange(len(sound)))).reshape(-1, 480)
    ahead = np.unwrap(np.angle((turned * np.hanning(480)).sum(axis=1))) / (2 * np.pi * 997)
    pitch = np.diff(ahead[::50]) / 0.5 * 1e6
    return np.ptp(ahead), round(pitch.min()), round(pitch.max())


def listen(seconds, name="amp", output=1):
    """What that output plays in the next seconds."""
    before = len(heard(name, output))
    time.sleep(seconds)
    return heard(name, output)[before:]


def sounds(name="amp", output=1):
    last = heard(name, output)[-RATE // 2 :]
    return len(last) == RATE // 2 and np.count_nonzero(last) > RATE // 4


# ---- A plant on two bridges. The amplifier, at 10.1.0.3 and 10.2.0.3, takes in the feed of the guest at .4


def bridged_plant(latency="400ms"):
    os.environ["CORVANE_INSECURE"] = "1"
    crew["env"] = {"CORVANE_CONTROLLER": "127.0.0.1:8000"}
    ip("hall", *(f"link add name {leg} up type bridge mcast_snooping 0" for leg in LEGS))
    for host, name in enumerate(("home", "gm", "amp", "guest"), 1):
        for net, leg in enumerate(LEGS, 1):
            wire(name, leg, "hall", f"{name}-{leg}")
            ip(name, "link set lo up", f"address add 10.{net}.0.{host}/16 dev {leg}")
            ip("hall", f"link set dev {name}-{leg} master {leg}")
    ip("guest", "route add 224.0.0.0/4 dev red", "route add 239.2.0.0/16 dev blue")
    open("show.toml", "w").write(f"""name = "Case"
latency = "{latency}"
grandmaster = [{{ name = "gm" }}]
controller = [{{ name = "control" }}]
device = [{{ name = "amp", kind = "amplifier", outputs = 8 }}]
""")
    os.mkdir("heard")
    common = "--show", "show.toml", "--red", "red", "--blue", "blue"
    nodes = {"gm": start("gm", "gm", CORVANE, "grandmaster", "gm", *common),
             "control": start("home", "control", CORVANE, "controller", "control", *common, "--api", "127.0.0.1:8000", "--store", "store.db"),
             "amp": start("amp", "amp", CORVANE, "device", "amp", *common, "--disk", "amp.disk", "--listen", "heard")}
    assert soon(lambda: "grandmaster gm" in open("amp.log").read() and ask("route", "list")[0] == 0), "no plant"
    return nodes


def plain_sdp(group="239.69.0.2", kind=97, format="L24/48000/2"):
    return f"v=0\no=- 1 0 IN IP4 10.1.0.4\ns=laptop\nt=0 0\nm=audio 5004 RTP/AVP {kind}\nc=IN IP4 {group}/32\na=rtpmap:{kind} {format}\n"


def take_feed(sdp, *options, name="laptop", output=1):
    open(f"{name}.sdp", "w").write(sdp)
    code, said = ask("stream", "add", name, "--from", "amp", "--sdp", f"{name}.sdp", *options)
    assert code in (0, 3), said
    code, said = ask("route", "add", name, f"amp:{output}", "--wait", "5")
    assert code in (0, 3), said


# ---- A plant on trunks: two servers, and a truck behind a router


TRUNK_SHOW = """name = "Case"
latency = "400ms"
grandmaster = [{ name = "gm" }]
controller = [{ name = "control" }]
device = [{ name = "{desk,mic}", kind = "stage-box" }, { name = "{amp,truck-amp}", kind = "amplifier", outputs = 8 }]
stream = [{ name = "mix", from = "desk", wav = "mix.wav" }, { name = "talk", from = "mic", wav = "mix.wav" }]
route = [{ stream = "mix", to = "truck-amp" }, { stream = "talk", to = "amp" }]
"""


def machines_file(outside=("", ""), top="", truck='"mic", "truck-amp"'):
    given = [f'outside_host = "{it}", ' * bool(it) for it in outside]
    return f"""{top}
machine = [
  {{ name = "a", host = "10.9.0.1", {given[0]}cores = 2, holds = ["gm", "control"] }},
  {{ name = "b", host = "10.9.0.2", {given[1]}cores = 2, holds = ["desk", "amp"] }},
  {{ name = "truck", remote = true, cores = 2, holds = [{truck}] }},
]
"""


def cable_sites():
    """a and b are 10.9.0.1 and .2. The truck is 192.168.8.2, behind a router whose outside is 10.9.0.50."""
    ip("hall", "link add name lan up type bridge")
    for name, host in ("a", 1), ("b", 2), ("router", 50):
        wire(name, "eth0", "hall", f"to-{name}")
        ip("hall", f"link set dev to-{name} master lan")
        ip(name, f"address add 10.9.0.{host}/24 dev eth0")
    wire("truck", "eth0", "router", "inside")
    ip("router", "address add 192.168.8.1/24 dev inside")
    ip("truck", "address add 192.168.8.2/24 dev eth0", "route add default via 192.168.8.1")
    with on("router"):
        open("/proc/sys/net/ipv4/ip_forward", "w").write("1")


NAT = 'table ip nat { chain out { type nat hook postrouting priority 100; oifname "eth0" masquerade; }; }\n'


class Site:
    """Starts what a deployed machine's units would, with a /run of its own, and starts again whatever ends."""

    def __init__(self, entry):
        self.name, self.nodes, self.programs = entry["name"], entry["nodes"], {}
        self.etc, self.run = os.path.abspath(f"out/{self.name}/etc/corvane"), os.path.abspath(f"run-{self.name}")
        for node in self.nodes:
            file = f"{self.etc}/nodes/{node['name']}.toml"
            text = open(file).read().replace("/run/corvane-", f"{self.run}/corvane-")
            open(file, "w").write(text)

    def serve(self, name, *command):
        os.makedirs(f"state/{name}", mode=0o700, exist_ok=True)
        environment = os.environ | {"STATE_DIRECTORY": os.path.abspath(f"state/{name}")}
        again = "sh", "-c", 'while :; do "$@"; sleep 0.5; done', "sh"
        self.programs[name] = start(self.name, name, *again, *command, cwd=self.etc, env=environment, start_new_session=True)

    def start_switch(self, leg):
        self.stop(f"{self.name}.{leg}")
        self.serve(f"{self.name}.{leg}", CORVANE, "switch", "--machine", f"switches/{leg}.toml", "--show", "show.toml", "--sockets",
                   f"{self.run}/corvane-{leg}")

    def power_on(self):
        for leg in LEGS:
            self.start_switch(leg)
        if os.path.exists(f"{self.etc}/etcd"):
            self.serve(f"{self.name}.etcd", f"{self.etc}/etcd")
        for node in self.nodes:
            listens = ("--listen", os.path.abspath("heard")) * ("amp" in node["name"])
            self.serve(node["name"], CORVANE, node["role"], "--config", f"nodes/{node['name']}.toml", *listens)
        return self

    def stop(self, name):
        if program := self.programs.pop(name, None):
            os.killpg(program.pid, 9)
            program.wait()
            time.sleep(0.05)

    def power_off(self):
        for name in list(self.programs):
            self.stop(name)


def deploy(machines, show=TRUNK_SHOW, channels=2):
    write_sine("mix.wav", channels=channels)
    open("show.toml", "w").write(show)
    open("machines.toml", "w").write(machines)
    code, said = ask("deploy", "show.toml", "--machines", "machines.toml", "--out", "out")
    assert code == 0, said
    index = json.load(open("out/deployment.json"))
    os.makedirs("heard", exist_ok=True)
    crew.update(machine="a", env={"CORVANE_CONTROLLER": ",".join(index["controllers"]), "CORVANE_CA": "out/authority.crt",
                                  "CORVANE_TOKEN": open("out/tokens").read().split()[2]})
    return [Site(entry) for entry in index["machines"]]


# ---- A plant on `corvane switch`, with a guest at 10.1.200.1 and 10.2.200.1 on a socket in the wall


SWITCH_SHOW = """name = "Case"
latency = "400ms"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "amp", kind = "amplifier", switch = "core", outputs = 16 }, { name = "desk", kind = "console", switch = "core" }]
wall = [{ name = "guest", switch = "core" }]
"""


def plug_in_a_guest():
    ip("home", "link set lo up")
    for net, leg in enumerate(LEGS, 1):
        wire("guest", leg, "home", f"guest-{leg}")
        ip("guest", f"address add 10.{net}.200.1/16 dev {leg}")
    ip("guest", "route add 224.0.0.0/4 dev red", "route add 239.2.0.0/16 dev blue")


def switched_plant(show=SWITCH_SHOW, before_amp=()):
    os.environ["CORVANE_INSECURE"] = "1"
    crew["env"] = {"CORVANE_CONTROLLER": "127.0.0.1:8000"}
    if "guest" not in spaces:
        plug_in_a_guest()
    open("show.toml", "w").write(show)
    os.mkdir("heard")
    programs = {leg: start("home", leg, CORVANE, "switch", "--network", leg, "--show", "show.toml", "--sockets", "jacks") for leg in LEGS}
    for role, name, *own in (("grandmaster", "gm"), ("controller", "control", "--api", "127.0.0.1:8000", "--store", "store.db"),
                             ("device", "desk", "--disk", "desk.disk"), ("device", "amp", "--disk", "amp.disk", "--listen", "heard")):
        ports = "--red", f"jacks/{name}.red", "--blue", f"jacks/{name}.blue"
        programs[name] = start("home", name, *before_amp * (name == "amp"), CORVANE, role, name, "--show", "show.toml", *ports, *own)
    assert soon(lambda: ask("route", "list")[0] == 0), "no controller"
    soon(lambda: "grandmaster gm" in open("amp.log").read())
    return programs


def address_of(node):
    return re.findall(r"red now has ([\d.]+)", open(f"{node}.log").read())[-1]


def main(case):
    """Exits 1 while the fault stands, 0 once it is mended, and 2 if the case could not be set up."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        subprocess.run(["mount", "-t", "tmpfs", "none", folder], check=True)
        os.chdir(folder)
        try:
            right, expected, got = case()
            code = 0 if right else 1
        except Exception as error:
            traceback.print_exc()
            code, expected, got = 2, "a plant to try", repr(error)
        if "--logs" in sys.argv:
            subprocess.run("tail -n 25 *.log", shell=True)
        subprocess.run(["umount", "-l", folder])
    print(f"expected: {expected}; got: {' '.join(str(got).split())}")
    sys.exit(code)
