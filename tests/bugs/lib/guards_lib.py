"""A small plant of installed nodes with keys, in namespaces of its own, for the cases about pictures and about tokens."""
import collections
import contextlib
import ctypes
import http.client
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import wave

if os.getpid() != 1:  # Everything runs in new namespaces, reaches nothing outside, and ends with this process.
    os.execvp("unshare", ["unshare", "-nmpf" if os.geteuid() == 0 else "-Urnmpf", "--kill-child", "--mount-proc",
                          sys.executable, *sys.argv])
PROJECT, HERE = os.path.abspath(sys.argv[1]), os.path.dirname(os.path.abspath(__file__))
CORVANE, LEGS, RATE = PROJECT + "/build/corvane", ("red", "blue"), 48000
CONTROL = "--control" in sys.argv  # leaves the trigger out
for name in [name for name in os.environ if name.startswith("CORVANE_")]:
    del os.environ[name]
TOKENS = {"operator": "a" * 32, "viewer": "b" * 32, "guest": "c" * 32}
spaces = {"control": os.open("/proc/self/ns/net", os.O_RDONLY)}
nodes, CONTROLLERS_ENVIRONMENT = {}, {}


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
    """Two bridges. The controller is 10.1.0.1 on red and 10.2.0.1 on blue, and the others follow in their order."""
    ip("hall", *(f"link add name {leg} up type bridge mcast_snooping 0" for leg in LEGS))
    for host, name in enumerate(("control", *machines), 1):
        for net, leg in enumerate(LEGS, 1):
            peer = f"peer name {name}-{leg} netns /proc/1/fd/{spaces['hall']}"
            ip(name, "link set lo up", f"link add name {leg} up type veth {peer}", f"address add 10.{net}.0.{host}/16 dev {leg}")
            ip("hall", f"link set dev {name}-{leg} master {leg} up")


def ask(*words, role="operator"):
    done = subprocess.run([CORVANE, *words, "--controller", "127.0.0.1:8480"], stdin=subprocess.DEVNULL, capture_output=True,
                          env={**os.environ, "CORVANE_TOKEN": TOKENS[role]})
    return done.returncode, (done.stdout + done.stderr).decode(errors="replace").strip()


def must(*words, **more):
    code, said = ask(*words, **more)
    assert code == 0, f"{words}: {said}"
    return said


def call(method, path, body=None, role="operator", timeout=60):
    link = http.client.HTTPConnection("127.0.0.1", 8480, timeout=timeout)
    data = body if body is None or isinstance(body, (str, bytes)) else json.dumps(body)
    link.request(method, path, data, {"Authorization": "Bearer " + TOKENS[role]} if role else {})
    answer = link.getresponse()
    text = answer.read().decode(errors="replace")
    link.close()
    return answer.status, json.loads(text) if "json" in answer.getheader("content-type", "") and text else text


def soon(holds, seconds=30):
    end = time.monotonic() + seconds
    while not (answer := holds()) and time.monotonic() < end:
        time.sleep(0.2)
    return answer


def spawn(machine, *words, name=None, **more):
    name = name or machine
    with on(machine):
        nodes[name] = subprocess.Popen(words, stdout=open(f"{name}.out", "a"), stderr=open(f"{name}.log", "a"), **more)
    return nodes[name]


def box(name):
    return name, "--red", "red", "--blue", "blue", "--key", f"{name}.key", "--disk", f"{name}.disk"


def device(name, *more):
    return spawn(name, CORVANE, "device", *box(name), *more)


def pictures():
    """Builds guards_pictures.c."""
    if not os.path.exists("pictures"):
        build = f"{PROJECT}/build"
        subprocess.run(["cc", "-O2", f"{HERE}/guards_pictures.c", f"-I{PROJECT}/include", f"-L{build}", f"-Wl,-rpath,{build}",
                        "-lcorvane", "-o", "pictures"], check=True)
    return "./pictures"


def program(mode, what, name):
    return spawn(name, pictures(), mode, str(what), *box(name))


def controller(*more):
    spawn("control", CORVANE, "controller", "control", "--red", "red", "--blue", "blue", "--key", "show.key", "--store", "store.db",
          "--show", "show.toml", "--tokens", "tokens", *more, env={**os.environ, **CONTROLLERS_ENVIRONMENT})


def plant(show, *machines, control=()):
    """Cables gm and those machines, and starts gm and the controller. The guest's zone is `stage`."""
    open("show.toml", "w").write(show)
    open("tokens", "w").write("operator anna {operator}\nviewer victor {viewer}\noperator gina {guest} zone=stage\n".format(**TOKENS))
    cable("gm", *machines)
    subprocess.run([CORVANE, "key", "new", "show.key"], check=True, capture_output=True)
    subprocess.run([CORVANE, "key", "box", "show.key", "gm", *machines], check=True, capture_output=True)
    controller(*control)
    spawn("gm", CORVANE, "grandmaster", *box("gm"))


def power_off(*names):
    for name in names:
        nodes[name].kill()
        nodes[name].wait()


def log(name):
    return open(f"{name}.out", errors="replace").read() + open(f"{name}.log", errors="replace").read()


def verdict():
    return ask("status")[1].split()[0].strip(":.")


Picture = collections.namedtuple("Picture", "output shown captured missing mark number others blank gaps")


def seen(name="wall"):
    return [Picture(*map(int, line.split())) for line in open(f"{name}.out").read().split("\n")[:-1]]


