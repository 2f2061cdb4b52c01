"""A small plant of installed nodes, with keys, in namespaces of its own: boxes can be switched off, wiped and started again."""
import contextlib
import ctypes
import glob
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
import wave

if os.getpid() != 1:  # Everything runs in new namespaces, reaches nothing outside, and ends with this process.
    os.execvp("unshare", ["unshare", "-Urnmpf", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
PROJECT = os.path.abspath(sys.argv[1])
CORVANE, API, LEGS = PROJECT + "/build/corvane", "127.0.0.1:8000", ("red", "blue")
CONTROL = "--control" in sys.argv  # leaves the trigger out
spaces = {"control": os.open("/proc/self/ns/net", os.O_RDONLY)}
running, hosts = {}, {}
for name in [it for it in os.environ if it.lower().endswith("_proxy") or it.startswith("CORVANE_")]:
    del os.environ[name]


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
    """Plugs machines into two bridges. The nth has 10.1.0.n on red, and 10.2.0.n on blue."""
    if "hall" not in spaces:
        ip("hall", *(f"link add name {leg} up type bridge mcast_snooping 0" for leg in LEGS))
    for name in machines:
        if name in hosts:
            continue
        host = hosts[name] = len(hosts) + 1
        for net, leg in enumerate(LEGS, 1):
            peer = f"peer name h{host}-{leg} netns /proc/1/fd/{spaces['hall']}"
            ip(name, "link set lo up", f"link add name {leg} up type veth {peer}", f"address add 10.{net}.0.{host}/16 dev {leg}")
            ip("hall", f"link set dev h{host}-{leg} master {leg} up")


def plug(machine, is_in, legs=LEGS):
    ip("hall", *(f"link set dev h{hosts[machine]}-{leg} {'master ' + leg if is_in else 'nomaster'}" for leg in legs))


def write(name, text):
    with open(name, "w") as file:
        file.write(text)


def read(name):
    with open(name, errors="replace") as file:
        return file.read()


def tool(*words, program=None):
    done = subprocess.run([program or CORVANE, *words], capture_output=True, text=True, errors="replace", stdin=subprocess.DEVNULL)
    return done.returncode, (done.stdout + done.stderr).strip()


def ask(*words, program=None, api=API):
    return tool(*words, "--controller", api, program=program)


def say(*words, **more):
    code, said = ask(*words, **more)
    print(f"$ corvane {' '.join(words)} -> {code}\n    " + said.replace("\n", "\n    "), flush=True)
    return code, said


def must(*words, **more):
    code, said = ask(*words, **more)
    assert code == 0, f"{' '.join(words)}: {said}"
    return said


def http(path, body=None, method=None, api=API, headers={}):
    request = urllib.request.Request(f"http://{api}/api/v1/{path}", body if body is None else json.dumps(body).encode(), headers, method=method)
    try:
        with urllib.request.urlopen(request, timeout=60) as answer:
            code, text = answer.status, answer.read()
    except urllib.error.HTTPError as error:
        code, text = error.code, error.read()
    except OSError as error:
        return 0, str(error)
    try:
        return code, json.loads(text)
    except ValueError:
        return code, text.decode(errors="replace")


def soon(holds, seconds=20):
    end = time.monotonic() + seconds
    while not (answer := holds()) and time.monotonic() < end:
        time.sleep(0.1)
    return answer


def start(name, *more, role=None, program=None, machine=None):
    """Starts a box with no show file, as the manual does. Only a controller has one."""
    role = role or ("controller" if name.startswith("control") else "grandmaster" if name.startswith("gm") else "device")
    cable("control", machine or name)
    if not os.path.exists("show.key"):
        assert tool("key", "new", "show.key", program=program)[0] == 0
    key = "show.key" if role == "controller" else f"{name}.key"
    if not os.path.exists(key):
        assert tool("key", "box", "show.key", name, program=program)[0] == 0
    command = [program or CORVANE, role, name, "--red", "red", "--blue", "blue", *more]
    usual = {"--show": "show.toml", "--api": API, "--store": "store.db"} if role == "controller" else {"--disk": f"{name}.disk"}
    usual |= {"--key": key, "--evidence-mib": "0"}
    if role == "device" and not name.startswith(("desk", "box")):
        usual["--listen"] = f"{name}.heard"
        shutil.rmtree(f"{name}.heard", ignore_errors=True)
        os.mkdir(f"{name}.heard")
    for option, value in usual.items():
        command += [] if option in more else [option, value]
    with on(machine or name):
        running[name] = subprocess.Popen(command, stdout=open(f"{name}.log", "a"), stderr=subprocess.STDOUT)


def stop(*names, how=signal.SIGTERM):
    names = names or list(running)
    for name in names:
        running[name].send_signal(how)
    for name in names:
        running.pop(name).wait()


def wipe(*patterns):
    for pattern in patterns or ("*.disk*", "store.db*"):
        for path in glob.glob(pattern):
            shutil.rmtree(path) if os.path.isdir(path) else os.remove(path)


def steady_wav(name, *levels):
    """A second of sound in which each channel holds one value, so that an output shows which channel it plays."""
    with wave.open(name, "wb") as file:
        file.setparams((len(levels), 3, 48000, 0, "NONE", ""))
        file.writeframes(b"".join(level.to_bytes(3, "little") for level in levels) * 48000)


def recording(box, count=None):
    """All that the box has played, or its last frames, as a list of samples for each output."""
    import numpy
    files = glob.glob(f"{box}.heard/*.wav")
    if not files:
        return []
    with open(max(files, key=os.path.getmtime), "rb") as file:
        head = file.read(400)
        if b"data" not in head:
            return []
        at = head.find(b"fmt ") + 10
        outputs, begin = int.from_bytes(head[at : at + 2], "little"), head.find(b"data") + 8
        frames = max(0, (os.fstat(file.fileno()).st_size - begin) // (3 * outputs))
        count = min(frames, count or frames)
        file.seek(begin + (frames - count) * 3 * outputs)
        raw = numpy.frombuffer(file.read(count * 3 * outputs), numpy.uint8).reshape(-1, outputs, 3).astype(numpy.int32)
    return list(((raw[:, :, 0] << 8 | raw[:, :, 1] << 16 | raw[:, :, 2] << 24) >> 8).T)


def heard(box, count=2400):
    """What each output of that box plays now: its one steady level, or else some of its levels."""
    levels = [sorted(set(each.tolist())) for each in recording(box, count)]
    return [each[0] if len(each) == 1 else each[:3] for each in levels]


def stretches(samples, shortest=600):
    """The steady levels of one output in turn, each with its milliseconds. Ramps are left out."""
    import numpy
    edges = [0, *(numpy.flatnonzero(numpy.diff(samples)) + 1), len(samples)]
    return [(int(samples[a]), int(b - a) // 48) for a, b in zip(edges, edges[1:]) if b - a >= shortest]


def main(case):
    """Exits 1 while the fault stands, 0 once it is mended, and 2 if the case could not be set up."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        subprocess.run(["mount", "-t", "tmpfs", "none", folder], check=True)
        os.chdir(folder)
        try:
            right, expected, got = case()
            print(f"expected: {expected}; got: {' '.join(str(got).split())}")
            code = 0 if right else 1
        except Exception as error:
            traceback.print_exc()
            for log in sorted(glob.glob("*.log")):
                print(f"--- {log}", *read(log).splitlines()[-6:], sep="\n")
            print(f"expected: a plant to try the case on; got: {' '.join(str(error).split())[:300]}")
            code = 2
        subprocess.run(["umount", "-l", folder])
    sys.stdout.flush()
    sys.exit(code)


def sdp_of(name, group, channels=2, legs=2, bits=24, more=""):
    """Another maker's stream, on 239.69.0.GROUP and 239.70.0.GROUP."""

    def section(leg):
        return (f"m=audio 5004 RTP/AVP 97\nc=IN IP4 239.{69 + leg}.0.{group}/32\na=rtpmap:97 L{bits}/48000/{channels}\n"
                f"a=ptime:1\n{more}" + (f"a=mid:{LEGS[leg]}\n" if legs == 2 else ""))

    head = f"v=0\no=- {group} 1 IN IP4 10.1.0.99\ns={name}\nt=0 0\n" + ("a=group:DUP red blue\n" if legs == 2 else "")
    return head + "".join(map(section, range(legs)))


SENDER = """
import random
import socket
import struct
import sys
import time
host, group, legs, loss, *levels = map(int, sys.argv[1:])
sockets = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(legs)]
for leg, each in enumerate(sockets):
    each.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(f"10.{leg + 1}.0.{host}"))
sound, ssrc, began = b"".join(it.to_bytes(3, "big") for it in levels) * 48, random.getrandbits(32), time.monotonic()
for number in range(10**9):
    time.sleep(max(0, began + number / 1000 - time.monotonic()))
    for leg, each in enumerate(sockets):
        if not loss or number % loss:
            each.sendto(struct.pack("!BBHII", 128, 97, number & 65535, number * 48 & 0xFFFFFFFF, ssrc) + sound, (f"239.{69 + leg}.0.{group}", 5004))
"""


def send_feed(machine, group, *levels, legs=2, lose_one_in=0):
    """Sends what sdp_of() describes, with a steady level on each channel."""
    cable("control", machine)
    with on(machine):
        running[machine] = subprocess.Popen([sys.executable, "-c", SENDER, *map(str, (hosts[machine], group, legs, lose_one_in, *levels))])


def roughly(box, unit=1000):
    """The last sample of each output, in units: a resampled level is not exact."""
    return [round(int(each[-1]) / unit) for each in recording(box, 1) if len(each)]
