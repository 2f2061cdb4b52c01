"""A plant of installed nodes on `corvane switch`, in namespaces of its own, and a judge of what it played."""
import contextlib
import ctypes
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import wave

if os.getpid() != 1:  # Everything runs in new namespaces, reaches nothing outside, and ends with this process.
    os.execvp("unshare", ["unshare", "-Urnmpf", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
import numpy as np

CORVANE, API, LEGS = os.path.abspath(sys.argv[1]) + "/build/corvane", "127.0.0.1:8000", ("red", "blue")
CONTROL = "--control" in sys.argv  # leaves the trigger out
LOOP = 48000 * 20


def now():
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)


def soon(holds, seconds=30):
    end = now() + seconds
    while not (answer := holds()) and now() < end:
        time.sleep(0.1)
    return answer


def counting_wav(name, channels=1, tag=0, frames=LOOP):
    """Each sample is its own place in the file, from 1, plus `tag` (0 to 7) in the top bits."""
    values = (np.arange(1, frames + 1, dtype="<i4") + (tag << 20))[:, None].repeat(channels, 1)
    with wave.open(name, "wb") as file:
        file.setparams((channels, 3, 48000, 0, "NONE", ""))
        file.writeframes(np.ascontiguousarray(values).view(np.uint8).reshape(-1, 4)[:, :3].tobytes())


def run(*words, timeout=60):
    done = subprocess.run([CORVANE, *map(str, words)], capture_output=True, text=True, errors="replace", timeout=timeout)
    return done.returncode, (done.stdout + done.stderr).strip()


def ask(*words, timeout=60):
    return run(*words, "--controller", API, timeout=timeout)


def log(name):
    return open(f"{name}.log", errors="replace").read() if os.path.exists(f"{name}.log") else ""


class Plant:
    """Starts each program as docs/manual/switch.md says."""

    def __init__(self, show, boxes):
        self.processes, self.commands = {}, {}
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        open("show.toml", "w").write(show)
        for folder in ("keys", "disks", "sound"):
            os.mkdir(folder)
        for words in (("key", "new", "show.key"), ("key", "box", "show.key", *boxes, "--out", "keys")):
            code, said = run(*words)
            assert code == 0, said

    def start(self, name, *words):
        self.commands[name] = words = words or self.commands[name]
        self.processes[name] = subprocess.Popen([CORVANE, *map(str, words)], stdout=open(f"{name}.log", "a"), stderr=subprocess.STDOUT)

    def switch(self, name, *more):
        which = ("--network", name) if name in LEGS else (name,)
        self.start(name, "switch", *which, "--show", "show.toml", "--sockets", "jacks", "--key", "keys", "--disks", "disks", *more)

    def node(self, role, name, *more):
        legs = [word for leg in LEGS if f"--{leg}" not in more for word in (f"--{leg}", f"jacks/{name}.{leg}")]
        own = ("--key", "show.key", "--api", API, "--store", f"disks/{name}.db") if role == "controller" else (
            "--key", f"keys/{name}.key", "--disk", f"disks/{name}")
        self.start(name, role, name, "--show", "show.toml", *legs, *own, *more)

    def send(self, name, number):
        self.processes[name].send_signal(number)

    def pause(self, names, seconds):
        for name in names:
            self.send(name, signal.SIGSTOP)
        began = now()
        time.sleep(seconds)
        for name in names:
            self.send(name, signal.SIGCONT)
        return now() - began

    def kill(self, name):
        self.processes[name].kill()
        self.processes[name].wait()

    def stop(self, *names):
        for name in names:
            self.send(name, signal.SIGINT)
        for name in names:
            self.processes[name].wait(30)


def sound(path, output=1):
    """One output of a --listen recording, which may still be growing."""
    with open(path, "rb") as file:
        head = file.read(400)
    channels = int.from_bytes(head[head.find(b"fmt ") + 10 :][:2], "little")
    raw = np.fromfile(path, np.uint8, offset=head.find(b"data") + 8)
    raw = raw[: len(raw) // (3 * channels) * 3 * channels].reshape(-1, channels, 3)[:, output - 1].astype(np.int32)
    return raw[:, 0] | raw[:, 1] << 8 | raw[:, 2] << 16


def is_sounding(name, output=1):
    path = f"sound/{name}.wav"
    return os.path.exists(path) and os.path.getsize(path) > 4000 and (last := sound(path, output)[-4800:]).size == 4800 and last.all()


def silences(samples):
    """(first sample, length) of each silence between the first sound and the last."""
    heard = np.flatnonzero(samples)
    return [(int(heard[at]) + 1, int(heard[at + 1] - heard[at]) - 1) for at in np.flatnonzero(np.diff(heard) > 1)]


def slips(samples, loop=LOOP):
    """(sample, by how many samples) wherever a counting file is not at the place that its earlier samples predict."""
    heard = np.flatnonzero(samples)
    moved = (np.diff((samples[heard] & 0xFFFFF) - heard) + loop // 2) % loop - loop // 2
    return [(int(heard[at + 1]), int(moved[at])) for at in np.flatnonzero(moved)]


def gaps_logged(name, since=0):
    return sum(map(int, re.findall(r"gap: (\d+) packets", log(name)[since:])))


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
            print(f"expected: a plant that plays; got: {error!r}")
            code = 2
        subprocess.run(["umount", "-l", folder])
    sys.exit(code)


@contextlib.contextmanager
def stalled(thread):
    """Holds one thread of a child still, as a core that is taken away does."""
    seize, interrupt, detach, any_thread = 0x4206, 0x4207, 17, 0x40000000

    def ptrace(request):
        return ctypes.CDLL(None).ptrace(*map(ctypes.c_long, (request, thread, 0, 0)))

    assert ptrace(seize) == 0 and ptrace(interrupt) == 0, "this machine does not allow ptrace"
    os.waitpid(thread, any_thread)
    try:
        yield
    finally:
        ptrace(detach)
