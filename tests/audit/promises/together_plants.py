"""The two plants of together.py, and their faults. A killed node comes back on its own disk, an older one or none."""
import itertools
import pathlib
import re
import shutil
import signal
import subprocess
import sys

from outside.edited_shows import block
from outside.plant import CORVANE, corvane

from .crew import exchange
from .racks import AMPS, BOXES, show_text, soon
from .trunks import HOSTS, MACHINES, Outage, Servers
from .venue import API, LEGS, SDP, now, sh

MUTED, FED, RESTORED, FEED_HERTZ, FEED_DEVICE = 4, 5, 6, 997, "amp-3"
RACKS = [f"rack-{n}" for n in range(1, 13)]


class Plant(Servers):
    """The monitor's latency is edited, and its sound is not judged."""
    listened, recovery, has_feed = AMPS + RACKS, 10, False

    def show(self):
        routes = [("main", name, 1) for name in [*RACKS, "monitor"]]
        routes += [(stream, amp, output) for amp in AMPS for stream, output in (("main", MUTED), ("side", RESTORED))]
        return show_text(routes=routes) + "".join(block("device", name=name, kind="amplifier", outputs=1) for name in [*RACKS, "monitor"])

    def change_disks(self, services, kind):
        """A disk that is kept is also copied, to be the older one later."""
        for disk, older in ((pathlib.Path("disks", service), pathlib.Path("older", service)) for service in services):
            if kind == "empty":
                shutil.rmtree(disk)
            else:
                source, target = (older, disk) if kind == "older" and older.exists() else (disk, older)
                shutil.rmtree(target, ignore_errors=True)
                shutil.copytree(source, target)
        self.outages[-1] = self.outages[-1]._replace(what=f"{self.outages[-1].what}; {kind} disks")

    def draw_disk(self):
        return self.rng.choice(["kept", "older", "older", "empty", "empty"])


class OnTrunks(Plant):
    machines = {machine: nodes + RACKS[n::4] + ["monitor"] * (n == 3) for n, (machine, nodes) in enumerate(MACHINES.items())}
    members = [f"{machine}.etcd" for machine in list(MACHINES)[:3]]

    def open(self):
        super().open()
        for machine in self.machines:
            shutil.copy("other.wav", f"out/{machine}/etc/corvane")
        self.client_options = ["--controller", ",".join(f"https://{HOSTS[machine]}:8480" for machine in ("blue-hub", "house")),
                               "--token", self.token, "--ca", "out/authority.crt"]

    def give_file(self, text):
        for machine in "blue-hub", "house":
            pathlib.Path(f"out/{machine}/etc/corvane/export.toml").write_text(text)
            for name in set(self.machines[machine]) & {"control", "laptop"}:
                config = pathlib.Path(f"out/{machine}/etc/corvane/nodes/{name}.toml")
                config.write_text(config.read_text().replace('"show.toml"', '"export.toml"'))

    def revive(self, services):
        """One member of etcd alone is never put back, which its makers forbid."""
        members, kind = [each for each in services if each in self.members], self.draw_disk()
        if changed := members if len(members) == 3 else [each for each in services if "." not in each] + members * (kind == "empty"):
            self.change_disks(changed, kind)
        self.start(*services)

    def episode_of_faults(self):
        if self.rng.random() < 0.25:
            self.harm("kill", self.members + self.rng.sample(["control", "laptop"], self.rng.randint(0, 2)), longest=2)
        else:
            super().episode_of_faults()
        soon(lambda: all(pathlib.Path("disks", each, "votes-over-tls").exists() for each in self.members), 40)


