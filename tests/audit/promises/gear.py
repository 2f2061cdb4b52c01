"""Short trials of the promises that no random night reaches. From tests/audit: python3 -m promises.gear [TRIAL...]

They are on the wall clock, in namespaces. `upgrade` needs CORVANE_EARLIER, and `wall` needs root to become another user.
"""
import collections
import contextlib
import itertools
import json
import os
import pathlib
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback

import numpy as np
from outside.plant import CORVANE, LOOP, ROOT, corvane, write_counter

from . import tap
from .night import EARLIER

sys.path.append(str(ROOT / "tests/blackbox"))
from namespaces import LEGS, open_hall  # noqa: E402
from pace import Pace  # noqa: E402
from sound import read_so_far  # noqa: E402
from stock_clocks import ptp4l_choice, start_ptp4l  # noqa: E402

API, MARKS, INTERFACES = "127.0.0.1:8480", {"main": 1, "side": 3}, ("--red", "red", "--blue", "blue")
ROLES = {"control": "controller", "gm-1": "grandmaster", "gm-2": "grandmaster", "amp-2": "device", "box": "device", "amp-1": "device"}
SHOW = """
name = "Gear"
latency = "500ms"
grandmaster = [{ name = "gm-1", priority1 = 10 }, { name = "gm-2", priority1 = 20 }]
controller = [{ name = "control" }]
device = [{ name = "box", kind = "stage-box" }, { name = ["amp-1", "amp-2"], kind = "amplifier", outputs = 4 }]
stream = [{ name = "main", from = "box", wav = "main.wav", group = "239.1.0.1" }, { name = "side", from = "box", wav = "side.wav" }]
route = [{ stream = "main", to = "amp-*" }]
"""
UNAWARE = 'switch = [{ name = "core", ptp = "unaware" }]'
Datagram = collections.namedtuple("Datagram", "time cable leaving dscp source group port body")
Heard = collections.namedtuple("Heard", "seconds silent marks jumps")
failed = []


def expect(promise, holds, what):
    print(f"  {promise} {'held' if holds else 'BROKEN'}: {what}"[:900], flush=True)
    failed.extend([promise] * (not holds))


