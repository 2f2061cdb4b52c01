"""What happened on a night, in true seconds: the clients' record, the faults, and the clocks' true offsets."""
import collections
import json
import math

import numpy as np
from outside.clocks import UNLOCKED, Clocks, lasted, ticks
from outside.crew import FINAL
from outside.edited_shows import block
from outside.run import AUDIO, CONTROL, MS, NEVER, S, TIMING, LinkFault, Run, read_records

from .shows import CHANNELS, ZONES

Finding = collections.namedtuple("Finding", "promise limit what")


def recently(truth, seconds, ahead=0.0):
    """True where `truth` was true in the last so many seconds, or will be within `ahead`."""
    past = (lasted(~truth) <= seconds * 1000) & np.maximum.accumulate(truth)
    return past | recently(truth[::-1], ahead)[::-1] if ahead else past


def span(begin, end):
    return slice(max(0, int(begin * 1000)), int(min(end, 1e6) * 1000) + 1)


class Truth:
    def __init__(self, folder):
        self.folder, self.record = folder, json.loads((folder / "clients.json").read_text())
        self.run, self.findings, self.figures = Run(folder), [], collections.Counter()
        self.add_bad_stamps()
        self.clocks, self.native = Clocks(self.run), self.record["store"] == "native"
        self.length = self.clocks.offset.shape[1]
        self.before, self.after, self.rig = np.array(self.record["ticks"]).T
        self.requests, self.episodes = self.record["requests"], self.record["episodes"]
        self.date_the_record()
        self.streams = {first + channel: stream for stream, first in self.record["marks"].items()
                        for channel in range(CHANNELS)}
        self.count, self.show = {}, {}
        for device in ZONES:
            self.read_sample_clock(device)
        self.applies = [each for each in self.requests if each["kind"] == "apply" and each["outcome"] != "refused"]

    def breaks(self, promise, what, limit=None):
        """With a limit, the documents admit this breach. It is one all the same."""
        self.findings.append(Finding(promise, limit, what))

    def counts(self, promise, t):
        """`corvane check` can follow only the clocks once a spare has taken a place from another device's cables."""
        return promise == "time" or not any(each.get("last") and each["begin"] < t for each in self.episodes)

    def etcd_faults(self):
        """The rig does not see etcd go, so `corvane check` must be told of it."""
        events = []
        for began, ended, _ in (each for each in self.record["etcd"] if each[2] == "all"):
            begin, end = max(0, self.earliest(began)), self.latest(ended)
            disk = next(each["store"] for each in reversed(self.episodes) if each["begin"] <= begin)
            events.append(block("event", at=f"{begin:.3f}s", do="power-off", store="etcd", disk=disk,
                                **{"for": f"{end - begin:.3f}s"}))
        return "".join(events)

    def add_bad_stamps(self):
        """The black-box audit makes no bad stamps. They count here as jitter on all of that node's links."""
        lasting = {}
        for t, word, *f in read_records(self.folder / "evidence/conductor.txt"):
            if word == "node-fault" and f[2] == "bad-stamps":
                lasting[f[0], f[1]] = LinkFault(t, NEVER, "-", TIMING, "jitter", f[3:])
                for link in self.run.nodes[f[1]]["ports"]:
                    self.run.link_faults[link].append(lasting[f[0], f[1]])
            for (name, _), fault in lasting.items() if word == "fault-ended" else ():
                fault.end = min(fault.end, t) if name == f[0] else fault.end

    def earliest(self, wall):
        return float(self.rig[max(0, np.searchsorted(self.after, wall) - 1)]) - 0.01

    def latest(self, wall):
        place = np.searchsorted(self.before, wall)
        return float(self.rig[place]) + 0.01 if place < len(self.rig) else self.length / 1000

    def date_the_record(self):
        exchanges = [reply for each in self.requests for reply in each["replies"]]
        for each in exchanges + self.record["reads"] + self.record["probes"] + list(self.record["last"].values()):
            each["sent"], each["got"] = self.earliest(each["sent"]), self.latest(each["got"])
        for each in self.requests:
            each["replies"].sort(key=lambda reply: reply["got"])
            last = next((reply for reply in each["replies"] if reply["word"] in FINAL), {})
            each |= {"asked": self.earliest(each["asked"]), "answered": last.get("got", math.inf),
                     "outcome": last.get("word"), "last": last.get("reply", {})}
        for each in self.episodes:
            each |= {"begin": self.earliest(each["begin"]), "end": self.latest(each["end"]),
                     "settled": self.latest(each["settled"])}
        self.end = self.record["last"]["/routes"]["got"]

    def read_sample_clock(self, device):
        """Each millisecond's sample count and show time, in samples from the show's start."""
        count, show = np.full(self.length, np.nan), np.full(self.length, np.nan)
        for life in self.lives(device):
            alive = ticks(life.timed, life.off)
            grid = np.arange(self.length)[alive] * float(MS)
            count[alive] = show[alive] = (grid + life.count_offset(grid)) * 48 / MS
            for t, old, new in life.said["renumbered"]:
                show[ticks(t, life.off)] += new - old
        self.count[device], self.show[device] = count, show

    def lives(self, node):
        return self.run.lives[self.run.place[node]]

    def running(self, node):
        return self.clocks.running[self.run.place[node]]

    def at(self, seconds):
        return min(max(0, int(seconds * 1000)), self.length - 1)

    def due(self, request, sample):
        """When the first device's show time reached that sample."""
        sample -= self.run.show["start"] * 48 // MS
        reached = np.any([show >= sample - 48 for show in self.show.values()], axis=0)
        reached[:self.at(request["asked"])] = False
        return reached.argmax() / 1000 if reached.any() else math.inf

    def leg_down(self, one, other, leg, harms):
        hops, switches = self.run.path(self.run.place[one], self.run.place[other], leg)
        return self.clocks.under([link for link, _ in hops], harms) | ~self.clocks.running[list(switches)].all(axis=0)

    def booted(self, nodes):
        """True from each power-up until that node has a time."""
        booting = np.zeros(self.length, bool)
        for life in (life for node in nodes for life in self.run.lives[node]):
            booting[ticks(life.on, max(life.timed, life.on + 2 * MS))] = True
        return booting

    def control_away(self, device):
        """When no controller could have answered the device, or one had yet to take the lead."""
        def cut_off(name):
            legs = [self.leg_down(name, device, leg, lambda f: f.touches(CONTROL)) for leg in (0, 1)]
            return ~self.running(name) | legs[0] & legs[1]

        away = np.any([cut_off(self.run.name(n)) for n in self.run.role("controller")], axis=0)
        for begin, end, _ in self.record["etcd"]:
            away[span(self.earliest(begin), self.latest(end))] = True
        return recently(away, 6 if self.record["store"] == "etcd" else 1.5)

    def without_disk(self, device):
        """When a device that had lost its disk could not yet have been told its place, and a little longer."""
        lacking, away = np.zeros(self.length, bool), self.control_away(device)
        for episode in (each for each in self.episodes if device in each["lost"]):
            if episode.get("spare") == device or away[span(episode["begin"] + 0.3, episode["end"])].any():
                lacking[span(episode["begin"], episode["settled"])] = True
        return lacking

    def may_be_stale(self, device):
        """When a device may play an old disk: no controller answers, and no grandmaster has surely kept the record and been in reach."""
        def is_away(keeper):
            legs = [self.leg_down(keeper, device, leg, lambda f: f.touches(CONTROL)) for leg in (0, 1)]
            return ~self.running(keeper) | legs[0] & legs[1]

        stale, away = np.zeros(self.length, bool), [is_away(self.run.name(n)) for n in self.run.role("grandmaster")]
        for episode in (each for each in self.episodes if device in each["lost"]):
            during = span(episode["begin"] - 1.5, episode["settled"])
            is_old = any({f"node={device}", "disk=older"} <= set(each["words"]) for each in episode["events"])
            stale[during] |= episode.get("spare") == device or is_old and all(each[during].any() for each in away)
        return stale & self.without_disk(device)

    def versions(self, begin, end):
        """The versions of the show that may have been in force at some moment in between."""
        oldest = max([0] + [each["version"] for each in self.applies
                            if each["outcome"] == "acknowledged" and each["answered"] < begin])
        return range(oldest, max([0] + [each["version"] for each in self.applies if each["asked"] <= end]) + 1)

    def meanings(self, route, begin, end, channel=0):
        """The marks that a route's stream may have meant."""
        return {self.record["marks"][thing] + route["first_channel"] - 1 + channel
                for version in self.versions(begin, end)
                for thing, name in self.record["names"][version].items() if name == route["stream"]}

    def store_lost(self, begin, end):
        return any(each.get("store") and each["begin"] <= end and begin <= each["settled"] for each in self.episodes)

    def disturbed(self, begin, end):
        return any(each["kind"] != "network" and each["begin"] <= end and begin <= each["settled"]
                   for each in self.episodes)

    def apart(self, sender, receiver):
        """When two ends had different show times, in samples."""
        return np.nan_to_num(np.abs(self.show[sender] - self.show[receiver]))

    def excuses(self, sender, receiver, steady):
        """When silence is owed to a fault (None), and when only one of the documents' limits allows it."""
        ends, flight = [self.run.place[name] for name in (sender, receiver)], self.run.latency / S + 0.025
        taken, slow = [], []
        for leg in (0, 1):
            down = self.leg_down(sender, receiver, leg, lambda f: f.touches(AUDIO)
                                 and f.kind not in ("pattern", "delay"))
            booted = recently(self.booted([*self.run.path(*ends, leg)[1]]), 3)
            hindered = self.leg_down(sender, receiver, leg, lambda f: f.touches(CONTROL))
            joining = recently(hindered, 1) if not steady else recently(hindered & recently(self.booted(ends), 9), 1)
            taken.append(recently(down, flight + 0.05, flight))
            slow.append(taken[-1] | booted | joining)
        off = recently(~self.clocks.running[ends].all(axis=0), flight + 0.05, flight)
        if receiver == self.record["muting"]:
            off |= recently(self.clocks.state[ends[1]] == UNLOCKED, flight, flight)
        return {None: off | taken[0] & taken[1], "L3": recently(self.booted(ends), 2), "L4": slow[0] & slow[1],
                "L21": self.without_disk(sender) | self.without_disk(receiver),
                "L5": recently(self.apart(sender, receiver) > 20, 2)}
