"""Audits a show that is edited while nodes fail: python3 -m tests.audit.outside.edited sqlite|etcd|parts SEED..."""
import argparse
import collections
import itertools
import json
import math
import pathlib
import shutil
import sys

import numpy as np

from .edited_night import BEGIN, Night
from .edited_shows import AMPS, CHANNELS, MAIN_OUTPUT, WEDGES, first_name
from .listen import read_wav
from .plant import LOOP, ROOT

# In seconds: how long a change that is in force may take to be heard; how well a client knows when its cue is due;
# and how long after a repair two parts may take to align.
HEARD, DUE, JOINED = 0.03, 0.3, 2
Write = collections.namedtuple("Write", "mark earliest done sure latest id")


class Judge:
    """Uses only the clients' record and the recorded sound, and none of the evidence."""

    def __init__(self, folder):
        self.folder, self.record = folder, json.loads((folder / "clients.json").read_text())
        self.broken, self.figures = collections.defaultdict(list), collections.Counter()
        self.requests, self.faults = self.record["requests"], self.record["faults"]
        self.streams = {first + channel: stream for stream, first in self.record["marks"].items()
                        for channel in range(1 if "guest" in stream else CHANNELS)}
        self.writes = collections.defaultdict(list)
        for receiver, output in itertools.product(AMPS + WEDGES, range(1, 5)):
            mark = self.record["marks"]["main"] * (receiver in AMPS and output == MAIN_OUTPUT)
            self.writes[receiver, output].append(Write(mark, -1, -1, -1, math.inf, "the file"))
        for request in self.requests:
            self.add_writes(request)

    def add_writes(self, request):
        """A write may be heard from `earliest` to `latest`. From `sure` on, it has replaced those done before it."""
        answered, earliest = request.get("answered", math.inf), max(request["asked"], request.get("due", 0) - DUE)
        withdrawal = next((each for each in self.requests if each.get("withdraws") == request["id"]), {})
        for receiver, output, mark in request["writes"]:
            latest = math.inf
            if request["outcome"] == "refused":
                latest = -1
            elif withdrawal.get("outcome") == "acknowledged":
                late = any(each["late"] and first_name(each["receiver"]) == receiver
                           for each in withdrawal["replies"][-1][1]["receivers"])
                latest = withdrawal["answered"] + HEARD if late else -1
            elif request["outcome"] == "superseded" and answered < earliest:
                latest = -1
            sure = answered + HEARD if request["outcome"] == "acknowledged" else math.inf
            self.writes[receiver, output].append(Write(mark, earliest, answered, sure, latest, request["id"]))

    def during(self, t, key, name=None):
        return any(name in each[key] if name else each.get(key)
                   for each in self.faults if each["begin"] <= t <= each["settled"])

    def possible(self, receiver, output, t):
        writes = [each for each in self.writes[receiver, output] if each.earliest <= t <= each.latest]
        if self.during(t, "lost", receiver) and self.during(t, "away"):
            return writes + self.writes[receiver, output][:1]
        replaced = max(each.earliest for each in writes if each.sure <= t)
        return [each for each in writes if each.done >= replaced or each.earliest >= replaced]

    def may_be_silent(self, receiver, write, t):
        stream = self.streams.get(write.mark)
        removed = any(each.get("removes") == stream and each["outcome"] != "refused" and each["asked"] <= t
                      for each in self.requests) if stream and "guest" in stream else False
        sender = self.record["senders"].get(stream)
        blackout = sender and "guest" in sender and self.during(t, "out", "desk")
        return not stream or removed or blackout or self.during(t, "out", receiver) or self.during(t, "out", sender)

    def judge_run(self, receiver, output, mark, begin, end):
        for t in np.linspace(begin, end, 2 + int((end - begin) / 0.05)):
            writes = self.possible(receiver, output, t)
            if any(each.mark == mark or not mark and self.may_be_silent(receiver, each, t) for each in writes):
                continue
            asked = [each for each in self.writes[receiver, output] if each.mark == mark and each.earliest <= t]
            promise = ("silence" if not mark else "wrong stream" if not asked else
                       "refused or withdrawn" if asked[-1].latest < t else "stale")
            return self.broken[promise].append(
                f"{receiver}:{output} plays {mark} {[each.id for each in asked[-1:] if mark]} from {begin:.4f} to "
                f"{end:.4f} s; at {t:.3f} it may play {[(each.mark, each.id) for each in writes]}")

    def judge_sound(self, receiver):
        """Returns each millisecond's true time, and the place in the main stream that was fired then."""
        sound = read_wav(self.folder / f"listen/{receiver}.wav")
        rows = np.loadtxt(self.folder / f"listen/{receiver}.csv", np.int64, delimiter=",", skiprows=1)
        rows = rows[rows[:, 0] < len(sound)]
        samples, times = rows[:, 0], rows[:, 1] / 1e9
        holes = np.flatnonzero(np.diff(times) > 0.002)
        lives = zip([0, *holes + 1], [*holes, len(rows) - 1])
        for output, (first, last) in itertools.product(range(1, sound.shape[1] + 1), list(lives)):
            heard = sound[samples[first]:samples[last], output - 1]
            marks, skips = heard // LOOP, (np.diff(heard) % LOOP != 1) & (heard[1:] != 0)
            edges = [0, *np.flatnonzero((np.diff(marks) != 0) | skips) + 1, len(heard)] if len(heard) else []
            self.figures["samples"] += int(np.count_nonzero(heard))
            for a, b in itertools.pairwise(edges):
                begin, end = np.interp(samples[first] + np.array([a, b - 1]), samples, times)
                if end > BEGIN and begin < self.record["end"]:
                    self.judge_run(receiver, output, int(marks[a]), max(begin, BEGIN), min(end, self.record["end"]))
                if a and marks[a] == marks[a - 1] and not self.during(begin, "parted"):
                    self.broken["once, in order"].append(f"{receiver}:{output} jumps at {begin:.4f} s")
        for t in [*times[holes], *times[holes + 1], *[times[-1]] * int(times[-1] < self.record["end"] - 0.1)]:
            if not (self.during(t, "out", receiver) or self.during(t + 0.1, "out", receiver)):
                self.broken["silence"].append(f"{receiver} has no recording at {t:.3f} s")
        main = sound[samples, MAIN_OUTPUT - 1]
        sounding = main // LOOP == self.record["marks"]["main"]
        return times[sounding], main[sounding] % LOOP

    def judge_alignment(self, one, other, names):
        (times, places), (other_times, other_places) = one, other
        nearest = np.searchsorted(other_times, times).clip(0, len(other_times) - 1)
        apart = other_times[nearest] - times
        error = np.abs((other_places[nearest] - places - apart * 48000 + LOOP / 2) % LOOP - LOOP / 2)
        times, error = times[np.abs(apart) < 0.001], error[np.abs(apart) < 0.001]
        self.figures["echo_ms"] = max(self.figures["echo_ms"], int((error > 1).sum()))
        for each in (each for each in self.faults if each.get("parted")):
            error[(times > each["begin"]) & (times < each["end"] + JOINED)] = 0
        self.figures["alignment_ns"] = max(self.figures["alignment_ns"], int(error.max(initial=0) / 48000 * 1e9))
        if len(over := times[error > 1]):
            self.broken["align"].append(f"{names}: {error.max():.1f} samples for {len(over)} ms from {over[0]:.3f} s")

    def judge_answers(self):
        last = self.record["last"]
        forgetful = max((each["settled"] for each in self.faults if each.get("store_lost")), default=0)
        for request in self.requests:
            kind = ("apply" if "version" in request else "withdraw" if "withdraws" in request else
                    "spare" if "box" in request["path"] else "other")
            now = last["requests"][request["id"]] or "refused"  # A refusal by name is not kept.
            self.figures[f"{kind} {request['outcome']}"] += 1
            if not request["outcome"]:
                self.broken["answered"].append(f"{request['id']} {request['path']}: {request['replies'][-1][1]}")
            elif request["asked"] > forgetful and now != request["outcome"]:
                self.broken["last word"].append(f"{request['id']} was {request['outcome']}, and is {now}")
            withdrawn = next((each for each in self.requests if each["id"] == request.get("withdraws")), {})
            if request["outcome"] == "acknowledged" == withdrawn.get("outcome"):
                self.broken["last word"].append(f"{withdrawn['id']} is acknowledged, and so is its withdrawal")
        listed = {each["name"] for each in last["show"].get("devices", []) + last["show"].get("streams", [])}
        if missing := {self.record["names"][each] for each in AMPS + WEDGES + ["main", "desk"]} - listed:
            self.broken["keep"].append(f"the show lacks {sorted(missing)}")
        for name, writes in self.record["scenes"].items():
            saved = [[first_name(each["receiver"]), each["output"],
                      self.record["marks"][first_name(each["stream"])] + each["first_channel"] - 1]
                     for each in last["scenes"][name].get("routes", [])]
            if sorted(saved) != sorted(writes):
                self.broken["keep"].append(f"{name} was {writes}, and is {saved}")
        if last["armed"].get("changes"):
            self.broken["answered"].append(f"still armed: {last['armed']['changes']}")
        if last["keys"].get("oldest_accepted") != 1 + len(self.record["keys"]):
            self.broken["keys"].append(f"after {len(self.record['keys'])} changes: {last['keys']}")

    def judge(self):
        mains = {receiver: self.judge_sound(receiver) for receiver in AMPS + WEDGES}
        for one, other in itertools.combinations(AMPS, 2):
            self.judge_alignment(mains[one], mains[other], f"{one} and {other}")
        self.judge_answers()
        self.figures["faults"] = sum(bool(reply.get("targets")) for each in self.faults for _, reply in each["events"])
        return self.broken


