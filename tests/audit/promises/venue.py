"""One night of installed nodes on two Linux bridges, under the faults that only real interfaces and sound servers have.

It runs as the first process of its own namespaces, so that it reaches nothing outside and leaves nothing running.
All times are on CLOCK_MONOTONIC_RAW, as the recordings' are.
"""
import ctypes
import json
import os
import pathlib
import random
import signal
import subprocess
import sys
import threading
import time

from outside.crew import FINAL
from outside.edited_shows import block
from outside.plant import CORVANE, corvane, write_counter

from .crew import exchange

LEGS, LATENCY_MS, LENGTH, API = ("red", "blue"), 400, 60, "http://127.0.0.1:8480"
SENDERS, AMPS, REMOVED, JACKED = {"main": "desk", "side": "box"}, ["amp-1", "amp-2", "amp-3"], "amp-2", "amp-3"
MARKS = {"main": 1, "side": 2, "dj": 3, "copy": 11, "forger": 12, "other-dj": 13}
OUTPUTS, PATCHED = {1: "main", 2: "side", 3: "dj"}, 4
DEVICES, GRANDMASTERS = [*SENDERS.values(), *AMPS], ["gm-1", "gm-2"]
SDP = "v=0\no=- 1 0 IN IP4 10.1.0.99\ns=dj\nt=0 0\na=group:DUP red blue\n" + "".join(
    f"m=audio 5004 RTP/AVP 96\nc=IN IP4 239.{69 + net}.0.1/32\na=rtpmap:96 L24/48000/1\na=mid:{leg}\n"
    for net, leg in enumerate(LEGS))
EPISODES = ["kill", "kill", "pause", "pause", "one_leg", "one_leg", "both_legs", "legs_in_turn", "new_addresses",
            "copy", "forger", "forger", "other_dj", "dj_restarts", "sound_server", "sound_server", "bridge",
            "full_disk", "full_disk"]


def now():
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)


def sh(command):
    subprocess.run(["sh", "-ec", command], check=True)


def enter(host):
    """Moves this thread alone into a host's network."""
    with open(f"/run/netns/{host}") as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0


def show_text(main="main", amps=AMPS):
    blocks = [block("switch", name="core", ptp="unaware"), block("controller", name="control", switch="core")]
    blocks += [block("grandmaster", name=name, switch="core") for name in GRANDMASTERS]
    blocks += [block("device", name=name, switch="core", kind="amplifier" if name in AMPS else "console",
                     outputs=PATCHED * (name in AMPS)) for name in [*SENDERS.values(), *amps]]
    blocks += [block("stream", name=name, wav=f"{main if name == 'main' else name}.wav", **{"from": sender})
               for name, sender in SENDERS.items()]
    blocks += [block("route", stream=stream, to=amp, output=output) + f"sdp = {json.dumps(SDP)}\n" * (stream == "dj")
               for output, stream in OUTPUTS.items() for amp in amps]
    return f'name = "Venue"\nlatency = "{LATENCY_MS}ms"\n' + "".join(blocks)


