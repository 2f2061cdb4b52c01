"""A night on what `corvane deploy` writes for four machines with trunks. From tests/audit: python3 -m promises.trunks [SEED...]

The machines are namespaces. Six clients patch over TLS, while machines and switches are killed, frozen and cut off.
"""
import collections
import contextlib
import itertools
import json
import os
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time

import numpy as np
from outside.edited_shows import block
from outside.plant import CORVANE, LOOP, corvane

from .crew import exchange
from .racks import AMPS, CONTROLLERS, LATENCY, MARKS, Racks, show_text, soon
from .sound import signed
from .venue import LEGS, now, sh

MACHINES = {"red-hub": ["gm-1", "amp-1"], "blue-hub": ["gm-2", "laptop"], "house": ["control", "amp-2"], "stage": ["desk", "amp-3"]}
HOSTS = {machine: f"10.9.0.{number}" for number, machine in enumerate(MACHINES, 1)}
LENGTH, RECOVERY, MOST_APART_US = 90, 6, 100

# `legs` carry nothing between machines from `begin` to `end`, and `machines` may be silent.
Outage = collections.namedtuple("Outage", "what begin end legs machines")


class Servers(Racks):
    machines, listened, recovery = MACHINES, AMPS, RECOVERY

    def __init__(self, seed):
        super().__init__(seed)
        self.outages, self.statuses = [], []
        self.home = {node: machine for machine, nodes in self.machines.items() for node in nodes}
        self.services = {machine: [f"{machine}.{leg}" for leg in LEGS] + [f"{machine}.etcd"] * (machine != "stage") + nodes
                         for machine, nodes in self.machines.items()}

    def show(self):
        return show_text()

    def open(self):
        sh("ip link add name lan up type bridge; ip address add 10.9.0.250/24 dev lan")
        for machine, host in HOSTS.items():
            sh(f"ip netns add {machine}; ip link add name to-{machine} up master lan type veth peer name eth0 netns {machine};"
               f"ip -n {machine} address add {host}/24 dev eth0; ip -n {machine} link set eth0 up; ip -n {machine} link set lo up")
        pathlib.Path("show.toml").write_text(self.show() + block("controller", name="laptop"))
        pathlib.Path("machines.toml").write_text("".join(
            block("machine", name=machine, host=HOSTS[machine], cores=2) + f"holds = {json.dumps(nodes)}\n" for machine, nodes in self.machines.items()))
        corvane("deploy", "show.toml", "--machines", "machines.toml", "--out", "out", check=True)
        os.environ["SSL_CERT_FILE"], self.token = os.path.abspath("out/authority.crt"), pathlib.Path("out/tokens").read_text().split()[2]
        for machine in MACHINES:
            for file in pathlib.Path("out", machine).rglob("nodes/*.toml"):  # The machines share one /run.
                file.write_text(file.read_text().replace("/run/corvane-", f"/run/{machine}-"))
            self.start(*self.services[machine])
        assert all(self.plays(amp, 1, "main", 60) for amp in AMPS) and soon(lambda: self.http("GET", "/routes")[0] == 200, 60), "no plant"

    def start(self, *services):
        for service in services:
            machine, _, part = service.partition(".") if "." in service else (self.home[service], "", "")
            life, disk = pathlib.Path(f"life-{service}-{len(self.lives[service])}").resolve(), pathlib.Path("disks", service).resolve()
            for folder in life, disk:
                folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            role = "controller" if service in CONTROLLERS else "grandmaster" if service.startswith("gm") else "device"
            words = [CORVANE, role, "--config", f"nodes/{service}.toml", *["--listen", life] * (service in self.listened)]
            words += ["--error-ppm", str(self.rng.randint(-20, 20))] * (role != "controller")
            if part in LEGS:
                words = [CORVANE, "switch", "--machine", f"switches/{part}.toml", "--show", "show.toml", "--sockets", f"/run/{machine}-{part}"]
            words = ["./etcd"] if part == "etcd" else words
            self.lives[service].append(life)
            with open(life / "log", "w") as log:
                self.running[service] = subprocess.Popen(
                    ["nsenter", f"--net=/run/netns/{machine}", *words], cwd=f"out/{machine}/etc/corvane", stdout=log, stderr=log,
                    env=os.environ | {"STATE_DIRECTORY": str(disk)}, start_new_session=True)

    def signal(self, number, services):
        for service in services:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.running[service].pid, number)

    def http(self, method, path, body=None, at=CONTROLLERS):
        found = 0, {}
        for name in random.sample(at, len(at)):
            code, reply = exchange(f"https://{HOSTS[self.home[name]]}:8480", method, path, body, {"Authorization": f"Bearer {self.token}"})
            if code not in (0, 307, 503):
                return code, reply
            found = (code, reply) if "ticket" in reply or not found[0] else found
        return found

    def watch(self):
        while not self.over:
            self.statuses.append((now(), self.http("GET", "/status")[1]))
            time.sleep(0.3)

    def harm(self, how, services, legs=(), machines=(), longest=6):
        if how == "cut":
            sh(f"ip link set dev to-{machines[0]} nomaster")
        elif how == "kill":
            self.expect_alive(services)
        if how != "cut":
            self.signal(signal.SIGKILL if how == "kill" else signal.SIGSTOP, services)
        begin = now()
        self.sleep(0.02, longest)
        self.outages.append(Outage(f"{how} {' '.join(services)}", begin, now(), legs, machines))
        if how == "cut":
            sh(f"ip link set dev to-{machines[0]} master lan")
        elif how == "kill":
            for service in services:
                self.running[service].wait()
            self.revive(services)
        else:
            self.signal(signal.SIGCONT, services)

    def revive(self, services):
        self.start(*services)

    def expect_alive(self, services):
        for service in (each for each in services if self.running[each].poll() is not None):
            self.expect("D65", False, f"{service} ended by itself, with {self.running[service].returncode}")

    def episode_of_faults(self):
        rng = self.rng
        kind, how, leg = rng.choice(["machine", "machine", "switches", "crash loop", "controller"]), rng.choice(["kill", "freeze"]), rng.choice(LEGS)
        if kind == "machine":
            machine = rng.choice(sorted(MACHINES))
            self.harm(rng.choice([how, how, "cut"]), self.services[machine], [leg for leg in LEGS if machine == f"{leg}-hub"], [machine])
        elif kind == "controller":
            self.harm(how, [rng.choice(CONTROLLERS)])
        for _ in range({"switches": 1, "crash loop": 5}.get(kind, 0)):
            machines = rng.sample(sorted(MACHINES), rng.randint(1, 4))
            self.harm(how, [f"{machine}.{leg}" for machine in machines], [leg] * (f"{leg}-hub" in machines), longest=6 if kind == "switches" else 0.4)
            self.sleep(0.05, 0.6)

    def play(self):
        self.clients.append(self.pool.submit(self.watch))
        time.sleep(10)
        self.began = now()
        while now() < self.began + LENGTH:
            self.episode_of_faults()
            self.sleep(RECOVERY, RECOVERY + 2)
        self.ended = now()
        self.expect_alive(self.running)

    def may_be_silent(self, amp, times):
        own = [each for each in self.outages if {self.home[amp], self.home["desk"]} & set(each.machines)]
        return np.any([times < 0] + [(times > each.begin - LATENCY) & (times < each.end + self.recovery) for each in own], axis=0)

    def judge_steady_outputs(self):
        """Output 1 is never patched, so it plays on through all but the loss of its own machine or its sender's."""
        grid, places = np.arange(self.began, self.ended, 0.001), {}
        for amp in self.listened:
            places[amp], gaps, jumps = np.full(len(grid), np.nan), [], []
            for rows, sound in (each for folder in self.lives[amp] for each in self.recordings(folder)):
                heard = sound[:rows[-1, 0], 0]
                times = np.interp(np.arange(len(heard)), rows[:, 0], rows[:, 1] / 1e9)
                judged, sounding = (times > self.began) & (times < self.ended), np.flatnonzero(heard)
                gaps += [*times[(heard == 0) & judged & ~self.may_be_silent(amp, times)]]
                jumps += [*times[sounding[1:]][(signed(np.diff(heard[sounding]) - np.diff(sounding)) != 0) & (np.diff(sounding) == 1)]]
                exact = np.interp(grid, rows[:, 1] / 1e9, rows[:, 0], left=np.nan, right=np.nan)
                known = np.flatnonzero(exact < len(heard))
                fired = heard[exact[known].astype(int)]
                places[amp][known] = np.where(fired // LOOP == MARKS["main"], fired % LOOP + exact[known] % 1, np.nan)
            unheard = np.isnan(places[amp]) & ~self.may_be_silent(amp, grid)
            self.expect("N47, B3", not gaps and not unheard.any(), f"{amp} lacks {len(gaps)} samples and {unheard.sum()} ms, from {grid[unheard][:1]}")
            self.expect("B1, B10", not jumps, f"{amp} skips or repeats at {jumps[:5]}")
        for one, other in itertools.combinations(AMPS, 2):
            apart = np.nan_to_num(np.abs(signed(places[one] - places[other]))) * 1000 / 48
            calm = ~self.may_be_silent(one, grid) & ~self.may_be_silent(other, grid)
            self.expect("in step", apart[calm].max() < MOST_APART_US, f"{one} and {other} are up to {apart[calm].max():.0f} µs apart at "
                        f"{grid[calm][apart[calm].argmax()]:.2f}, and {apart.max():.0f} µs amid their own faults")

    def judge_claims(self):
        false = [each["body"]["id"] for each in self.requests for outage in self.outages
                 if outage.legs and self.home[each["place"][0]] != self.home["desk"] and outage.begin < each["asked"] and each["answered"] < outage.end
                 and each["words"][0][0] == "acknowledged"]
        self.expect("B14", not false, f"acknowledged with a hub down: {false}")
        locks = [(round(at, 2), each["name"], each["clock"]) for at, status in self.statuses for each in status.get("devices", ())
                 if (each.get("clock") or {}).get("state") == "locked" and self.home[each["name"]] != self.home.get(each["clock"].get("grandmaster"))]
        self.expect("NL21", not locks, f"{len(self.statuses)} readings had {len(locks)} locks behind a trunk: {locks[:2]}")


def inside(seed, folder):
    os.chdir(folder)
    servers = Servers(seed)
    servers.open()
    servers.load()
    try:
        servers.play()
    finally:
        servers.unload()
        print(*(f"  {each.begin:.2f} to {each.end:.2f}: {each.what}" for each in servers.outages), sep="\n")
    servers.judge()
    servers.judge_steady_outputs()
    servers.judge_claims()
    return bool(servers.broken)


def main(*seeds):
    failed = False
    for seed in seeds or ["1"]:
        print("trunks", seed, folder := tempfile.mkdtemp(prefix=f"trunks-{seed}-"), flush=True)
        if subprocess.run(["unshare", "-Urnmpf", "--mount-proc", "--kill-child", sys.executable, "-m", __spec__.name, seed, folder]).returncode:
            failed = True
        else:
            shutil.rmtree(folder)
    return failed


if __name__ == "__main__":
    sys.exit(inside(int(sys.argv[1]), sys.argv[2]) if os.getpid() == 1 else main(*sys.argv[1:]))