def main():
    parser = argparse.ArgumentParser(prog="edited", description=__doc__)
    parser.add_argument("kind", choices=["sqlite", "etcd", "parts"], help="parts: splits, blackouts, partial plants")
    parser.add_argument("seeds", nargs="+", type=int)
    parser.add_argument("--out", type=pathlib.Path, default=ROOT / "out/audit")
    parser.add_argument("--judge-only", action="store_true")
    asked, failed = parser.parse_args(), False
    for seed in asked.seeds:
        folder = asked.out.resolve() / f"edited-{asked.kind}-{seed}"
        if not asked.judge_only:
            shutil.rmtree(folder, ignore_errors=True)
            Night(asked.kind, seed, folder).drive()
        judge = Judge(folder)
        broken = judge.judge()
        promises = json.loads((folder / "report.json").read_text())["promises"]
        theirs = [name for name, word in promises.items() if word == "broken"]
        print(f"{asked.kind} {seed}: ours broke {list(broken)}, corvane check broke {theirs}")
        print(" ", dict(sorted(judge.figures.items())))
        for promise, cases in broken.items():
            print(*(f"  {promise} ({len(cases)}): {case}"[:400] for case in cases[:4]), sep="\n")
        failed |= bool(broken or theirs)
    return failed


if __name__ == "__main__":
    sys.exit(main())
