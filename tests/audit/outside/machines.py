"""Faults made on whole machines: the operator's record of each, dated by the silence that the others heard."""
import collections
import itertools
import json
import tomllib

MS, S = 10**6, 10**9
DOUBT, MOST_LOST = 2 * S, 3 * S


class Share:
    """One folder of evidence: a whole run, or one machine from its start to its end or its death."""

    def __init__(self, folder):
        self.folder, self.manifest = folder, json.loads((folder / "evidence/manifest.json").read_text())
        self.measured, own = self.manifest["measured"], folder / "evidence/machine.json"
        self.own = json.loads(own.read_text()) if own.exists() else None
        self.name = self.own and self.own["machines"][self.own["machine"]]
        self.died, self.disk = None, "kept"

    def holds(self, n):
        return not self.own or self.own["placement"][n] == self.own["machine"]


class Machines:
    def __init__(self, run, record):
        self.run, self.zero = run, run.measured["began_unix"]
        self.names, self.placement = (run.shares[0].own[key] for key in ("machines", "placement"))
        self.silences = collections.defaultdict(list)  # for each speaker and hearer
        for share in run.shares:
            for path in share.own["paths"]:
                self.silences[self.names[path["from"]], share.name] += path["silences"]
        self.pauses, self.cuts = [], []
        for event in tomllib.loads(record.read_text()).get("event", []):
            if "machine" in event:
                at = round(event["at"].timestamp() * 1000) * MS - self.zero
                lasts = round(float(event.get("for", "0s").removesuffix("s")) * S)
                deed = {"power-off": self.kill, "pause": self.pause, "partition": self.part}[event["do"]]
                deed(event, at, at + lasts)
                run.figures[f"machines_{event['do'].replace('-', '_')}"] += 1

    def heard(self, pairs, begin):
        return [(each["from"], each["until"] or self.run.duration) for pair in pairs for each in self.silences[pair]
                if abs(each["from"] - begin) < DOUBT]

    def bounded(self, silences, begin, end):
        """The least that explains every silence, since a fault excuses nothing but itself."""
        span = max((s[0] for s in silences), default=begin), min((s[1] for s in silences), default=end)
        self.run.worst("fault_beyond_its_record_ms", max(begin - span[0], span[1] - end, 0) // MS)
        return span[0], min(span[1], end + DOUBT)

    def kill(self, event, at, _):
        own = [share for share in self.run.shares if share.name == event["machine"]]
        dead = [share for share in own if share.own["joined"] < at][-1]
        dead.died = max((s[0] for s in self.heard(itertools.product([dead.name], self.names), at)), default=at)
        for share in own[own.index(dead) + 1:][:1]:
            share.disk = event.get("disk", "kept")

    def pause(self, event, begin, end):
        span = self.bounded(self.heard(itertools.product([event["machine"]], self.names), begin), begin, end)
        self.pauses += [(n, *span) for n, m in enumerate(self.placement) if self.names[m] == event["machine"]]

    def part(self, event, begin, end):
        for k, link in enumerate(self.run.links):
            upper, lower = (self.names[self.placement[link[side]["node"]]] for side in ("upper", "lower"))
            if (upper in event["machine"]) != (lower in event["machine"]):
                down, up = (self.bounded(self.heard([pair], begin), begin, end)
                            for pair in ((upper, lower), (lower, upper)))
                self.cuts += [(k, "down", *down), (k, "up", *up), (k, "-", max(down[0], up[0]), min(down[1], up[1]))]