def judge(samples):
    """From the first sound on. `marks` has each stream in turn, and `jumps` counts moves within a stream."""
    samples = samples[(samples != 0).argmax():]
    at = np.flatnonzero(samples)
    same = np.diff(samples[at] // LOOP) == 0
    return Heard(round(len(at) / 48000, 2), round((len(samples) - len(at)) / 48000, 3),
                 [int(mark) for mark, _ in itertools.groupby(samples[at] // LOOP)],
                 int((same & (np.diff(samples[at] - at) % LOOP != 0)).sum()))


def whole(heard, mark=1):
    return heard.marks == [mark] and not heard.silent and not heard.jumps


def numbers(octets):
    return octets.astype(np.int32) @ np.array([1, 1 << 8, 1 << 16])


def datagrams(file):
    return [Datagram(t, cable, leaving, f[15] >> 2, socket.inet_ntoa(f[26:30]), socket.inet_ntoa(f[30:34]),
                     int.from_bytes(f[36:38], "big"), f[42:])
            for t, cable, leaving, f in tap.frames(file) if f[12:15] == b"\x08\x00\x45" and f[23] == 17]


class Site:
    def __init__(self, hall, settings="", keys=False, program=CORVANE, options=(), start=ROLES):
        self.hall, self.folder, self.keys, self.options, self.commands = hall, hall.folder, keys, options, program
        self.show, self.nodes, self.lives, self.patched = self.folder / "show.toml", {}, collections.defaultdict(list), []
        described = re.sub(r'(name = (?:"(?:gm-.|control|box)"|\[.*?\]))', r'\1, switch = "core"', SHOW)
        self.show.write_text(settings + (described if "switch" in settings else SHOW))
        for name, mark in MARKS.items():
            write_counter(self.folder / f"{name}.wav", mark, 2)
        if keys:
            for words in ["new", "control.key"], ["box", "control.key", *[*ROLES][1:]]:
                subprocess.run([program, "key", *words], cwd=self.folder, capture_output=True, check=True)
        hall.add_bridges()
        self.machines = {name: hall.add_machine(name, number) for number, name in enumerate([*ROLES, "guest", "far"], 1)}
        self.guest = self.machines["guest"]
        self.guest.ip("route add 224.0.0.0/4 dev red", "route add 239.2.0.0/16 dev blue")
        for name in start:
            self.start(name, program)

    def start(self, name, program=CORVANE, prefix=()):
        if name == "control":
            self.commands = program
        self.lives[name].append(life := self.folder / f"{name}-life-{len(self.lives[name])}")
        life.mkdir()
        (self.folder / name).mkdir(exist_ok=True)
        words = ["--store" if name == "control" else "--disk", self.folder / name / "disk", *self.options]
        words += ["--listen", life] * name.startswith("amp") + ["--key", self.folder / f"{name}.key"] * self.keys
        self.nodes[name] = self.machines[name].start(*prefix, program, ROLES[name], name, "--show", self.show, *INTERFACES, *words)

    def kill(self, *names):
        for name in names:
            self.nodes[name].process.kill()
            self.nodes[name].process.wait()

    def ask(self, *words, machine="control"):
        done = self.machines[machine].run(self.commands, *words, "--json", "--controller", API)
        return json.loads(done.stdout or "{}")

    def patch(self, stream, **where):
        word = self.ask("route", "add", stream, "amp-1:3", "--wait", 6, **where).get("outcome")
        self.patched += [MARKS[stream]] * (word == "acknowledged")
        return word

    def heard(self, name, output=1, life=-1):
        return judge(numbers(read_so_far(self.lives[name][life] / f"{name}.wav")[:, output - 1]))

    def await_sound(self):
        for name in ("amp-1", "amp-2"):
            self.nodes[name].await_line("plays main")
        time.sleep(2)

    def record(self, *machines):
        file = self.folder / f"tap-{self.hall.programs}"
        return file, self.hall.start(sys.executable, tap.__file__, "record", file, *(f"{m}-{leg}" for m in machines for leg in LEGS))


def cable(hall):
    site = Site(hall, keys=True)
    file, recorder = site.record("amp-1", "control")
    site.await_sound()
    words = [site.patch(stream) for stream in ("main", "side") * 4 + ("main",)]
    recorder.process.kill()
    words.append(site.patch("side"))
    replay = lambda: int(hall.run(sys.executable, tap.__file__, "replay", file, check=True).stdout)
    sent = replay()
    site.kill("control")
    sent += replay()
    corvane("key", "new", "other.key", cwd=site.folder)
    for key in (["--key", site.folder / "other.key"], [], ["--key", site.folder / "amp-2.key"]):
        rogue = site.guest.start(CORVANE, "controller", "control", "--show", site.show, *INTERFACES, *key,
                                                         "--store", site.folder / f"rogue-{len(words)}")
        time.sleep(2)
        words.append(site.ask("route", "add", "main", "amp-1:3", "--wait", 2, machine="guest").get("outcome"))
        rogue.process.kill()
    site.machines["far"].start(CORVANE, "grandmaster", "gm-1", "--show", site.show, *INTERFACES, "--error-seconds", 7)
    site.kill("gm-1")
    time.sleep(3)
    site.kill("amp-1")
    site.start("amp-1")
    sent += replay()
    site.start("control")
    sent += replay()
    time.sleep(3)
    first, second, other = site.heard("amp-1", 3, 0), site.heard("amp-1", 3), site.heard("amp-2")
    listed = [each["stream"] for each in site.ask("route", "list")["routes"] if each["output"] == 3]
    expect("D66", words[:10] == ["acknowledged"] * 10 and "acknowledged" not in words[10:] and first.marks[-1:] == [3]
           and len(first.marks) <= 10 and not first.silent and whole(second, 3) and whole(other) and listed == ["side"],
           f"{sent} frames replayed, rogue patches {words[10:]}, {first} {second} {other} {listed}")


def upgrade(hall, keys=False, order=tuple(ROLES)):
    site, words, streams = Site(hall, UNAWARE, keys, EARLIER), [], itertools.cycle(MARKS)
    site.await_sound()
    for name in order:
        for stream in itertools.islice(streams, 3):
            words.append(site.patch(stream))
        if name == "box":
            before = site.heard("amp-1"), site.heard("amp-2")
        site.nodes[name].interrupt()
        site.start(name)
        time.sleep(6)
    last, listed = site.heard("amp-1", 3), [each["stream"] for each in site.ask("route", "list")["routes"] if each["output"] == 3]
    across = site.heard("amp-1", 1, 0), site.heard("amp-2")
    ends = [each["outcome"] for each in site.ask("log")["entries"] if "amp-1" in each["what"]]
    # Release 0.1.0 speaks another protocol, so the amplifier's patches wait from the controller's upgrade until its own.
    are_in_time = "keep" not in subprocess.run([EARLIER, "show", "--help"], capture_output=True, text=True).stdout.split() \
        or set(words) == {"acknowledged"}
    have_ended = words[0] == ends[-1] == "acknowledged" and set(ends) <= {"acknowledged", "superseded"}
    expect("D72", are_in_time and have_ended and all(map(whole, before))
           and last.marks[-1:] == [MARKS[stream]] and not last.silent and not last.jumps and listed == [stream]
           and all(each.marks == [1] and each.silent < 4 and not each.jumps for each in across),
           f"{words}, and in the end {ends}; until the sender restarts {before}; across that {across}; at the end {last} {listed}")


def upgrade_with_keys(hall):
    upgrade(hall, keys=True)


def upgrade_the_controller_last(hall):
    upgrade(hall, order=[*ROLES][1:] + ["control"])


def service(hall):
    """What a node owes its unit. This stands in for systemd."""
    site = Site(hall, keys=True, start=[name for name in ROLES if name != "amp-1"])
    folder, state, trace = site.folder, site.folder / "state", site.folder / "trace"
    state.mkdir()
    corvane("key", "box", "control.key", "amp-1", "stranger", *INTERFACES, cwd=folder, check=True)
    notices = hall.cleanup.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
    notices.bind(str(folder / "notify"))
    notices.settimeout(10)
    few = "-all,+net_raw,+net_admin,+net_bind_service"
    unit = ("env", "-C", folder, f"STATE_DIRECTORY={state}", f"NOTIFY_SOCKET={folder}/notify", "WATCHDOG_USEC=5000000",
            "setpriv", f"--bounding-set={few}")
    calls = "trace=%file,clock_settime,clock_adjtime,adjtimex,settimeofday"

    def start(life, *tracer):
        site.lives["amp-1"].append(folder / life)
        site.nodes["amp-1"] = site.machines["amp-1"].start(*unit, *tracer, CORVANE, "device", "--config", "amp-1.toml", "--listen", folder / life)

    start("first", "strace", "-D", "-f", "--seccomp-bpf", "-e", calls, "-o", trace)
    ready = notices.recv(99), notices.recv(99)
    site.await_sound()
    site.patch("side")
    site.kill("control")
    site.start("control")
    time.sleep(4)
    expect("D82", whole(site.heard("amp-1")) and whole(site.heard("amp-1", 3), 3), f"the controller restarts: {site.heard('amp-1')}")
    site.kill("control", "amp-1")
    written = {re.search(r'"(.*?)"', line)[1] for line in trace.read_text().splitlines()
               if re.search(r"O_WRONLY|O_RDWR|O_CREAT|mkdir|unlink|rename", line) and '"' in line}
    outside = {path for path in written if not path.startswith((str(state), str(folder / "first"))) and not str(state).startswith(path)}
    clocks = [line for line in trace.read_text().splitlines() if re.search(r"settime|adjtime", line) and "modes=0," not in line]
    expect("D82", not outside and not clocks, f"{len(written)} paths written, outside its folder {outside}, clocks set {clocks[:2]}")
    notices.setblocking(False)
    with contextlib.suppress(BlockingIOError):
        while notices.recv(99):
            pass
    notices.settimeout(10)
    start("second")
    beats = [notices.recv(99) and time.time() for _ in range(6)]
    time.sleep(4)
    expect("D81", b"READY=1" in ready[0] and max(np.diff(beats)) < 2.5, f"{ready}, beats at most {max(np.diff(beats)):.2f} s apart")
    expect("D80", whole(site.heard("amp-1")) and whole(site.heard("amp-1", 3), 3), f"from its own disk: {site.heard('amp-1', 3)}")
    site.start("control")
    (folder / "spare").mkdir()
    site.guest.start("env", "-C", folder, f"STATE_DIRECTORY={folder}/spare", CORVANE, "device", "--config", "stranger.toml")
    time.sleep(4)
    expect("D80", "stranger" in json.dumps(site.ask("box", "list")), "a box with no place is listed")


def evidence(hall):
    site = Site(hall, options=("--evidence-mib", 0.125), start=[])
    kept = {name: site.folder / name / "disk.evidence" for name in ROLES}
    kept["amp-2"].mkdir(parents=True)
    hall.run("mount", "-t", "tmpfs", "-o", "size=1m", "none", kept["amp-2"], check=True)
    slow = ("strace", "-D", "-f", "--seccomp-bpf", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=3s", "-o", "/dev/null")
    for name in ROLES:
        site.start(name, prefix=slow * (name == "box"))
    site.await_sound()
    sizes, words = [], []
    for turn in range(1500):
        words.append(site.patch([*MARKS][turn % 2]))
        with contextlib.suppress(FileNotFoundError):  # The oldest file can go while they are being counted.
            sizes += [sum(each.stat().st_size for each in kept[name].iterdir()) for name in ("amp-1", "control")]
        if turn in (50, 300):
            hall.run("sh", "-c", f"cat /dev/zero > {kept['amp-2']}/filler" if turn == 50 else f"rm {kept['amp-2']}/filler")
    time.sleep(3)
    for name in ("amp-1", "amp-2"):
        site.nodes[name].interrupt()
    checked = hall.run(CORVANE, "check", site.folder)
    report = json.loads((site.folder / "report.json").read_text())
    heard = site.heard("amp-1"), site.heard("amp-2")
    expect("D89", all(map(whole, heard)) and max(sizes) <= 2**17 and set(words) == {"acknowledged"},
           f"{len(words)} patches, at most {max(sizes)} bytes, with a slow and a full disk {heard}")
    expect("D90", checked.returncode == 0 and "held" not in report["promises"].values() and "amp-2" in json.dumps(report["violations"]),
           f"exit {checked.returncode}, {report['promises']}, {json.dumps(report['violations'])}")


def network_test(hall):
    site = Site(hall, start=[])

    def bridge(leg, *settings):
        hall.ip(*(f"link set dev {leg} type bridge {each}" for each in settings))

    def test(*options):
        done = site.guest.run(CORVANE, "network-test", *INTERFACES, "--query-interval", 1, "--json", *options)
        checks = json.loads(done.stdout)["checks"]
        assert all(each["advice"] for each in checks if each["verdict"] == "fail")
        return done.returncode, {verdict: sorted(f"{each['check']} {each['network']}" for each in checks if each["verdict"] == verdict)
                                 for verdict in ("fail", "untested")}

    for leg in LEGS:
        bridge(leg, "mcast_querier 0", "mcast_query_interval 50 mcast_startup_query_interval 50 mcast_last_member_interval 10", "mcast_querier 1")
    for name in ROLES:
        site.start(name)
    site.await_sound()
    site.machines["far"].start(CORVANE, "network-test", "--respond", *INTERFACES).await_line("Responding")
    file, recorder = site.record("guest", "far")
    code, found = test("--load", 50, "--show", site.show)
    recorder.process.kill()
    sent = [each for each in datagrams(file) if not each.leaving]
    ptp = collections.Counter((each.body[0] & 15, each.body[4]) for each in sent if each.port in (319, 320))
    heard = site.heard("amp-1"), site.heard("amp-2")
    expect("D87", all(kind != 11 and (kind != 0 or domain != 0) for kind, domain in ptp) and len(sent) < 3000 and all(map(whole, heard)),
           f"{len(sent)} datagrams, PTP by kind and domain {dict(ptp)}, {heard}")
    expect("D86", code == 0 and found == {"fail": [], "untested": ["priority blue", "priority red"]}, f"a sound network: {code} {found}")
    expect("D88", all(map(whole, heard)) and not any("clock locked" in node.log.read_text() for name, node in site.nodes.items()
                                                   if ROLES[name] == "device"),
           "a show that describes no switch plays, and does not lock")
    site.kill(*ROLES)
    rules = {"dscp red": "iifname far-red ip dscp 46 drop", "ptp blue": "iifname { guest-blue, far-blue } udp dport 319 drop"}
    hall.run("/usr/sbin/nft", "-f", "-", check=True, input="table bridge t { chain c { type filter hook forward priority 0; "
             + "; ".join(rules.values()) + "; }; }\n")
    bridge("blue", "mcast_querier 0")
    code, found = test()
    expect("D86", code == 1 and {*rules, "querier blue"} <= set(found["fail"]), f"a mark dropped one way, PTP's events blocked, no querier: {code} {found}")


def guests(hall):
    site = Site(hall, keys=True, start=[])
    file, recorder = site.record("box")
    for name in ROLES:
        site.start(name)
    site.await_sound()
    time.sleep(4)
    recorder.process.kill()
    sent = [each for each in datagrams(file) if not each.leaving]
    announced = {re.search(r"s=(.*?)\r?\n", text)[1]: text for each in sent if each.port == 9875
                 for text in [each.body[each.body.index(b"v=0"):].decode()]}
    media = [each for each in sent if each.group == "239.1.0.1"]
    steps = np.diff([[int.from_bytes(each.body[a:b], "big") for a, b in ((2, 4), (4, 8))] for each in media[-3000:]], axis=0)
    age = np.median([((each.time + 37) * 48000 - int.from_bytes(each.body[4:8], "big") + 2**31) % 2**32 - 2**31 for each in media])
    lines = ("a=ptime:1", "a=ts-refclk:ptp=IEEE1588-2008:", "a=mediaclk:direct=0", "L24/48000/2", "a=group:DUP")
    marks = {(each.port, each.dscp) for each in sent if each.port in (319, 5004)}
    expect("D97", all(line in announced["main"] for line in lines) and (steps % [2**16, 2**32] == [1, 48]).all() and 0 < age < 2400
           and marks == {(319, 46), (5004, 34)} and all(each.body[1] & 127 >= 96 and len(each.body) <= 1452 for each in media),
           f"{len(media)} packets, marks {marks}, stamps {age:.0f} samples behind TAI")
    players = {}
    for name, leg in ("main", 0), ("main", 1), ("main (red)", 0), ("main (blue)", 0):
        (sdp := site.folder / f"{name}.sdp").write_text(announced[name])
        players[site.folder / f"{name}-{leg}.raw"] = site.guest.start(
            "ffmpeg", "-nostdin", "-protocol_whitelist", "file,udp,rtp", "-buffer_size", 4000000, "-i", sdp, "-map", f"0:{leg}",
            "-t", 10, "-f", "s24le", site.folder / f"{name}-{leg}.raw")
    time.sleep(4)
    site.kill("control", "gm-1")
    for raw, player in players.items():
        player.wait()
        heard = judge(numbers(np.fromfile(raw, np.uint8).reshape(-1, 2, 3)[:, 0]))
        expect("D91", whole(heard) and heard.seconds > 9.9, f"ffmpeg, by the announced {raw.stem}, as the controller and the leader die: {heard}")


def profile(hall, name="none", domain=0, announce=0.125):
    site = Site(hall, f'ptp_profile = "{name}"\n' + UNAWARE)
    site.await_sound()
    stock = dict(domainNumber=domain, logAnnounceInterval=int(np.log2(announce)))
    follower = start_ptp4l(site.guest, "st2059-2", slaveOnly=1, **stock)
    file, recorder = site.record("gm-1")
    time.sleep(9)
    recorder.process.kill()
    sent = [each for each in datagrams(file) if not each.leaving and each.cable == "gm-1-red" and each.port in (319, 320)]
    every = {kind: np.mean(np.diff([each.time for each in sent if each.body[0] & 15 == kind] or [0, 0])) for kind in (0, 11, 13)}
    own = sent[0].body[20:28].hex()
    pmc = lambda *words: site.machines["far"].run("/usr/sbin/pmc", "-4", "-i", "red", "-d", domain, "-b", 4, *words).stdout
    pmc("SET PRIORITY1 200")
    priorities = sorted(map(int, re.findall(r"priority1 +(\d+)", pmc("GET DEFAULT_DATA_SET"))))
    expect("D93", {each.body[4] for each in sent} == {domain} and abs(every[0] - 0.125) < 0.02 and abs(every[11] / announce - 1) < 0.2
           and (abs(every[13] - 1) < 0.2) == (name == "st2059-2") and ptp4l_choice(follower) == own and priorities[:2] == [10, 20],
           f"{name}: Sync, Announce and metadata every {[round(each, 3) for each in every.values()]} s, ptp4l follows {ptp4l_choice(follower)}, priorities {priorities}")
    if name == "none":
        start_ptp4l(site.machines["far"], "st2059-2", priority1=0, clockClass=6, **stock)
        time.sleep(4)
        site.kill("gm-1", "gm-2")
        time.sleep(5)
        named = set(re.findall(r"grandmaster ([\w.-]+)", site.nodes["amp-1"].log.read_text()))
        expect("D93", named <= {"gm-1", "gm-2", "none"} and whole(site.heard("amp-1")), f"beside a better stock clock it names {named}: {site.heard('amp-1')}")


def aes67(hall):
    profile(hall, "aes67", 0, 2)


def st2059(hall):
    profile(hall, "st2059-2", 127, 0.25)


RIG = """
name = "Rig"
latency = "500ms"
switch = [{ name = "core" }, { name = "stage", uplink = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "box", kind = "stage-box", switch = "stage" }, { name = "amp", kind = "amplifier", switch = "core", outputs = 4 },
          { name = ["screen", "twin"], kind = "led-processor", switch = "core", outputs = 1 }]
stream = [{ name = "main", from = "box", wav = "main.wav", group = "239.1.0.1" }, { name = "camera", from = "box", picture = "128x72", rate = 25 }]
route = [{ stream = "main", to = "amp" }, { stream = "camera", to = "screen" }, { stream = "camera", to = "twin" }]
"""
GUEST = """
import socket, sys, time
ear = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
ear.bind(("239.1.0.1", 5004))
ear.setsockopt(0, socket.IP_ADD_MEMBERSHIP, socket.inet_aton("239.1.0.1") + socket.inet_aton("10.1.0.200"))
wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
wire.bind(("red", 0x800))
for n in range(3000):
    while (frame := wire.recv(2000))[30:34] != socket.inet_aton("239.1.0.1"):
        pass
    sequence, stamp = int.from_bytes(frame[44:46], "big") + 200, int.from_bytes(frame[46:50], "big") + 200 * 48
    body = bytes(2) + frame[42:44] + (sequence % 2**16).to_bytes(2, "big") + (stamp % 2**32).to_bytes(4, "big") + frame[50:-288] + bytes([9]) * 288
    wire.send(frame[:6] + (wire.getsockname()[4] if n % 2 else frame[6:12]) + frame[12:40] + body)
"""


def wall(hall):
    write_counter(hall.folder / "main.wav", 1, 2)
    (show := hall.folder / "show.toml").write_text(RIG + 'wall = [{ name = "guest", switch = "core" }]')
    plant = hall.start(CORVANE, "up", show, "--out", hall.folder / "out", "--listen", "amp")
    plant.await_line("is up")
    guest = hall.add_machine("guest", 200)
    guest.ip("route add 224.0.0.0/4 dev red")
    hall.start(sys.executable, tap.__file__, "record", hall.folder / "tap", "guest-red")
    time.sleep(5)
    joined = time.time()
    guest.run(sys.executable, "-c", GUEST, check=True)
    guest.start(sys.executable, pathlib.Path(__file__).with_name("guest.py"), "send", 5, 3)
    (sdp := hall.folder / "dj.sdp").write_text("v=0\no=- 1 0 IN IP4 10.1.0.200\ns=dj\nt=0 0\nm=audio 5004 RTP/AVP 96\nc=IN IP4 239.69.0.1/32\na=rtpmap:96 L24/48000/1\n")
    hall.run(CORVANE, "route", "add", "dj", "amp:3", "--sdp", sdp)
    fault = (CORVANE, "fault", "power-off", "node=box", "for=3s", "--plant", json.loads(hall.run(CORVANE, "status", "--json").stdout)["plant"])
    stranger = subprocess.run(["nsenter", "--target", str(hall.id), "--net", "setpriv", "--reuid=65534", "--regid=65534", "--clear-groups",
                               *map(str, fault)], capture_output=True, text=True)
    time.sleep(3)
    plant.process.send_signal(signal.SIGINT)
    plant.wait()
    got, sound = [each for each in datagrams(hall.folder / "tap") if each.leaving], numbers(read_so_far(hall.folder / "out/listen/amp.wav"))
    media = [each for each in got if each.port == 5004]
    forged = sum(each.group == "239.1.0.1" and not each.leaving for each in datagrams(hall.folder / "tap"))
    expect("D96", {each.group for each in media} == {"239.1.0.1"} and media[0].time > joined and any(each.port == 319 for each in got)
           and judge(sound[:, 2]).marks == [5], f"{len(media)} packets of the one stream that it joined, PTP, and its own plays: {judge(sound[:, 2])}")
    expect("D67", whole(judge(sound[:, 0])) and forged > 2000 and stranger.returncode != 0,
           f"{forged} forged packets, and another user's fault ({stranger.stderr.strip()}): {judge(sound[:, 0])}")


def pictures(hall):
    """`twin` loses nothing that both networks did not. `screen` loses some on both, and then its power."""
    write_counter(hall.folder / "main.wav", 1, 2)
    (show := hall.folder / "show.toml").write_text(RIG.replace("500ms", "4ms"))
    events = ['at = "4s", for = "4s", do = "loss", link = "stage-red.up", traffic = "media", share = 0.5',
              'at = "9s", for = "3s", do = "power-off", node = "core-blue"',
              'at = "16s", for = "6s", do = "loss", node = "screen", traffic = "media", share = 0.3',
              'at = "24s", for = "1s", do = "power-off", node = "screen"', 'at = "28s", for = "1s", do = "power-off", node = "control"']
    (faults := hall.folder / "faults.toml").write_text('duration = "32s"\nevent = [' + ", ".join(f"{{ {each} }}" for each in events) + "]")
    (calm := hall.folder / "calm.toml").write_text('duration = "32s"')
    shown = {}
    for scenario in calm, faults:
        out = hall.folder / scenario.stem
        corvane("rehearse", show, scenario, "--lockstep", "--seed", 41900, "--out", out, "--listen", "screen", "--listen", "twin")
        shown |= {(scenario.stem, name): {each.stem: np.fromfile(each, np.uint8) for each in (out / "listen" / name).glob("*.uyvp")}
                  for name in ("screen", "twin")}
    truth, twin, screen = shown["calm", "twin"], shown["faults", "twin"], shown["faults", "screen"]
    damaged = [name for name, picture in screen.items() if (picture != truth[name]).any()]
    wrong = [name for name, picture in screen.items() if ((picture != truth[name]) & (picture != 0)).any()]
    report = json.loads((out / "report.json").read_text())
    expect("D9", twin.keys() == truth.keys() and all((twin[name] == truth[name]).all() for name in truth) and damaged and not wrong
           and len({each.tobytes() for each in truth.values()}) == len(truth) and report["damaged_frames"] >= len(damaged),
           f"{len(twin)} pictures whole, such as {sorted(twin)[3:5]}; of {len(screen)}, {len(damaged)} damaged and {len(wrong)} wrong; {report['damaged_frames']} counted")


def rehearsal(hall):
    """Each fault that takes both networks must be heard, for as long as it lasts."""
    write_counter(hall.folder / "main.wav", 1, 2)
    (show := hall.folder / "show.toml").write_text(RIG)
    harms = ['do = "cut", node = "amp"', 'do = "cut", node = "amp", carrier_down = true', 'do = "loss", node = "box", traffic = "audio", share = 1.0',
             'do = "delay", node = "amp", traffic = "audio", by = "600ms"', 'do = "freeze", node = "stage-*"', 'do = "power-off", node = "box"']
    events = [f'at = "{6 + 5 * n}s", for = "1s", {harm}' for n, harm in enumerate(harms)] + ['at = "2s", for = "1s", do = "bad-stamps", node = "amp", by = "5us"']
    (faults := hall.folder / "faults.toml").write_text('duration = "38s"\nevent = [' + ", ".join(f"{{ {each} }}" for each in events) + "]")
    words = "rehearse", show, faults, "--native", "--listen", "amp", "--out", hall.folder / "out"
    refused, done = corvane(*words), corvane(*words, "--skip-unsupported")
    sound = numbers(read_so_far(hall.folder / "out/listen/amp.wav"))[:, 0]
    edges = np.flatnonzero(np.diff(sound != 0))[1:] / 48000
    silences = np.round(edges[1::2] - edges[::2][:len(edges) // 2], 2)
    expect("D84", refused.returncode == 2 and "bad-stamps" in refused.stderr and "bad-stamps" in done.stdout and len(silences) == len(harms)
           and silences.min() > 0.9, f"{refused.stderr.strip()[:150]}; silences of {silences} s at {np.round(edges[::2], 2)}; exit {done.returncode}")


TRIALS = {each.__name__: each for each in (cable, upgrade, upgrade_with_keys, upgrade_the_controller_last, service, evidence,
                                           network_test, guests, profile, aes67, st2059, wall, pictures, rehearsal)}

if __name__ == "__main__":
    for name in sys.argv[1:] or [each for each in TRIALS if EARLIER or "upgrade" not in each]:
        print(name, folder := pathlib.Path(tempfile.mkdtemp(prefix=f"gear-{name}-")), flush=True)
        try:
            with open_hall(folder, Pace(500, strict=True), own_mounts=True) as opened:
                TRIALS[name](opened)
        except Exception:
            expect("not judged,", False, traceback.format_exc()[-800:])
    sys.exit(bool(failed))
