"""One run's evidence, read as docs/reference/evidence.md describes it. Times are true nanoseconds."""
import collections
import dataclasses
import gzip
import itertools
import pathlib

import numpy as np

from .machines import MOST_LOST, MS, S, Machines, Share

NEVER = 10**15
TIMING, CONTROL, AUDIO, VIDEO = 1, 2, 4, 8
FIRST_IDENTITY = 0x020000FFFE000001


def read_records(path):
    packed = path.with_suffix(".txt.gz")
    lines = (gzip.decompress(packed.read_bytes()).decode() if packed.exists() else path.read_text()).splitlines()
    return [[int(f) if f.lstrip("-").isdigit() else f for f in line.split()] for line in lines]


@dataclasses.dataclass
class LinkFault:
    begin: int
    end: int
    direction: str
    traffic: int
    kind: str
    settings: list

    def unplugs(self):
        return self.kind in ("cut", "flap") and self.settings[-1] == 1

    def touches(self, traffic):
        return self.unplugs() or bool(self.traffic & traffic and self.kind not in ("duplicate", "replay", "flood"))

    def severs(self, traffic, direction="-"):
        one_way = self.touches(traffic) and self.direction in ("-", direction)
        return self.kind in ("cut", "partition") and (self.unplugs() or one_way)


class Life:
    """One node from power-on to power-off. If its machine died, its records end sooner, at `seen`."""

    def __init__(self, on, disk, share):
        self.on, self.off, self.seen, self.disk, self.share = on, NEVER, NEVER, disk, share
        self.said, self.api_records = collections.defaultdict(list), []

    def settle(self, start):
        readings = self.said["clock"] or [[self.on, start + self.on]]
        # A step is two readings at one time, so part them by a hair.
        self.times = np.array([r[0] for r in readings], float) + np.arange(len(readings)) * 1e-4
        self.offsets = np.array([r[1] - start - r[0] for r in readings], float)
        self.timed = next((r[0] for r in self.said["status"] if r[2] != "no-show-time"), self.off)
        first = np.searchsorted(self.times, self.timed + 1) - 1
        self.times, self.offsets = self.times[max(first, 0):], self.offsets[max(first, 0):]
        self.first_sample = start * 48 // MS
        # Converters run on the clock, but for while the sample clock has readings of its own.
        counts = dict(zip(self.times.round().tolist(), self.offsets.tolist())) if self.said["clock"] else {}
        counts |= {r[0]: r[1] - start - r[0] for r in self.said["sample-clock"]}
        self.counts = np.array(sorted(counts.items()), float).T if self.said["sample-clock"] else (self.times, self.offsets)

    def offset(self, t):
        return np.interp(t, self.times, self.offsets)

    def count_offset(self, t):
        return np.interp(t, *self.counts)

    def when(self, stamp):
        """The true time at which its sample clock read a stamp."""
        reading = (stamp - self.first_sample) * (MS / 48)
        return reading - self.count_offset(reading - self.count_offset(reading - self.counts[1][0]))

    def stamp(self, t):
        return self.first_sample + np.int64((t + self.count_offset(t)) * 48 / MS)


