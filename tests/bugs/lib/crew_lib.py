"""A small plant of installed nodes with keys, in namespaces of its own, for the cases in tests/bugs."""
import contextlib
import ctypes
import os
import subprocess
import sys
import tempfile
import time
import traceback
import wave

if os.getpid() != 1:  # Everything runs in new namespaces, reaches nothing outside, and ends with this process.
    os.execvp("unshare", ["unshare", "-nmpf" if os.geteuid() == 0 else "-Urnmpf", "--kill-child", "--mount-proc",
                          sys.executable, *sys.argv])
PROJECT = os.path.abspath(sys.argv[1])
CORVANE, LEGS = PROJECT + "/build/corvane", ("red", "blue")
CONTROL = "--control" in sys.argv  # leaves the trigger out
for name in [name for name in os.environ if name.startswith("CORVANE_")]:
    del os.environ[name]
SHOW = """name = "Case"
latency = "400ms"
grandmaster = [{ name = ["gm", "gm2"] }]
controller = [{ name = "control" }]
device = [{ name = "desk", kind = "console" }, { name = ["amp", "amp2"], kind = "amplifier", outputs = 4, zone = "pa" }]
stream = [{ name = "mix", from = "desk", wav = "mix.wav" }]
route = [{ stream = "mix", to = "amp*" }]
"""
BOXES = ("gm", "gm2", "desk", "amp", "amp2")
spaces = {"control": os.open("/proc/self/ns/net", os.O_RDONLY)}
nodes = {}


@contextlib.contextmanager
def on(machine):
    libc = ctypes.CDLL(None)
    if machine not in spaces:
        assert libc.unshare(0x40000000) == 0
        spaces[machine] = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    assert libc.setns(spaces[machine], 0) == 0
    yield
    assert libc.setns(spaces["control"], 0) == 0


def ip(machine, *lines):
    with on(machine):
        subprocess.run(["ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def cable(*machines):
    ip("hall", *(f"link add name {leg} up type bridge mcast_snooping 0" for leg in LEGS))
    for host, name in enumerate(("control", *machines), 1):
        for net, leg in enumerate(LEGS, 1):
            peer = f"peer name {name}-{leg} netns /proc/1/fd/{spaces['hall']}"
            ip(name, "link set lo up", f"link add name {leg} up type veth {peer}", f"address add 10.{net}.0.{host}/16 dev {leg}")
            ip("hall", f"link set dev {name}-{leg} master {leg} up")


def ask(*words, **more):
    """Runs a command on the controller's machine, as the manual types it."""
    done = subprocess.run([CORVANE, *words], stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="replace", **more)
    return done.returncode, (done.stdout + done.stderr).strip()


def soon(holds, seconds=30):
    end = time.monotonic() + seconds
    while not (answer := holds()) and time.monotonic() < end:
        time.sleep(0.2)
    return answer


def spawn(machine, *words):
    with on(machine):
        nodes[machine] = subprocess.Popen([CORVANE, *words], stdout=open(f"{machine}.log", "a"), stderr=subprocess.STDOUT)


def start(name, key=None):
    legs = ("--red", "red", "--blue", "blue")
    if name == "control":
        return spawn(name, "controller", name, *legs, "--key", "show.key", "--store", "store.db", "--show", "show.toml")
    role = "grandmaster" if name.startswith("gm") else "device"
    more = ("--listen", ".") if name.startswith("amp") else ()
    spawn(name, role, name, *legs, "--key", key or f"{name}.key", "--disk", f"{name}.disk", *more)


def power_off(*names):
    for name in names:
        nodes[name].kill()
        nodes[name].wait()


def steady_wav(name, *levels):
    with wave.open(name, "wb") as file:
        file.setparams((len(levels), 3, 48000, 0, "NONE", ""))
        file.writeframes(b"".join(level.to_bytes(3, "little") for level in levels) * 48000)


def heard(device, output, count=4800):
    """The values among the latest samples of that output, of four. `mix` holds 1 and 2."""
    with open(f"{device}.wav", "rb") as file:
        start = file.read(200).find(b"data") + 8
        frames = max(0, (os.path.getsize(file.name) - start) // 12)
        file.seek(start + max(0, frames - count) * 12)
        sound = file.read(min(frames, count) * 12)
    return {int.from_bytes(sound[at : at + 3], "little", signed=True) for at in range(3 * (output - 1), len(sound), 12)}


def plant(show=SHOW):
    """Two grandmasters, a controller, a desk and two amplifiers, all with keys. It returns once they play."""
    steady_wav("mix.wav", 1, 2)
    open("show.toml", "w").write(show)
    cable(*BOXES)
    assert ask("key", "new", "show.key")[0] == 0 and ask("key", "box", "show.key", *BOXES)[0] == 0
    for name in ("control", *BOXES):
        start(name)
    assert soon(lambda: ask("status")[1].startswith("PROTECTED") and heard("amp", 1) == {1}, 60), "no plant"


def page(path):
    return open(f"{PROJECT}/docs/{path}").read()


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
            print(f"expected: a case that can be set up; got: {error!r}")
            code = 2
        subprocess.run(["umount", "-l", folder])
    sys.exit(code)


def recall_beside_a_lock():
    """amp:1-2 play `mix` (1, 2) by an acknowledged recall, which took amp:2 from amp2's `talk` (9). amp:1 is locked."""
    steady_wav("talk.wav", 9)
    plant(SHOW.replace('wav = "mix.wav" }]', 'wav = "mix.wav" }, { name = "talk", from = "amp2", wav = "talk.wav" }]'))
    assert ask("scene", "save", "headliner")[0] == 0
    assert ask("route", "add", "talk", "amp:2")[0] == 0 and soon(lambda: heard("amp", 2) == {9})
    assert ask("output", "lock", "amp:4" if CONTROL else "amp:1")[0] == 0
    assert ask("scene", "recall", "headliner")[0] == 0
    assert soon(lambda: (heard("amp", 1), heard("amp", 2)) == ({1}, {2}))
    time.sleep(4)
    assert soon(lambda: ask("status")[1].startswith("PROTECTED: 2 routes protected, 0 unprotected, 0 failing, 0 pending"))