def steady_wav(name, *levels):
    with wave.open(name, "wb") as file:
        file.setparams((len(levels), 3, RATE, 0, "NONE", ""))
        file.writeframes(b"".join(level.to_bytes(3, "little") for level in levels) * RATE)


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
            print(f"expected: a case that can be set up; got: {' '.join(repr(error).split())[:400]}")
            code = 2
        subprocess.run(["umount", "-l", folder])
    sys.stdout.flush()
    os._exit(code)


def lose(percent):
    """Each bridge drops that share of the packets for port 5004, at random."""
    rule = f"udp dport 5004 numgen random mod 100 < {percent} drop" if percent else ""
    with on("hall"):
        subprocess.run(["nft", "-f", "-"], text=True, check=True,
                       input=f"flush ruleset\ntable bridge loss {{\nchain each {{\ntype filter hook forward priority 0;\n{rule}\n}}\n}}\n")


# ---- A plant with a guest, in which mutes are timed by the sound


def stage_plant(devices="", streams="", routes=""):
    """`desk` sends a steady level to `pa` and to the guest's `wedge`. Whatever the arguments add is switched off."""
    steady_wav("mix.wav", 4096)
    plant(f"""name = "Case"
latency = "200ms"
grandmaster = [{{ name = "gm", keeper = true }}]
controller = [{{ name = "control" }}]
device = [{{ name = "desk", kind = "console", zone = "foh", keeper = true }}, {{ name = "pa", kind = "amplifier", outputs = 1, zone = "pa" }},
          {{ name = "wedge", kind = "amplifier", outputs = 64, zone = "stage", keeper = true }}{devices}]
stream = [{{ name = "mix", from = "desk", wav = "mix.wav" }}{streams}]
route = [{{ stream = "mix", to = ["pa", "wedge"] }}{routes}]
""", "desk", "wedge", "pa")
    device("desk", "--show", "show.toml"), device("wedge"), device("pa", "--listen", ".")
    assert soon(lambda: os.path.exists("pa.wav") and any(recording()[-300:]) and ask("output", "unmute", "pa")[0] == 0, 60), "no sound"
    time.sleep(2)


def recording():
    whole = open("pa.wav", "rb").read()
    return whole[whole.find(b"data") + 8 :]


def mute_and_listen(before=lambda: None):
    """Calls `before`, and then the operator mutes `pa`. Gives the time in its recording at which it fell silent for good, less
    the time at which the mute was sent. So only differences between these mean anything."""
    before()
    sent = time.monotonic()
    assert soon(lambda: ask("output", "mute", "pa", "--wait", "30")[0] == 0 if sent < time.monotonic() - 0.1 else
                call("POST", "/api/v1/outputs?wait_ms=30000", {"edits": [{"receiver": "pa", "muted": True}]})[0] == 200, 60), "no mute"
    assert soon(lambda: not any(recording()[-3 * RATE // 2 :]))
    silent = len(recording().rstrip(b"\0")) / 3 / RATE
    must("output", "unmute", "pa", "--wait", "30")
    assert soon(lambda: any(recording()[-300:]))
    return silent - sent


def delays_of_mutes(request, lead, times=3):
    """How much later than the quickest quiet mute the slowest quiet one sounded, and each that came `lead` after `request`."""
    def begin():
        threads.append(threading.Thread(target=request, daemon=True))
        threads[-1].start()
        time.sleep(lead)

    quiet, busy, threads = [mute_and_listen() for _ in range(3)], [], []
    for _ in range(times):
        busy.append(mute_and_listen(begin))
        threads[-1].join()
        time.sleep(2)  # the controller rests after a long read
    return max(quiet) - min(quiet), [each - min(quiet) for each in busy]


# ---- Another maker's camera


def wall_and_camera(width, height, rate, bits=10, said_rate=None):
    """`wall` watches one display. GStreamer sends on both legs, and each pixel group carries its picture's number.
    cam.sdp says 10 bits, and `said_rate` if that is given."""
    import numpy as np
    plant("""name = "Case"
latency = "300ms"
grandmaster = [{ name = "gm" }]
controller = [{ name = "control" }]
device = [{ name = "wall", kind = "led-processor", outputs = 1 }]
""", "wall", "guest")
    program("watch", 1, "wall")
    assert soon(lambda: "grandmaster" in log("wall") and ask("route", "list")[0] == 0), "no plant"
    groups = np.full((width * height // 2, 5), 7, np.uint8)
    with open("film", "wb") as film:
        for number in range(rate * 40):
            groups[:, 1:] = (np.arange(len(groups), dtype=np.uint64) * 2654435761 ^ number).astype("<u4").view(np.uint8).reshape(-1, 4)
            film.write(groups[:, : bits // 2].tobytes())
    sdp = "v=0\no=- 1 0 IN IP4 10.1.0.4\ns=cam\nt=0 0\na=group:DUP red blue\n"
    pipeline = (f"filesrc location=film ! rawvideoparse format={'uyvp' if bits == 10 else 'uyvy'} width={width} height={height} "
                f"framerate={rate}/1 ! rtpvrawpay ! tee name=both")
    for net, leg in enumerate(LEGS, 1):
        ip("guest", f"route add 239.69.{net}.1 dev {leg}")
        sdp += (f"m=video 5004 RTP/AVP 96\nc=IN IP4 239.69.{net}.1/32\na=rtpmap:96 raw/90000\n"
                f"a=fmtp:96 sampling=YCbCr-4:2:2; width={width}; height={height}; depth=10\na=framerate:{said_rate or rate}\na=mid:{leg}\n")
        pipeline += f" both. ! queue ! udpsink host=239.69.{net}.1 port=5004 multicast-iface={leg} bind-address=10.{net}.0.4"
    open("cam.sdp", "w").write(sdp)
    return spawn("guest", "gst-launch-1.0", *pipeline.split())