class Run:
    def __init__(self, folder):
        self.folder = pathlib.Path(folder)
        self.shares = [Share(each) for each in sorted(self.folder.glob("machines/*/life-*")) or [self.folder]]
        manifest = min((share.manifest for share in self.shares if share.measured),
                       key=lambda each: each["measured"]["duration"])
        self.show, self.measured = manifest["show"], manifest["measured"]
        self.nodes, self.links, self.streams = (self.show[key] for key in ("nodes", "links", "streams"))
        self.latency, self.duration = self.show["latency"], self.measured["duration"]
        self.order_lag = 0 if manifest["world"] == "sim" else 50 * MS
        self.place = {node["name"]: n for n, node in enumerate(self.nodes)}
        self.violations, self.figures = collections.defaultdict(list), collections.Counter()
        self.lives, self.freezes, self.link_faults = (collections.defaultdict(list) for _ in range(3))
        self.told = {}
        self.read_shares()

    def read_shares(self):
        if self.shares[0].own:
            self.add_outside_faults(Machines(self, self.folder / "faults.toml"))
        halves = collections.defaultdict(list)
        for share in self.shares:
            self.read_conductor(share, halves)
            for n in filter(share.holds, range(len(self.nodes))):
                self.read_node(share, n)
            for failure in share.measured["failures"] if share.measured else ["a death"] * (not share.died):
                self.breaks("evidence", f"{share.name or 'the world'} reports: {failure}")
        self.join_halves(halves)
        for n in (n for n in range(len(self.nodes)) if not self.lives[n]):
            self.breaks("evidence", f"nothing is recorded of {self.name(n)}")

    def breaks(self, promise, what):
        self.violations[promise].append(what)

    def worst(self, figure, value):
        self.figures[figure] = max(self.figures[figure], int(value))

    def name(self, n):
        return self.nodes[n]["name"]

    def role(self, role):
        return [n for n, node in enumerate(self.nodes) if node["role"] == role]

    def sealed(self, share, name):
        """A file's records. A dead machine's count up to their last seal."""
        records = read_records(share.folder / "evidence" / name)
        while share.died and records and records[-1][1:] != ["sealed", len(records) - 1]:
            records.pop()
        if not share.died and (not records or records[-1][1:] != ["sealed", len(records) - 1]):
            self.breaks("evidence", f"{name} is not sealed")
        return records

    def read_conductor(self, share, halves):
        lasting, first = {}, set(range(len(self.nodes)))
        for t, word, *f in self.sealed(share, "conductor.txt"):
            if word == "link-fault":
                lasting[f[0]] = LinkFault(t, share.died or NEVER, f[2], f[3], f[4], f[5:])
                self.link_faults[f[1]].append(lasting[f[0]])
                halves[f[0], f[1], f[2]].append(lasting[f[0]])
            elif word == "fault-ended" and f[0] in lasting:
                lasting[f[0]].end = min(lasting[f[0]].end, t)
            elif word == "told":
                self.told[f[0]] = (f[1], t - f[2], t)
            elif word == "node-fault" and f[2] == "power-on":
                self.lives[f[1]].append(Life(t, share.disk if f[1] in first and f[3] == "kept" else f[3], share))
                first.discard(f[1])
            elif word == "node-fault" and f[2] == "power-off" and self.lives[f[1]]:
                self.lives[f[1]][-1].off = min(self.lives[f[1]][-1].off, t)
            elif word == "node-fault" and f[2] == "freeze":
                lasting[f[0]] = LinkFault(t, share.died or NEVER, "-", 0, "freeze", [])
                self.freezes[f[1]].append(lasting[f[0]])

    def join_halves(self, halves):
        """On a link between two machines, each records only the direction in which it sends."""
        for (name, k, direction), ups in list(halves.items()):
            for up, down in itertools.product(ups, halves[name, k, "down"]) if direction == "up" else ():
                begin, end = max(up.begin, down.begin), min(up.end, down.end)
                self.link_faults[k] += [dataclasses.replace(up, begin=begin, end=end, direction="-")] * (begin < end)

    def add_outside_faults(self, machines):
        for n, begin, end in machines.pauses:
            self.freezes[n].append(LinkFault(begin, end, "-", 0, "freeze", []))
        for k, direction, begin, end in machines.cuts:
            self.link_faults[k].append(LinkFault(begin, end, direction, 255, "partition", []))

    def read_node(self, share, n):
        life, own = None, [each for each in self.lives[n] if each.share is share]
        records = self.sealed(share, f"nodes/{self.name(n)}.txt")
        for t, word, *f in records:
            if word == "boot":
                life = [each for each in own if each.on <= t][-1]
            if life:
                life.said[word].append([t, *f])
                if word in ("request", "edit", "include", "reply", "settled"):
                    life.api_records.append([t, word, *f])
        for life in own:
            if life.off == NEVER and not life.said["end"] and not share.died:
                self.breaks("evidence", f"{self.name(n)} stops without a kill")
            life.off = life.seen = min(life.off, share.died or self.duration)
            if share.died:
                life.seen = max(life.on, min(life.off, records[-1][0] if records else 0))
                self.judge_loss(n, life)
            life.settle(self.show["start"])

    def judge_loss(self, n, life):
        lost = life.off - max([life.seen] + [min(f.end, life.off) for f in self.freezes[n] if f.begin < life.off])
        self.worst("evidence_lost_ms", lost // MS)
        if lost > MOST_LOST:
            self.breaks("evidence", f"{self.name(n)}'s machine took {lost / S:.1f} s of its records with it")

    def outages(self, n):
        """When a node was off or frozen."""
        edges = [-NEVER] + [t for life in self.lives[n] for t in (life.on, life.off)] + [NEVER]
        return list(zip(edges[::2], edges[1::2])) + [(f.begin, f.end) for f in self.freezes[n]]

    def climb(self, host, leg):
        """The links from a host to the root of one network."""
        links = [self.nodes[host]["ports"][leg]]
        while True:
            switch = self.links[links[-1]]["upper"]["node"]
            above = [k for k in self.nodes[switch]["ports"] if self.links[k]["lower"]["node"] == switch]
            if not above:
                return links
            links += above

    def path(self, sender, receiver, leg):
        """The hops, as (link, direction), and the switches between two hosts."""
        up, down = self.climb(sender, leg), self.climb(receiver, leg)
        if sender == receiver:  # A device hears its own stream back from its switch.
            return [(up[0], "up"), (up[0], "down")], {self.links[up[0]]["upper"]["node"]}
        hops = [(k, "up") for k in up if k not in down] + [(k, "down") for k in down if k not in up]
        return hops, {self.links[k]["upper"]["node"] for k, _ in hops}