class Venue:
    def __init__(self, seed):
        self.rng, self.running, self.addresses, self.last_host = random.Random(f"venue {seed}"), {}, {}, 2
        self.record = {"lives": [], "episodes": [], "health": [], "stalls": [], "deaths": [], "dead_servers": [],
                       "patches": []}
        self.over, self.sockets = False, seed % 3 == 0

    def note(self, *words):
        self.episode["events"].append([now(), *words])

    def harms(self, *nodes):
        """The episode may silence whatever these send or play."""
        self.episode["harmed"] += nodes

    def sleep(self, least, most=None):
        time.sleep(self.rng.uniform(least, most or least))

    def address(self, host, leg, new=False):
        if new or (host, leg) not in self.addresses:
            self.last_host += 1
            self.addresses[host, leg] = f"10.{LEGS.index(leg) + 1}.0.{self.last_host}/16"
        sh(f"ip -n {host} address flush dev {leg}; ip -n {host} address add {self.addresses[host, leg]} dev {leg}")

    def plug(self, host, leg, new=False):
        sh(f"ip link add name {host}-{leg} up master {leg} type veth peer name {leg} netns {host}")
        self.address(host, leg, new)
        sh(f"ip -n {host} link set dev {leg} up")

    def build(self):
        sh("mount -t tmpfs none /run; mount -t tmpfs none /dev/shm; ip link set lo up")
        for leg in LEGS:
            sh(f"ip link add name {leg} type bridge mcast_igmp_version 3 mcast_query_response_interval 10 "
               f"mcast_querier 1; ip link set dev {leg} up")
        for host in [*GRANDMASTERS, *DEVICES, "control", "copy", "forger", "dj", "other-dj"]:
            sh(f"ip netns add {host}; ip -n {host} link set lo up")
            sh(f"mkdir -p disks/{host}; mount -t tmpfs -o size=16m none disks/{host}")
            for leg in LEGS:
                self.plug(host, leg)
        for name in ("main", "side", "copy"):
            write_counter(pathlib.Path(f"{name}.wav"), MARKS[name], 1)
        pathlib.Path("show.toml").write_text(show_text())
        pathlib.Path("copy.toml").write_text(show_text("copy"))
        corvane("key", "new", "control.key", check=True)
        corvane("key", "box", "control.key", *GRANDMASTERS, *DEVICES, check=True)
        os.environ["JACK_NO_START_SERVER"] = "1"

    def spawn(self, host, *words, log=None):
        with open(log or f"{host}.log", "a") as output:
            inside = ["nsenter", f"--net=/run/netns/{host}"] * (host != "jackd")
            self.running[host] = subprocess.Popen([*inside, *map(str, words)], stdout=output, stderr=subprocess.STDOUT)

    def start(self, host, disk="kept"):
        name, folder = "desk" if host == "copy" else host, pathlib.Path(f"life-{len(self.record['lives'])}-{host}")
        folder.mkdir()
        for path in pathlib.Path("disks", host).iterdir() if disk == "empty" else ():
            path.unlink()
        role = "controller" if name == "control" else "grandmaster" if name in GRANDMASTERS else "device"
        words = ["--store" if name == "control" else "--disk", f"disks/{host}/disk", "--evidence", folder / "evidence"]
        words += ["--listen", folder] * (name in AMPS) + ["--jack"] * (name == JACKED)
        words += ["--error-ppm", self.rng.randint(-20, 20), *["--sockets"] * self.sockets] * (name in DEVICES)
        self.record["lives"].append({"host": host, "folder": str(folder), "on": now()})
        self.spawn(host, CORVANE, role, name, "--show", "copy.toml" if host == "copy" else "show.toml", "--red", "red",
                   "--blue", "blue", "--key", f"{name}.key", *words, log=folder / "log")

    def stop(self, host, how=signal.SIGKILL):
        process, life = self.running.pop(host), [each for each in self.record["lives"] if each["host"] == host]
        if life:
            life[-1] |= {"off": now(), "killed": how == signal.SIGKILL}
        if life and process.poll() is not None:
            self.record["deaths"].append([host, process.returncode, life[-1]["folder"]])
        process.send_signal(how)
        process.wait(30)

    def guest(self, host, *words):
        self.spawn(host, sys.executable, pathlib.Path(__file__).with_name("guest.py"), *words)

    def start_sound_server(self):
        self.spawn("jackd", *"jackd --no-realtime --sync --timeout 200 -d dummy --rate 48000 --period 2048".split())
        subprocess.run("jack_wait --wait --timeout 20".split(), capture_output=True, check=True)

    def break_leg(self, host, leg):
        """Returns what mends it."""
        harm, new = self.rng.choice(["pull", "down", "delete", "delete", "no address", "new address"]), self.rng.random() < 0.5
        self.note(harm, host, leg)
        if harm in ("pull", "down"):
            link = f"ip link set dev {host}-{leg}" if harm == "pull" else f"ip -n {host} link set dev {leg}"
            sh(f"{link} down")
            return lambda: sh(f"{link} up")
        if harm == "delete":
            sh(f"ip link delete {host}-{leg}")
            return lambda: self.plug(host, leg, new)
        if harm == "no address":
            sh(f"ip -n {host} address flush dev {leg}")
            return lambda: self.address(host, leg, new)
        self.address(host, leg, True)
        return lambda: None

    def break_legs(self, places, meanwhile=lambda: None):
        mends = [self.break_leg(*place) for place in places]
        meanwhile()
        self.sleep(0.05, 2.5)
        for mend in mends:
            mend()
        self.note("mended")

    def victims(self):
        return self.rng.sample(DEVICES, self.rng.randint(1, 2)) + self.rng.choice([[], [], ["control"], ["gm-1"], ["gm-2"]])

    def kill(self, victims=None):
        victims = victims or self.victims()
        self.harms(*victims)
        for host in victims:
            self.note("kill", host)
            self.stop(host)
        self.sleep(0, 2)

        def restart():
            for host in victims:
                self.start(host, "empty" if "control" not in victims and self.rng.random() < 0.3 else "kept")

        self.break_legs([(victims[0], self.rng.choice(LEGS))] * (self.rng.random() < 0.4), restart)

    def pause(self, victims=None):
        victims, lasts = victims or self.victims(), self.rng.choice([0.05, 0.3, 0.45, 1, 3])
        self.harms(*victims)
        self.note("pause", lasts, *victims)
        self.record["dead_servers"] += [[now(), now() + lasts]] * (JACKED in victims)
        for how in signal.SIGSTOP, signal.SIGCONT:
            for host in victims:
                self.running[host].send_signal(how)
            time.sleep(lasts * (how == signal.SIGSTOP))

    def one_leg(self, hosts=None):
        leg = self.rng.choice(LEGS)
        self.break_legs([(host, leg) for host in hosts or self.victims()])

    def legs_in_turn(self):
        """A leg that has been back for two seconds must carry the show alone."""
        host = self.rng.choice(DEVICES)
        for leg in self.rng.sample(LEGS, 2):
            self.break_legs([(host, leg)])
            time.sleep(2)

    def both_legs(self, victims=None):
        victims = victims or self.victims()
        self.harms(*victims)
        self.break_legs([(host, leg) for host in victims for leg in LEGS])

    def new_addresses(self):
        host = self.rng.choice(DEVICES)
        self.harms(host)
        self.note("new addresses", host)
        for leg in LEGS:
            self.address(host, leg, True)

    def bridge(self):
        leg = self.rng.choice(LEGS)
        self.note("bridge", leg)
        sh(f"ip link set dev {leg} down; sleep {self.rng.uniform(0.2, 2):.2f}; ip link set dev {leg} up")

    def copy(self):
        """A second box with the sender's name and key. The first always has a leg, so the second must never be heard."""
        alone = self.rng.random() < 0.6
        self.note("copy", "no controller" if alone else "controller")
        if alone:
            self.stop("control")
        self.start("copy", "empty")
        self.sleep(2, 4)
        self.one_leg(self.rng.choice([["desk"], ["desk"], ["desk", "amp-1"], AMPS]))
        self.sleep(1)
        self.stop("copy")
        if alone:
            self.start("control")

    def forger(self):
        """A guest with no key repeats the sender's headers with its own sound, and goes on when the sender is silent."""
        self.note("forger")
        self.guest("forger", "forge", MARKS["forger"], *self.groups)
        self.sleep(1, 2)
        self.rng.choice([self.kill, self.pause, self.both_legs, self.one_leg])(self.rng.choice([["desk"], ["desk", "amp-2"]]))
        self.sleep(1)
        self.stop("forger")

    def other_dj(self):
        self.note("other dj")
        self.guest("other-dj", "send", MARKS["other-dj"], 3)
        self.sleep(1, 2)
        self.one_leg(self.rng.choice([AMPS, ["amp-1"]]))
        self.sleep(1)
        self.stop("other-dj")

    def dj_restarts(self):
        """It may come back for a while in another format, which must not be played."""
        self.harms("dj")
        for width in self.rng.choice([[3], [2, 3], [6, 3]]):
            self.note("dj restarts", width)
            self.stop("dj")
            self.sleep(0, 1)
            self.guest("dj", "send", MARKS["dj" if width == 3 else "other-dj"], width)
            self.sleep(1.5)

    def sound_server(self):
        self.harms(JACKED)
        dies, began = self.rng.random() < 0.6, now()
        self.note("the sound server", "dies" if dies else "stalls")
        self.running["jackd"].send_signal(signal.SIGKILL if dies else signal.SIGSTOP)
        self.sleep(1, 5)
        self.record["dead_servers"].append([began, now()])
        if dies:
            self.stop("jackd")
            self.stop(JACKED, signal.SIGINT)
            self.start_sound_server()
            self.start(JACKED)
        else:
            self.running["jackd"].send_signal(signal.SIGCONT)

    def full_disk(self):
        """Patches go on meanwhile. One that was acknowledged must outlive a kill."""
        hosts = self.rng.choice([["control"], ["amp-1"], ["control", "amp-1"]])
        self.note("full disk", *hosts)
        for host in hosts:
            sh(f"cat /dev/zero > disks/{host}/filler 2>/dev/null || true")
        self.sleep(1, 3)
        if self.rng.random() < 0.5:
            self.harms(*hosts)
            for host in hosts:
                self.note("kill", host)
                self.stop(host)
                self.start(host)
            self.sleep(1, 3)
        sh("rm disks/*/filler")

    def patch(self):
        """One request at a time gives the last output of every amplifier the other stream."""
        enter("control")
        while "end" not in self.record:
            name, stream = f"p{len(self.record['patches'])}", [*SENDERS][len(self.record["patches"]) % 2]
            edits = [{"action": "add", "stream": stream, "receiver": amp, "output": PATCHED} for amp in AMPS]
            self.record["patches"].append(patch := {"stream": stream, "asked": now()})
            while (word := exchange(API, "POST", "/routes?wait_ms=300", {"id": name, "edits": edits})[1].get("outcome")) not in FINAL:
                time.sleep(0.1)
            patch |= {"outcome": word, "got": now()}
            time.sleep(0.7)

    def command(self, *words):
        done = subprocess.run(["nsenter", "--net=/run/netns/control", CORVANE, *words, "--json", "--controller", API],
                              capture_output=True)
        return json.loads(done.stdout)

    def remove_an_amplifier(self):
        pathlib.Path("smaller.toml").write_text(show_text(amps=[each for each in AMPS if each != REMOVED]))
        self.record["removal"] = self.command("show", "apply", "smaller.toml", "--remove-routes") | {"got": now()}
        time.sleep(1.5)

    def watch(self):
        enter("control")
        while not self.over:
            sent, (code, reply) = now(), exchange(API, "GET", "/health")
            self.record["health"] += [{"sent": sent, "got": now(), "reply": reply}] * (code == 200)
            time.sleep(0.25)

    def witness(self):
        """Notes when this machine kept an idle thread waiting."""
        while not self.over:
            before = now()
            time.sleep(0.01)
            self.record["stalls"] += [[before, now()]] * (now() - before > 0.1)

    def drive(self):
        self.build()
        self.start_sound_server()
        for host in [*GRANDMASTERS, "control", *DEVICES]:
            self.start(host)
        self.guest("dj", "send", MARKS["dj"], 3)
        for watcher in self.watch, self.witness, self.patch:
            threading.Thread(target=watcher, daemon=True).start()
        time.sleep(8)
        self.groups = next(each["groups"] for each in self.command("stream", "list")["streams"] if each["name"] == "main")
        self.record["begin"] = now()
        while now() < self.record["begin"] + LENGTH:
            self.episode = {"kind": self.rng.choice(EPISODES), "begin": now(), "events": [], "harmed": []}
            getattr(self, self.episode["kind"])()
            self.record["episodes"].append(self.episode | {"end": now()})
            time.sleep(4 if self.episode["harmed"] else 2)
        time.sleep(2)
        self.record["end"] = now()
        time.sleep(1)
        self.remove_an_amplifier()
        self.over = True
        for host in [*AMPS, *SENDERS.values(), "control", *GRANDMASTERS]:
            self.stop(host, signal.SIGINT)
        pathlib.Path("venue.json").write_text(json.dumps(self.record))


class VenueNight:
    def __init__(self, kind, mix, seed, folder):
        self.seed, self.folder = seed, folder

    def drive(self):
        self.folder.mkdir(parents=True)
        inside = [sys.executable, "-m", __name__, str(self.seed), self.folder]
        subprocess.run(["unshare", "-Urnmpf", "--mount-proc", "--kill-child", *inside], check=True,
                       cwd=pathlib.Path(__file__).parents[1])


if __name__ == "__main__":
    os.chdir(sys.argv[2])
    Venue(int(sys.argv[1])).drive()