class OnSwitches(Plant):
    """Each of six switches is a process. A wall socket brings a feed, and now and then a second sender on its group."""
    sides = {"left": ["gm-1", "desk", "amp-1", *RACKS[:6]], "right": ["gm-2", "amp-2", "amp-3", "monitor", *RACKS[6:]], "core": ["control"]}
    machines, has_feed = {node: [node] for nodes in sides.values() for node in nodes}, True
    client_options, file = ["--controller", API], "show.toml"

    def show(self):
        text = super().show() + block("switch", name="core") + block("wall", name="guest", switch="left") + block("wall", name="other", switch="core")
        for side, nodes in self.sides.items():
            text = re.sub(rf'(?m)^name = "({"|".join(nodes)})"\n', rf'\g<0>switch = "{side}"\n', text)
            text += block("switch", name=side, uplink="core") * (side != "core")
        return text

    def open(self):
        pathlib.Path("show.toml").write_text(self.show())
        switches = [f"{side}-{leg}" for side in self.sides for leg in LEGS]
        corvane("key", "new", "control.key", check=True)
        corvane("key", "box", "control.key", *switches, *(set(self.home) - {"control"}), check=True)
        for (number, host), (net, leg) in itertools.product(enumerate(["guest", "other"], 1), enumerate(LEGS, 1)):
            sh(f"ip netns add {host}; " * (net == 1) + f"ip link add name {host}-{leg} up type veth peer name {leg} netns {host};"
               f"ip -n {host} address add 10.{net}.200.{number}/16 dev {leg}; ip -n {host} link set dev {leg} up")
        self.start(*switches, *self.home)
        self.send_sine("guest", FEED_HERTZ)
        pathlib.Path("feed.sdp").write_text(SDP.replace("10.1.0.99", "10.1.200.1"))
        assert all(self.plays(amp, 1, "main", 60) for amp in AMPS), "no plant"

    def send_sine(self, host, hertz):
        self.spawn(host, sys.executable, pathlib.Path(__file__).with_name("guest.py"), "sine", hertz, self.rng.randint(-80, 80))

    def give_file(self, text):
        pathlib.Path("given.toml").write_text(text)
        self.file = "given.toml"

    def start(self, *services):
        for name in services:
            life, disk = pathlib.Path(f"life-{name}-{len(self.lives[name])}"), pathlib.Path("disks", name)
            for folder in life, disk:
                folder.mkdir(parents=True, exist_ok=True)
            ports = [word for leg in LEGS for word in (f"--{leg}", f"/run/jacks/{name}.{leg}")]
            if name not in self.home:
                words = ["switch", name, "--show", "show.toml", "--sockets", "/run/jacks", "--disks", disk]
            elif name == "control":
                words = ["controller", name, *ports, "--show", self.file, "--store", disk / "store"]
            else:
                words = ["grandmaster" if name.startswith("gm") else "device", name, *ports, "--disk", disk / "disk"]
                words += ["--error-ppm", self.rng.randint(-20, 20), *["--listen", life] * (name in self.listened)]
                words += ["--show", self.file] * (self.seed % 2)
            self.lives[name].append(life)
            with open(life / "log", "w") as log:
                self.running[name] = subprocess.Popen([CORVANE, *map(str, words), "--key", f"{name}.key"], stdout=log, stderr=log, start_new_session=True)

    def http(self, method, path, body=None, at=()):
        return exchange(API, method, path, body)

    def revive(self, services):
        self.change_disks(services, self.draw_disk())
        self.start(*services)

    def episode_of_faults(self):
        rng = self.rng
        kind, how = rng.choice(["boxes", "boxes", "switches", "both legs", "store", "store", "feed"]), rng.choice(["kill", "kill", "freeze"])
        if kind == "boxes":
            boxes = rng.sample(BOXES[1:] if rng.random() < 0.5 else [BOXES[0], *BOXES[2:]], rng.randint(1, 2)) + rng.sample(RACKS, 3)
            self.harm(how, boxes, machines=boxes)
        elif kind == "switches":
            leg = rng.choice(LEGS)
            self.harm(how, [f"{side}-{leg}" for side in rng.sample(sorted(self.sides), rng.randint(1, 3))])
        elif kind == "both legs":
            self.harm(how, [f"right-{leg}" for leg in LEGS], machines=self.sides["right"], longest=4)
        elif kind == "store":
            self.harm(how, ["control"], longest=3)
        else:
            self.harm_feed()

    def harm_feed(self):
        """A second sender comes, and meanwhile the first or its device restarts."""
        self.send_sine("other", 441)
        self.sleep(1, 2)
        if self.rng.random() < 0.5:
            self.harm("kill", [FEED_DEVICE], machines=[FEED_DEVICE], longest=2)
        else:
            begin = now()
            self.stop("guest")
            self.sleep(0.1, 3)
            self.send_sine("guest", FEED_HERTZ)
            self.outages.append(Outage("kill the feed's sender", begin, now(), (), ["guest"]))
        self.outages[-1] = self.outages[-1]._replace(what=f"{self.outages[-1].what}, beside a second sender")
        self.sleep(4)
        self.stop("other", how=signal.SIGKILL)
