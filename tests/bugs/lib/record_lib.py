"""A plant of installed nodes, with keys, on two Linux bridges in namespaces of its own.

Every channel has a level of its own in its even samples and its place in its odd ones, so a --listen file shows
which channel an output played in each millisecond, at what gain and polarity, and with what delay.
"""
import contextlib
import ctypes
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import wave

if os.getpid() != 1:  # Everything runs in new namespaces, reaches nothing outside, and ends with this process.
    os.execvp("unshare", ["unshare", "-Urnmpf", "--kill-child", "--mount-proc", sys.executable, "-B", *sys.argv])
import numpy as np

CORVANE = os.path.abspath(sys.argv[1]) + "/build/corvane"
HERE = os.path.dirname(os.path.abspath(__file__))
CONTROL = "--control" in sys.argv  # leaves the trigger out
LEGS, FINAL = ("red", "blue"), ("acknowledged", "unprotected", "superseded", "refused")
os.environ["CORVANE_INSECURE"] = "1"  # for plain HTTP on the office network, which exists only here
TOKEN = os.environ["CORVANE_TOKEN"] = os.urandom(16).hex()
for name in ("CORVANE_CONTROLLER", "CORVANE_CA", "http_proxy", "HTTP_PROXY", "https_proxy", "HTTPS_PROXY"):
    os.environ.pop(name, None)


def now():
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)  # the clock of a --listen file


spaces, hosts, running, commands = {"crew": os.open("/proc/self/ns/net", os.O_RDONLY)}, {}, {}, {}
FILES = {"mix": 2, "spare": 2, "mics": 4, "talk": 2, "other": 2, "extra": 2}
CHANNELS = [(name, n) for name, width in FILES.items() for n in range(1, width + 1)]
LEVELS = [round(2_000_000 * 1.015 ** n) for n in range(len(CHANNELS))]
GAINS = (0, -3, -6, -12, -20, 6)


def need(good, what):
    if not good:
        raise RuntimeError(what)
    return good


def soon(holds, seconds=20, pause=0.05):
    end = now() + seconds
    while not (answer := holds()) and now() < end:
        time.sleep(pause)
    return answer


def write(name, text):
    with open(name, "w") as file:
        file.write(text)
    return name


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
        assert libc.setns(spaces["crew"], 0) == 0


