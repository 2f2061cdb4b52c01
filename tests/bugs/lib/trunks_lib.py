"""Runs what `corvane deploy` writes, on machines that are network namespaces behind one router.

A case calls enter() first. That starts the script again in user, network, mount and PID namespaces of its own, so that
nothing leaves them and nothing outlives the script.
"""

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
from pathlib import Path

import numpy as np

RATE = 48_000
LOOP = 4 * RATE + 13
LEGS = ("red", "blue")
os.environ["PATH"] += ":/usr/sbin:/sbin"
for _name in [it for it in os.environ if it.lower().endswith("_proxy") or it.startswith("CORVANE_")]:
    del os.environ[_name]


class NoSetup(Exception):
    pass


def enter(case):
    """Runs case(plant, is_control), which gives (is_right, expected, got), and exits as a case must."""
    if "TRUNKS_FOLDER" not in os.environ:
        folder = os.environ.get("TRUNKS_KEEP") or tempfile.mkdtemp(prefix="trunks-")
        os.makedirs(folder, exist_ok=True)
        command = ["unshare", "--user", "--map-root-user", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        try:
            if subprocess.run([*command, "true"]).returncode != 0:
                print("expected: namespaces; got: none")
                sys.exit(2)
            code = subprocess.run([*command, sys.executable, *sys.argv], env={**os.environ, "TRUNKS_FOLDER": folder}).returncode
        finally:
            if "TRUNKS_KEEP" not in os.environ:
                shutil.rmtree(folder, ignore_errors=True)
        sys.exit(code if code in (0, 1) else 2)
    try:
        is_right, expected, got = case(Plant(Path(sys.argv[1]).resolve(), Path(os.environ["TRUNKS_FOLDER"])), "--control" in sys.argv)
    except Exception as error:
        if not isinstance(error, NoSetup):
            traceback.print_exc()
        print(f"expected: the case to be set up; got: {' '.join(str(error).split())}", flush=True)
        os._exit(2)
    print(f"expected: {expected}; got: {got}", flush=True)
    os._exit(0 if is_right else 1)


def wait_for(holds, seconds, what=None):
    """With `what`, a failure means that the case could not be set up."""
    end = time.monotonic() + seconds
    while not (answer := holds()) and time.monotonic() < end:
        time.sleep(0.1)
    if not answer and what:
        raise NoSetup(f"no {what} in {seconds} s")
    return answer


def write_ramp(file, channels=2):
    """Each sample is its place in the file, counted from 1, so it is never silent."""
    values = np.repeat(np.arange(1, LOOP + 1, dtype="<u4"), channels)
    with wave.open(str(file), "wb") as out:
        out.setparams((channels, 3, RATE, 0, "NONE", ""))
        out.writeframes(values.view(np.uint8).reshape(-1, 4)[:, :3].tobytes())


def read_heard(file, output=1):
    """One output of a WAV that may still be being written."""
    header, _, rest = file.read_bytes().partition(b"data") if file.exists() else (b"", b"", b"")
    channels = int.from_bytes(header[22:24], "little") or 1
    if output > channels:
        return np.zeros(0, np.int64)
    body = rest[4:]
    octets = np.frombuffer(body, np.uint8, len(body) // (3 * channels) * 3 * channels).reshape(-1, channels, 3)[:, output - 1].astype(np.int64)
    return octets[:, 0] | octets[:, 1] << 8 | octets[:, 2] << 16


def silences(heard, start=0):
    """(seconds into the file, ms) of each, after the first sound."""
    sounding = np.flatnonzero(heard)
    if not len(sounding):
        return [(0.0, len(heard) / 48)]
    start = max(start, sounding[0])
    edges = np.flatnonzero(np.diff(np.concatenate(([0], heard[start:] == 0, [0])).astype(np.int8)))
    return [(round((start + a) / RATE, 3), round((b - a) / 48, 1)) for a, b in zip(edges[::2], edges[1::2])]


def jumps(heard):
    """(seconds into the file, samples) of each place where the sound is not where the sound before it said."""
    sounding = np.flatnonzero(heard)
    offsets = (heard[sounding] - sounding) % LOOP
    return [(round(sounding[n + 1] / RATE, 3), int((offsets[n + 1] - offsets[n] + LOOP // 2) % LOOP - LOOP // 2))
            for n in np.flatnonzero(np.diff(offsets))]


class Space:
    def __init__(self, enter=()):
        self.enter = tuple(enter)

    def run(self, *command, timeout=60, **options):
        return subprocess.run([*self.enter, *map(str, command)], capture_output=True, text=True, timeout=timeout, **options)

    def must(self, *command, **options):
        done = self.run(*command, **options)
        if done.returncode != 0:
            raise NoSetup(f"{command}: {done.stdout} {done.stderr}")
        return done.stdout

    def ip(self, *lines):
        self.must("ip", "-batch", "-", input="\n".join(lines))

    def nft(self, text):
        self.must("nft", "-f", "-", input=text)

    def forward(self):
        self.must("sh", "-c", "cd /proc/sys/net/ipv4; echo 1 >ip_forward; for it in conf/*/rp_filter; do echo 0 >$it; done")


def new_space():
    holder = subprocess.Popen(["unshare", "--net", "--mount", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    holder.stdout.readline()
    space = Space(("nsenter", "--target", str(holder.pid), "--net", "--mount"))
    space.holder, space.id = holder, holder.pid
    space.ip("link set lo up")
    return space


class Machine(Space):
    """Machine N is 10.9.N.2, and its router is 10.9.N.1. It starts its programs as "Without systemd" in the manual says."""

    def __init__(self, plant, name, number, router=None):
        space = new_space()
        super().__init__(space.enter)
        self.holder, self.id = space.holder, space.id
        self.plant, self.name, self.number, self.address = plant, name, number, f"10.9.{number}.2"
        router = router or plant
        router.ip(f"link add name to-{number} type veth peer name eth0 netns {self.id}",
                  f"address add 10.9.{number}.1/24 dev to-{number}", f"link set dev to-{number} up")
        self.ip(f"address add {self.address}/24 dev eth0", "link set dev eth0 up", f"route add default via 10.9.{number}.1")
        self.must("mount", "-t", "tmpfs", "tmpfs", "/run")
        self.home = plant.folder / f"machine-{name}"
        self.etc = self.home / "etc"
        self.home.mkdir()
        self.running, self.under, self.extra = {}, (), {}

    def copy(self):
        shutil.copytree(self.plant.out / self.name / "etc/corvane", self.etc, dirs_exist_ok=True)
        self.nodes = next(it["nodes"] for it in self.plant.index["machines"] if it["name"] == self.name)
        return self

    def serve(self, name, *command):
        self.kill(name)
        (self.home / name).mkdir(mode=0o700, exist_ok=True)
        with (self.home / f"{name}.log").open("a") as log:
            self.running[name] = subprocess.Popen(
                [*self.enter, *self.under, "env", "-C", str(self.etc), f"STATE_DIRECTORY={self.home / name}", *map(str, command), *self.extra.get(name, ())],
                stdout=log, stderr=subprocess.STDOUT, start_new_session=True)

    def start(self, *names):
        """Or restarts. With no names, it starts everything."""
        roles = {node["name"]: node["role"] for node in self.nodes}
        for name in names or (*LEGS, *["etcd"] * (self.etc / "etcd").exists(), *roles):
            if name in LEGS:
                self.serve(name, self.plant.corvane, "switch", "--machine", f"switches/{name}.toml", "--show", "show.toml", "--sockets", f"/run/corvane-{name}")
            elif name == "etcd":
                self.serve(name, "./etcd")
            else:
                listen = ("--listen", self.plant.folder / "heard") * name.startswith("amp")
                self.serve(name, self.plant.corvane, roles[name], "--config", f"nodes/{name}.toml", *listen)
        return self

    def send(self, number, *names):
        for name in names or self.running:
            if name in self.running and self.running[name].poll() is None:
                os.killpg(self.running[name].pid, number)

    def kill(self, *names, number=signal.SIGKILL):
        names = names or tuple(self.running)
        self.send(number, *names)
        for name in names:
            if name in self.running:
                self.running.pop(name).wait()

    def pause(self, seconds, *names):
        self.send(signal.SIGSTOP, *names)
        time.sleep(seconds)
        self.send(signal.SIGCONT, *names)

    def log(self, name):
        return (self.home / f"{name}.log").read_text()


# Reads lines of "FROM TO delay_ms jitter_ms loss duplicates", where a machine's number of 0 means all, and passes on
# the packets of a TUN device accordingly. A delay that is cut short lets later packets overtake.
PATH_SOURCE = r"""
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <map>
#include <random>
#include <string>
struct Way { double delay = 0, jitter = 0, loss = 0, twice = 0; } ways[32][32];
double now() { return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now().time_since_epoch()).count(); }
int main() {
  int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq it{}; it.ifr_flags = IFF_TUN | IFF_NO_PI; strcpy(it.ifr_name, "path");
  if (ioctl(tun, TUNSETIFF, &it) != 0) return 1;
  puts("ready"); fflush(stdout);
  std::multimap<double, std::string> held; std::mt19937 random(1); std::uniform_real_distribution<> draw;
  std::string orders; static char bytes[70000];
  for (;;) {
    double wait = held.empty() ? 100 : std::max(0.0, std::min(100.0, held.begin()->first - now()));
    timespec span{0, long(wait * 1e6)}; pollfd watched[2]{{tun, POLLIN}, {0, POLLIN}};
    ppoll(watched, 2, &span, nullptr);
    if (watched[1].revents) {
      long size = read(0, bytes, sizeof bytes); if (size <= 0) return 0;
      orders.append(bytes, size);
      for (size_t end; (end = orders.find('\n')) != orders.npos; orders.erase(0, end + 1)) {
        int from, to; Way way; sscanf(orders.c_str(), "%d %d %lf %lf %lf %lf", &from, &to, &way.delay, &way.jitter, &way.loss, &way.twice);
        for (int a = 0; a < 32; ++a) for (int b = 0; b < 32; ++b) if ((!from || a == from) && (!to || b == to)) ways[a][b] = way;
      }
    }
    for (long size; (size = read(tun, bytes, sizeof bytes)) > 0;) {
      const Way& way = ways[bytes[14] & 31][bytes[18] & 31];
      if (draw(random) < way.loss) continue;
      for (int copies = draw(random) < way.twice ? 2 : 1; copies-- > 0;) held.emplace(now() + way.delay + way.jitter * draw(random), std::string(bytes, size));
    }
    for (double at = now(); !held.empty() && held.begin()->first <= at; held.erase(held.begin()))
      (void)!write(tun, held.begin()->second.data(), held.begin()->second.size());
  }
}
"""


class Plant(Space):
    """It is also the router between the machines, where the crew sits."""

    def __init__(self, project, folder):
        super().__init__()
        self.corvane, self.folder, self.out = project / "build/corvane", folder, folder / "plant"
        if not self.corvane.exists():
            raise NoSetup(f"there is no {self.corvane}")
        self.machines, self.path, self.began = {}, None, time.monotonic()
        self.ip("link set lo up")
        self.forward()
        (folder / "heard").mkdir(exist_ok=True)
        write_ramp(folder / "music.wav")

    def say(self, *words):
        print(f"[{time.monotonic() - self.began:6.2f}]", *words, flush=True)

    def write(self, name, text):
        (self.folder / name).write_text(text)
        return self.folder / name

    def try_deploy(self, show=None, machines=None, *options):
        for name, text in ("show.toml", show), ("machines.toml", machines):
            if text:
                self.write(name, text)
        done = self.run(self.corvane, "deploy", self.folder / "show.toml", "--machines", self.folder / "machines.toml", "--out", self.out, *options)
        if done.returncode == 0:
            self.index = json.loads((self.out / "deployment.json").read_text())
        return done

    def deploy(self, *arguments):
        done = self.try_deploy(*arguments)
        if done.returncode != 0:
            raise NoSetup(f"deploy: {done.stderr}")
        return done.stdout

    def add(self, name, number=None, router=None):
        self.machines[name] = Machine(self, name, number or len(self.machines) + 1, router)
        return self.machines[name]

    def add_all(self):
        return [self.add(entry["name"]) for entry in self.index["machines"]]

    def crew(self, *words, timeout=60):
        return self.run("env", f"CORVANE_CONTROLLER={','.join(self.index['controllers'])}", f"CORVANE_CA={self.out / 'authority.crt'}",
                        f"CORVANE_TOKEN={(self.out / 'tokens').read_text().split()[2]}", self.corvane, *words, timeout=timeout)

    def ask(self, *words):
        done = self.crew(*words)
        return f"(exit {done.returncode}) {done.stdout}{done.stderr}".strip()

    def status(self):
        try:
            return {"verdict": "no answer", "alarms": [], **json.loads(self.crew("status", "--json").stdout)}
        except ValueError:
            return {"verdict": "no answer", "alarms": []}

    def await_protected(self, seconds=45):
        wait_for(lambda: self.status()["verdict"] == "protected", seconds, "protected plant")

    def heard(self, amp, output=1):
        return read_heard(self.folder / "heard" / f"{amp}.wav", output)

    def shape(self, source=0, target=0, delay=0, jitter=0, loss=0, twice=0):
        """What the router does to UDP from one machine to another, by their numbers. Times are in ms."""
        if not self.path:
            self.must("c++", "-O1", "-x", "c++", self.write("path.cpp", PATH_SOURCE), "-o", self.folder / "path")
            self.path = subprocess.Popen([self.folder / "path"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            if not self.path.stdout.readline():
                raise NoSetup("no TUN device")
            self.ip("link set dev path up txqueuelen 20000", "route add default dev path table 100",
                    "rule add pref 10 iif path lookup main", "rule add pref 20 ipproto udp lookup 100")
            self.forward()
        self.path.stdin.write(f"{source} {target} {delay} {jitter} {loss} {twice}\n")
        self.path.stdin.flush()

    def drop(self, *rules):
        """The router drops what matches any of these nftables rules, in place of what it dropped before."""
        lines = "".join(f"{rule} drop\n" for rule in rules)
        self.nft(f"table ip cut\ndelete table ip cut\ntable ip cut {{\nchain it {{\ntype filter hook forward priority 0\n{lines}}}\n}}\n")

    def cut_off(self, machine):
        self.drop(f"ip saddr {machine.address}", f"ip daddr {machine.address}")

    def evidence(self, node):
        """[machine's raw clock, word, fields...] of each line."""
        lines = []
        for file in sorted(self.folder.glob(f"machine-*/{node}/*.evidence/*.txt.gz")):
            text = subprocess.run(["gzip", "-dc", file], capture_output=True, text=True).stdout
            lines += [line.split() for line in text.splitlines()]
        return lines


def machines_file(names, **more):
    """Machine "a" is 10.9.1.2 and holds the nodes "*-a", and so on. `more` gives a machine further settings."""
    return "machine = [\n" + "".join(
        f'{{ name = "{it}", host = "10.9.{ord(it) - 96}.2", cores = 2, holds = ["*-{it}"]{", " + more[it] if it in more else ""} }},\n'
        for it in names) + "]\n"


def silent_ms(plant, amp, outputs, seconds):
    """Listens for so long, and gives the silence at the worst of those outputs."""
    start = len(plant.heard(amp))
    time.sleep(seconds)
    parts = [plant.heard(amp, output)[start : start + int(seconds * RATE)] for output in outputs]
    return max((part == 0).sum() / 48 if len(part) else 1000 * seconds for part in parts)


# ---- A machine behind a line that is wide enough for its streams

NARROW_SHOW = """
name = "Truck"
latency = "300ms"
grandmaster = [{ name = "gm-a" }]
controller = [{ name = "control-b" }]
device = [{ name = "box-a", kind = "stage-box" }, { name = "amp-c", kind = "amplifier" }]
stream = [{ name = "s{1..4}", from = "box-a", wav = "music.wav" }]
route = [{ stream = "s*", to = "amp-c" }]
"""


def after_a_glitch(plant, megabits, glitch, is_control):
    """The router's line to machine c carries so many Mb/s, with 50 ms of queue."""
    a, b, c = plant.add_all()
    for machine in a, b, c:
        machine.ip("link set dev eth0 gso_max_segs 1")
    plant.must("tc", "qdisc", "add", "dev", "to-3", "root", "tbf", "rate", f"{megabits}mbit", "burst", "16k", "latency", "50ms", "overhead", 24)
    for machine in a, b, c:
        machine.copy().start()

    def listen(seconds):
        def line():
            it = json.loads(plant.must("tc", "-s", "-j", "qdisc", "show", "dev", "to-3"))[0]
            return np.array([time.monotonic(), 8 * (it["bytes"] + 24 * it["packets"]) / 1e6, it["drops"]])

        before = line()
        silent = silent_ms(plant, "amp-c", (1, 3, 5, 7), seconds)
        span, carried, drops = line() - before
        plant.say(f"in {seconds} s: {silent:.0f} ms of silence; the line carried {carried / span:.1f} of {megabits} Mb/s, "
                  f"and dropped {drops / span:.0f} datagrams a second")
        return silent, drops

    wait_for(lambda: plant.heard("amp-c", 7).any(), 30, "sound")
    time.sleep(2)
    wait_for(lambda: listen(4) == (0, 0), 20, "4 s of clean sound")
    if not is_control:
        glitch(a, b, c)
    listen(10)
    silent, drops = listen(15)
    plant.say(plant.ask("status"))
    return (silent == 0 or drops == 0, "clean sound from 10 s after the fault has ended", f"{silent:.0f} ms of silence in the next 15 s, "
            f"and {drops:.0f} datagrams dropped at the full line")
