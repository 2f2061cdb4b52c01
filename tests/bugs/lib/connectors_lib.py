"""A small plant of installed nodes in namespaces of its own, with a foreign sender, modelled sound cards and readers of
recordings, for the cases about cards, feeds, takes and clients."""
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
import urllib.error
import urllib.request

if os.getpid() != 1:  # Everything runs in new namespaces, reaches nothing outside, and ends with this process.
    os.execvp("unshare", ["unshare", "-Urnmpf", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
import numpy as np

PROJECT = os.path.abspath(sys.argv[1])
HERE = os.path.dirname(os.path.abspath(__file__))
CORVANE, API, LEGS, RATE = PROJECT + "/build/corvane", "127.0.0.1:8000", ("red", "blue"), 48000
CONTROL = "--control" in sys.argv  # leaves the trigger out
os.environ["CORVANE_INSECURE"] = "1"
spaces = {"control": os.open("/proc/self/ns/net", os.O_RDONLY)}


@contextlib.contextmanager
def on(machine):
    libc = ctypes.CDLL(None)
    if machine not in spaces:
        assert libc.unshare(0x40000000) == 0
        spaces[machine] = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    assert libc.setns(spaces[machine], 0) == 0
    try:
        yield
    finally:
        assert libc.setns(spaces["control"], 0) == 0


def ip(machine, *lines):
    with on(machine):
        subprocess.run(["ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def cable(*machines):
    """Two bridges. control, gm, amp, desk and guest are 10.1.0.1 to .5 on red, and 10.2.0.1 to .5 on blue."""
    ip("hall", *(f"link add name {leg} up type bridge mcast_snooping 0" for leg in LEGS))
    for host, name in enumerate(("control", "gm", "amp", "desk", "guest", *machines), 1):
        for net, leg in enumerate(LEGS, 1):
            peer = f"peer name {name}-{leg} netns /proc/1/fd/{spaces['hall']}"
            ip(name, "link set lo up", f"link add name {leg} up type veth {peer}", f"address add 10.{net}.0.{host}/16 dev {leg}")
            ip("hall", f"link set dev {name}-{leg} master {leg} up")


def start(machine, log, *command, **more):
    with on(machine):
        return subprocess.Popen(command, stdout=open(f"{log}.log", "a"), stderr=subprocess.STDOUT, **more)


def node(role, name, *more):
    return start(name, name, CORVANE, role, name, "--show", "show.toml", "--red", "red", "--blue", "blue", *more)


def device(name, *more):
    return node("device", name, "--disk", f"{name}.disk", *more)


def ask(*words):
    done = subprocess.run([CORVANE, *words, "--controller", API], capture_output=True, text=True, errors="replace")
    return done.returncode, (done.stdout + done.stderr).strip()


def must(*words):
    code, said = ask(*words)
    assert code == 0, f"{words}: {said}"
    return said


def http(method, path, body=None, timeout=15):
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(f"http://{API}{path}", data, {"Content-Type": "application/json"}, method=method)
    try:
        answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=timeout)
    except urllib.error.HTTPError as error:
        answer = error
    text = answer.read().decode(errors="replace")
    return answer.status, json.loads(text) if text[:1] in ("{", "[") else text


def soon(holds, seconds=20):
    end = time.monotonic() + seconds
    while not (answer := holds()) and time.monotonic() < end:
        time.sleep(0.2)
    return answer


def stop(*processes):
    for process in processes:
        process.kill()
        process.wait()


@contextlib.contextmanager
def first_lane_stalled(process):
    """Holds a device's main thread alone, as a stalled core would."""
    libc = ctypes.CDLL(None)
    seize, interrupt, detach, any_thread = 0x4206, 0x4207, 17, 0x40000000
    assert libc.ptrace(seize, process.pid, 0, 0) == 0 and libc.ptrace(interrupt, process.pid, 0, 0) == 0, "no ptrace"
    os.waitpid(process.pid, any_thread)
    yield
    libc.ptrace(detach, process.pid, 0, 0)


def log(name):
    return open(f"{name}.log", errors="replace").read()


def show(more="", outputs=4, latency="300ms", amp="", desk="", devices=""):
    return f"""name = "Case"
latency = "{latency}"
grandmaster = [{{ name = "gm" }}]
controller = [{{ name = "control" }}]
device = [{{ name = "amp", kind = "amplifier", outputs = {outputs}{amp} }}, {{ name = "desk", kind = "console"{desk} }}{devices}]
{more}
"""


def plant(text, amp=("--listen", "."), desk=(), control=(), machines=()):
    """Starts gm, control, amp and desk, and gives them by name. A device whose options are None is not started."""
    open("show.toml", "w").write(text)
    if "hall" not in spaces:
        cable(*machines)
    nodes = {"gm": node("grandmaster", "gm"), "control": node("controller", "control", "--api", API, "--store", "store.db", *control)}
    for name, options in (("amp", amp), ("desk", desk)):
        if options is not None:
            nodes[name] = device(name, *options)

    def is_up():
        return all("grandmaster gm" in log(it) for it in nodes if it in ("amp", "desk")) and ask("route", "list")[0] == 0

    assert soon(is_up), "no plant: " + " | ".join(log(it)[-300:] for it in nodes)
    return nodes


def verdict():
    return ask("status")[1].split()[0].strip(":.")


def gap_packets(name="amp"):
    """That the device has logged."""
    return sum(map(int, re.findall(r"gap: (\d+)", log(name))))


# ---- Sound files


def write_wav(name, frames):
    frames = np.asarray(frames).reshape(len(frames), -1)
    with wave.open(name, "wb") as file:
        file.setparams((frames.shape[1], 3, RATE, 0, "NONE", ""))
        file.writeframes(np.ascontiguousarray(frames, "<i4").reshape(-1, 1).view(np.uint8)[:, :3].tobytes())


def steady_wav(name, *levels):
    """A second in which each channel holds one value."""
    write_wav(name, np.tile(levels, (RATE, 1)))


def counted_wav(name, *marks):
    """Ten seconds in which each sample holds its channel's mark (1 to 15) above its own number, of 19 bits."""
    write_wav(name, (np.array(marks)[None, :] << 19) + np.arange(10 * RATE)[:, None])


def layout(name):
    head = open(name, "rb").read(2000)
    channels = struct.unpack_from("<H", head, head.find(b"fmt ") + 10)[0]
    begin = head.find(b"data") + 8
    return channels, begin, (os.path.getsize(name) - begin) // (3 * channels)


def frames_in(name="amp.wav"):
    return layout(name)[2] if os.path.exists(name) and os.path.getsize(name) > 2000 else 0


def heard(first=0, end=None, name="amp.wav"):
    """A recording so far, as a row for each sample. A negative `first` counts from its end."""
    if frames_in(name) == 0:
        return np.zeros((0, 64), np.int32)
    channels, begin, frames = layout(name)
    end = frames if end is None else min(end, frames)
    first = max(0, end + first) if first < 0 else first
    raw = np.fromfile(name, "u1", (end - first) * channels * 3, offset=begin + first * channels * 3).reshape(-1, channels, 3).astype(np.int32)
    return (raw[..., 0] << 8 | raw[..., 1] << 16 | raw[..., 2] << 24) >> 8


def runs(flags):
    """Where each run of true values begins, and its length."""
    edges = np.flatnonzero(np.diff(np.concatenate(([0], np.asarray(flags).astype(np.int8), [0]))))
    return [(int(a), int(b - a)) for a, b in zip(edges[::2], edges[1::2])]


# ---- Another maker's sender


def sdp(name="truck", red="239.69.0.3", blue="239.69.1.3", port=5004, channels=2, bits=24, more=""):
    def section(to, mid):
        return (f"m=audio {port} RTP/AVP 96\nc=IN IP4 {to}{'/32' * to.startswith('239')}\na=rtpmap:96 L{bits}/48000/{channels}\n{more}"
                + (f"a=mid:{mid}\n" if blue else ""))

    text = f"v=0\no=- 1 0 IN IP4 10.1.0.5\ns={name}\nt=0 0\n" + ("a=group:DUP red blue\n" if blue else "")
    text += section(red, "red") + (section(blue, "blue") if blue else "")
    open(f"{name}.sdp", "w").write(text)
    return text


class Sender:
    """An RTP sender of L24 in a process of its own. `tell` changes it as it runs: see connectors_sender.py."""

    def __init__(self, machine="guest", host=5, red="239.69.0.3", blue="239.69.1.3", **settings):
        legs = [[f"10.{net}.0.{host}", to] for net, to in ((1, red), (2, blue)) if to]
        self.process = start(machine, "sender", sys.executable, f"{HERE}/connectors_sender.py", json.dumps({"legs": legs, **settings}),
                             stdin=subprocess.PIPE, bufsize=0)

    def tell(self, **settings):
        self.process.stdin.write(json.dumps(settings).encode() + b"\n")


def feed_of(name="truck"):
    return next(it for it in http("GET", "/api/v1/streams")[1]["streams"] if it["name"] == name and "feed" in it)["feed"]


# ---- A modelled ALSA card: see connectors_card.c


def model_cards(**cards):
    subprocess.run(["cc", "-shared", "-fPIC", "-DPIC", "-O1", f"{HERE}/connectors_card.c", "-o", "card.so", "-lasound"], check=True)
    lines = [f'pcm_type.case_card.lib "{os.path.abspath("card.so")}"']
    for name, settings in cards.items():
        open(f"{name}.plugged", "w").close()
        lines.append(f'pcm.{name} {{ type case_card {settings} }}')
    open("alsa.conf", "w").write("\n".join(lines))
    os.environ.update(ALSA_CONFIG_PATH=os.path.abspath("alsa.conf"), CARD_ORIGIN=str(time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)))


def card_frame(rate=RATE):
    return (time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) - int(os.environ["CARD_ORIGIN"])) * rate // 10**9


def card_played(name, channels, first, end):
    played = np.zeros((end - first, channels), np.int32)
    if os.path.exists(f"{name}.raw"):
        held = np.fromfile(f"{name}.raw", "<i4", (end - first) * channels, offset=first * channels * 4)
        played.reshape(-1)[: len(held)] = held >> 8
    return played


def main(case):
    """Exits 1 while the fault stands, 0 once it is mended, and 2 if the case could not be set up."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        subprocess.run(["mount", "-t", "tmpfs", "none", folder], check=True)
        subprocess.run(["mount", "-t", "tmpfs", "none", "/dev/shm"], check=True)
        os.chdir(folder)
        try:
            right, expected, got = case()
            print(f"expected: {expected}; got: {' '.join(str(got).split())}")
            code = 0 if right else 1
        except Exception as error:
            traceback.print_exc()
            print(f"expected: a plant to try it on; got: {' '.join(str(error).split())[:300]}")
            code = 2
        subprocess.run(["umount", "-l", folder])
    sys.stdout.flush()
    os._exit(code)