def ip(machine, *lines):
    with on(machine):
        subprocess.run(["ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def cable(name, networks=LEGS):
    """Machine number N is 10.1.0.N on red, 10.2.0.N on blue and 10.3.0.N in the office."""
    if "hall" not in spaces:
        ip("hall", *(f"link add name {leg} up type bridge mcast_snooping 0" for leg in (*LEGS, "office")))
    host = hosts.setdefault(name, len(hosts) + 1)
    for leg in networks:
        peer = f"peer name h{host}-{leg} netns /proc/1/fd/{spaces['hall']}"
        ip(name, "link set lo up", f"link add name {leg} up type veth {peer}", f"address add 10.{(*LEGS, 'office').index(leg) + 1}.0.{host}/16 dev {leg}")
        ip("hall", f"link set dev h{host}-{leg} master {leg} up")


def link(machine, state, legs=LEGS):
    """Cuts silently: the carrier stays on."""
    ip("hall", *(f"link set dev h{hosts[machine]}-{leg} {'master ' + leg if state else 'nomaster'}" for leg in legs))


def make_wavs():
    for name, width in FILES.items():
        sound = np.zeros((48000, width), "<i4")
        sound[0::2] = [LEVELS[CHANNELS.index((name, n))] for n in range(1, width + 1)]
        sound[1::2] = (200_000 + 32 * np.arange(24000))[:, None]
        with wave.open(name + ".wav", "wb") as file:
            file.setparams((width, 3, 48000, 0, "NONE", ""))
            file.writeframes(sound.view("u1").reshape(-1, 4)[:, :3].tobytes())


def slow_disk(name, ms):
    """Every write and sync in NAME.d then takes that long; -1 makes them fail. See slow_disk.c."""
    write(f"{name}.slow.new", str(ms))
    os.rename(f"{name}.slow.new", f"{name}.slow")


def environment(name):
    if not os.path.exists("slow_disk.so"):
        subprocess.run(["gcc", "-O", "-shared", "-fPIC", "-o", "slow_disk.so", os.path.join(HERE, "slow_disk.c")], check=True)
    return {**os.environ, "LD_PRELOAD": os.path.abspath("slow_disk.so"), "STATE_DIRECTORY": os.path.abspath(f"{name}.d"),
            "SLOW_FOLDER": f"/{name}.d", "SLOW_FILE": os.path.abspath(f"{name}.slow")}


def run(name, words=None, **settings):
    """Starts that machine's program, again if no words are given."""
    commands[name] = words or commands[name]
    with on(name):
        running[name] = subprocess.Popen(commands[name], stdout=open(f"{name}.log", "a"), stderr=subprocess.STDOUT, stdin=subprocess.DEVNULL,
                                         env={**environment(name), **settings}, start_new_session=True)


def kill(name, how=signal.SIGKILL):
    process = running.pop(name)
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, how)
    process.wait(30)


def node(role, name, *more, listens=False, jacks=False, file="show.toml"):
    """Its disk is the folder NAME.d."""
    if name not in hosts:
        cable(name, (*LEGS, "office") if role == "controller" else LEGS)
    os.makedirs(f"{name}.d", exist_ok=True)
    if role != "controller" and not os.path.exists(f"{name}.key"):
        subprocess.run([CORVANE, "key", "box", "show.key", name], check=True, capture_output=True)
        shutil.copy(f"{name}.key", f"{name}.d/box.key")
    words = [CORVANE, role, name, "--evidence-mib", "0", "--key", "show.key" if role == "controller" else f"{name}.d/box.key", *more]
    for leg in LEGS:
        words += [f"--{leg}", f"jacks/{name}.{leg}" if jacks else leg]
    words += ["--show", file] if file else []
    words += ["--api", f"10.3.0.{hosts[name]}:8000", "--tokens", "tokens"] if role == "controller" else ["--disk", f"{name}.d/disk"]
    words += ["--listen", "sound"] if listens else []
    run(name, words)


def etcd(count=1):
    names = [f"etcd{n}" for n in range(1, count + 1)]
    for name in names:
        cable(name, ("office",))

    def at(name, port):
        return f"http://10.3.0.{hosts[name]}:{port}"

    for name in names:
        run(name, ["etcd", f"--name={name}", f"--data-dir={name}.d", "--pre-vote", "--snapshot-count=1000", f"--listen-client-urls={at(name, 2379)}",
                   f"--advertise-client-urls={at(name, 2379)}", f"--listen-peer-urls={at(name, 2380)}", f"--initial-advertise-peer-urls={at(name, 2380)}",
                   "--initial-cluster=" + ",".join(f"{it}={at(it, 2380)}" for it in names)])
    return "etcd://" + ",".join(f"10.3.0.{hosts[name]}:2379" for name in names)


def deployed_etcd():
    """Three members, each run by the script that `corvane deploy` writes. Returns the controllers' options."""
    names = ("etcd1", "etcd2", "etcd3")
    for name in names:
        cable(name, ("office",))
        os.makedirs(f"{name}.d", mode=0o700)
    write("machines.toml", "machine = [" + ", ".join(f'{{ name = "{it}", host = "10.3.0.{hosts[it]}", cores = 8 }}' for it in names) + "]")
    subprocess.run([CORVANE, "deploy", "show.toml", "--machines", "machines.toml", "--out", "out"], check=True, capture_output=True)
    for name in names:
        run(name, [os.path.abspath(f"out/{name}/etc/corvane/etcd")])
    files = os.path.abspath("out/etcd1/etc/corvane")
    return ["etcd://" + ",".join(f"10.3.0.{hosts[name]}:8479" for name in names), "--store-ca", files + "/authority.crt",
            "--store-cert", files + "/machine.crt", "--store-key", files + "/machine.key"]


def members_that_vote():
    files = "out/etcd1/etc/corvane/"
    curl = "curl", "-q", "-fs", "-m", "2", "--noproxy", "*", "--http1.1", "--cacert", files + "authority.crt", "--cert", files + "machine.crt"

    def is_healthy(it):
        return not subprocess.run([*curl, "--key", files + "machine.key",
                                   f"https://10.3.0.{hosts[it]}:8479/health"], capture_output=True).returncode

    return [it for it in ("etcd1", "etcd2", "etcd3") if os.path.exists(f"{it}.d/votes-over-tls") and is_healthy(it)]


def api(method, path, body=None, at="c1", timeout=15):
    try:
        client = http.client.HTTPConnection(f"10.3.0.{hosts[at]}", 8000, timeout=timeout)
        client.request(method, "/api/v1" + path, None if body is None else json.dumps(body), {"Authorization": "Bearer " + TOKEN})
        answer = client.getresponse()
        text = answer.read().decode()
        client.close()
        return answer.status, json.loads(text) if text[:1] == "{" and not path.startswith("/backup") else {"text": text}
    except (OSError, http.client.HTTPException) as error:
        return 0, {"error": repr(error)}


def change(method, path, body=None, seconds=20, at="c1"):
    """As api.md tells scripts to: one id, and the ticket of the last 503."""
    body, end = {"id": os.urandom(6).hex(), "ticket": "none", **(body or {})}, now() + seconds
    while True:
        status, said = api(method, path, body, at)
        if said.get("outcome") in FINAL or status == 400 or now() > end:
            return {"outcome": None, **said}
        if status == 503 and "ticket" in said:
            body["ticket"] = said["ticket"]
        time.sleep(0.03)


def corvane(*words):
    controllers = ",".join(f"10.3.0.{hosts[name]}:8000" for name in hosts if name in ("c1", "c2"))
    done = subprocess.run([CORVANE, *words, "--controller", controllers], capture_output=True, text=True, errors="replace", stdin=subprocess.DEVNULL)
    return done.returncode, (done.stdout + done.stderr).strip()


def must(*words):
    code, said = corvane(*words, "--wait", "30")
    need(code == 0, f"{words}: {said}")
    return said


def read_sound(stem, last_ms=None):
    """The times of a recording's milliseconds, on the clock of now(), and its samples as [millisecond, 48, output]."""
    with open(stem + ".csv") as file:
        times = np.array([int(line.split(",")[1]) for line in file.read().split("\n")[1:-1]], np.int64) / 1e9
    with open(stem + ".wav", "rb") as file:
        head = file.read(4096)
        outputs = int.from_bytes(head[head.find(b"fmt ") + 10:][:2], "little")
        begin, width = head.find(b"data") + 8, 144 * outputs
        count = min(len(times), (os.path.getsize(stem + ".wav") - begin) // width)
        first = max(0, count - last_ms) if last_ms else 0
        file.seek(begin + first * width)
        raw = np.frombuffer(file.read((count - first) * width), "u1").reshape(-1, 3)
    wide = np.zeros((len(raw), 4), "u1")
    wide[:, 1:] = raw
    times = times[first:count]
    return times, (wide.view("<i4")[:, 0] >> 8).reshape(-1, 48, outputs)


SILENT, BETWEEN = -1, -2


def decode(blocks):
    """For each millisecond of one output: the index in CHANNELS, SILENT or BETWEEN (an edge or a ramp); the gain; the sign; the place."""
    size = np.abs(blocks)
    is_even = size[:, 0] > size[:, 1]
    high, low = np.where(is_even[:, None], size[:, 0::2], size[:, 1::2]), np.where(is_even[:, None], size[:, 1::2], size[:, 0::2])
    table = np.array([level * 10 ** (gain / 20) for gain in GAINS for level in LEVELS])
    best = np.abs(high[:, :1] - table[None, :]).argmin(1)
    is_steady = (np.ptp(high, 1) <= 1) & (np.abs(high[:, 0] - table[best]) <= 3) & (low.min(1) > 0)
    gain = np.array(GAINS)[best // len(LEVELS)]
    place = 2 * np.rint((low[:, 0] / 10 ** (gain / 20) - 200_000) / 32).astype(int) + ~is_even
    return np.where(size.max(1) == 0, SILENT, np.where(is_steady, best % len(LEVELS), BETWEEN)), gain, np.sign(blocks[:, 0]), place


def in_words(index, gain=0, sign=1):
    if index < 0:
        return "-" if index == SILENT else "?"
    return "%s:%d" % CHANNELS[index] + (f"@{gain}dB" if gain else "") + ("(inverted)" if sign < 0 else "")


def plays(name):
    """What each output played last."""
    try:
        times, sound = read_sound(f"sound/{name}", 1)
    except (OSError, ValueError, ZeroDivisionError):
        return []
    if len(times) == 0 or times[-1] < now() - 1:
        return []
    return [in_words(*(int(it[0]) for it in decode(sound[:, :, n])[:3])) for n in range(sound.shape[2])]


def story(name, output, since=0):
    """[(from when, for how long, what)] at that output in this life of the box, without edges and ramps."""
    times, sound = read_sound(f"sound/{name}", int((now() - since) * 1000) + 500 if since else None)
    keep = times >= since
    times, (index, gain, sign, _) = times[keep], decode(sound[keep, :, output - 1])
    code = np.where(index < 0, index, index + 100 * (gain + 100) + 100_000 * (sign < 0))
    edges = [0, *(np.flatnonzero(np.diff(code)) + 1), len(code)]
    return [(float(times[a]), (b - a) / 1000, in_words(int(index[a]), int(gain[a]), int(sign[a])))
            for a, b in zip(edges, edges[1:]) if b > a and index[a] != BETWEEN]


STREAMS = {"mix": "desk", "mics": "desk", "spare": "box", "talk": "box"}


def show(amps=("amp1", "amp2"), controllers=("c1",), streams=STREAMS, routes='{ stream = "mix", to = "amp*" }',
         latency="300ms", amp="", top="", each="", files={}):
    devices = [f'{{ name = "{name}", kind = "console"{each} }}' for name in ("desk", "box")]
    devices += [f'{{ name = "{name}", kind = "amplifier", outputs = 8{amp}{each} }}' for name in amps]
    sent = [f'{{ name = "{name}", from = "{by}", channels = {FILES[name]}, wav = "{files.get(name, name)}.wav" }}' for name, by in streams.items()]
    return f"""name = "Case"
latency = "{latency}"
{top}
grandmaster = [{{ name = ["gm1", "gm2"], priority1 = [100, 110]{each} }}]
controller = [{{ name = {json.dumps(list(controllers))}{each} }}]
device = [{", ".join(devices)}]
stream = [{", ".join(sent)}]
route = [{routes}]
"""


def leader(controllers=("c1", "c2")):
    return next((name for name in controllers if name in hosts and api("GET", "/controller", at=name, timeout=0.5)[1].get("leading")), None)


def begin(text=None, amps=("amp1", "amp2"), controllers=("c1",), members=0, jacks=False, waits_for_all=True, osc=False):
    """With `members` the store is etcd, and with `jacks` the networks are two processes of `corvane switch`."""
    make_wavs()
    cable("crew", ("office",))
    write("show.toml", text or show(amps, controllers))
    subprocess.run([CORVANE, "key", "new", "show.key"], check=True, capture_output=True)
    os.makedirs("sound")
    os.chmod(write("tokens", f"operator crew {TOKEN}\n"), 0o600)
    store = deployed_etcd() if members == "deployed" else [etcd(members)] if members else None
    for leg in LEGS if jacks else ():
        os.makedirs(f"sw-{leg}.d")
        subprocess.run([CORVANE, "key", "box", "show.key", f"core-{leg}"], check=True, capture_output=True)
        run(f"sw-{leg}", [CORVANE, "switch", "--network", leg, "--show", "show.toml", "--sockets", "jacks", "--key", f"core-{leg}.key",
                          "--disks", f"sw-{leg}.d", "--tick-us", "1000"])
    for name in ("gm1", "gm2"):
        node("grandmaster", name, jacks=jacks)
    for name in controllers:
        cable(name, (*LEGS, "office"))
        more = ["--osc", f"10.3.0.{hosts[name]}:9000", "--osc-senders", f"lights=10.3.0.{hosts['crew']}"] if osc else []
        node("controller", name, "--store", *(store or [f"{name}.d/store.db"]), *more, jacks=jacks)
    for name in ("desk", "box", *amps):
        node("device", name, listens=name in amps, jacks=jacks)

    def logs():
        return " ".join(open(f"{name}.log").read()[-500:] for name in (controllers[0], amps[0]))

    need(soon(lambda: all(set(plays(name)) - {"-", "?"} for name in amps) or any(it.poll() for it in running.values()), 40, 0.2)
         and not any(it.poll() for it in running.values()) and all(map(plays, amps)), "no sound: " + logs())
    need(soon(lambda: (at := leader()) and api("GET", "/show", at=at)[1].get("confirmed") and (not waits_for_all or is_settled(at)), 30),
         "the show is not confirmed")


def is_settled(at="c1"):
    devices = api("GET", "/status", at=at, timeout=1)[1].get("devices")
    return devices and all(it["reconciled"] and it["reachable"] and all(it["reachable"].values()) for it in devices)


def listed(name, at="c1"):
    return soon(lambda: api("GET", f"/outputs?receiver={name}", at=at)[1].get("outputs"))


def main(case):
    """`case` returns whether all was right, what was expected, and what it got."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        subprocess.run(["mount", "-t", "tmpfs", "none", folder], check=True)
        os.chdir(folder)
        try:
            right, expected, got = case()
            code = 0 if right else 1
        except Exception as error:
            traceback.print_exc()
            code, expected, got = 2, "a plant to try it on", error
        for name in list(running):
            kill(name)
        os.chdir("/")
        subprocess.run(["umount", "-l", folder])
    print(f"expected: {expected}; got: {' '.join(str(got).split())}", flush=True)
    sys.exit(code)
