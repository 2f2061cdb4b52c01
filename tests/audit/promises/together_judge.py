"""Holds the recorded sound of a night of together.py to what its clients were told, a millisecond at a time."""
import collections
import itertools
import math
import pathlib
import signal
import time

import numpy as np
from outside.plant import LOOP

from .racks import AMPS, LATENCY, MARKS
from .together_plants import FED, FEED_DEVICE, FEED_HERTZ, MUTED, RESTORED

# A millisecond holds one of these, or a mark: negative if it is 12 dB down. The feed's is WHOLE.
SILENT, MIXED, WHOLE, UNRECORDED = 0, 1000, 1001, 1002
MAIN, SAVED, TODAY = MARKS["main"], -MARKS["side"], MARKS["other"]
RAMP = 0.05


def marks_of(blocks):
    states = np.where(blocks.any(axis=1), MIXED, SILENT)
    for gain_db, sign in (0, 1), (-12, -1):
        plain = blocks / 10 ** (gain_db / 20)
        fits = np.abs((plain - plain[:, :1] - np.arange(48) + LOOP / 2) % LOOP - LOOP / 2).max(axis=1) <= (8 if gain_db else 0)
        states[fits] = sign * (plain[fits, 24] // LOOP)
    return states


def sines_of(blocks):
    """Any sine's sample is fixed by the two before it, across the blocks' edges too."""
    levels = blocks.ravel() / 2**22
    errors = np.pad(levels[2:] + levels[:-2] - 2 * np.cos(2 * np.pi * FEED_HERTZ / 48000) * levels[1:-1], 1).reshape(-1, 48)
    fits = (np.abs(errors).max(axis=1) < 1e-3) & (np.abs(blocks).max(axis=1) > 0.98 * 2**22)
    return np.where(fits, WHOLE, np.where(blocks.any(axis=1), MIXED, SILENT))


class Judge:
    def __init__(self, plant, record):
        self.plant, self.record, self.expect = plant, record, plant.expect
        self.times = np.arange(plant.began, plant.ended, 0.001)
        self.heard = collections.defaultdict(lambda: np.full(len(self.times), UNRECORDED))

    def listen(self, amp):
        for rows, sound in (each for folder in self.plant.lives[amp] for each in self.plant.recordings(folder)):
            count = min(len(sound), rows[-1, 0]) // 48
            places = np.interp(self.times, rows[:, 1] / 1e9, rows[:, 0], left=math.inf, right=math.inf) / 48
            for output, states_of in ((MUTED, marks_of), (FED, sines_of), (RESTORED, marks_of)) if count else ():
                states = states_of(sound[:count * 48, output - 1].reshape(-1, 48) << 8 >> 8)
                self.heard[amp, output][places < count] = states[places[places < count].astype(int)]

    def during(self, begin, end):
        return (self.times > begin) & (self.times < end)

    def spans(self, wrong):
        edges = np.flatnonzero(np.diff(wrong, prepend=False, append=False)).reshape(-1, 2)
        return [(round(self.times[a], 3), int(b - a)) for a, b in edges]

    def forbid(self, promise, what, wrong):
        """`wrong` gives an amplifier's milliseconds that break it."""
        found = {amp: spans[:6] for amp in AMPS if (spans := self.spans(wrong(amp)))}
        self.expect(promise, not found, f"{what}: {found}")

    def holds_other(self, amp, output, owed, state):
        """Silence is excused while the amplifier or the desk is harmed, and another sound never."""
        heard = self.heard[amp, output]
        return owed & (heard != state) & ~(self.plant.may_be_silent(amp, self.times) & np.isin(heard, (SILENT, MIXED, UNRECORDED)))

    def judge_mutes(self):
        mutes, restores = self.record["mutes"], [each for each in self.record["commands"] if each["words"][0] == "restore"]
        owed, kept, waits = collections.defaultdict(lambda: self.times < 0), 0, []
        for amp in AMPS:
            for mute, after in itertools.pairwise([*(each for each in mutes if each["amp"] == amp), {"asked": math.inf}]):
                lifts = [each["asked"] for each in restores if mute["is_muted"] and mute["asked"] < each["begun"]]
                kept += mute["is_muted"] and any(each["begun"] < mute["asked"] < each["answered"] for each in restores)
                if mute["outcome"] == "acknowledged":
                    owed[amp, mute["is_muted"]] |= self.during(mute["answered"] + (RAMP if mute["is_muted"] else LATENCY), min([after["asked"], *lifts]))
                silent = self.times[self.during(mute["asked"], after["asked"]) & (self.heard[amp, MUTED] == SILENT)]
                is_calm = mute["asked"] > self.plant.began and not any(each.begin - 1 < mute["asked"] < each.end + 6 for each in self.plant.outages)
                waits += [(round(silent[0] - mute["asked"], 3), round(mute["asked"], 2), amp)] if mute["is_muted"] and is_calm and len(silent) else []
        words = collections.Counter(each["outcome"] for each in mutes)
        self.expect("D28", set(words) <= self.plant.outcomes, f"{len(mutes)} mutes and unmutes ended {dict(words)}, and {kept} came amid a restore")
        print(f"  {len(waits)} mutes between faults were silent after a median {sorted(waits)[len(waits) // 2:][:1]}, and at worst {sorted(waits)[-3:]}")
        self.forbid("D140, D141, N21", "sound under a mute", lambda amp: owed[amp, True] & ~np.isin(self.heard[amp, MUTED], (SILENT, UNRECORDED)))
        self.forbid("D30, D141", "silence after an unmute", lambda amp: self.holds_other(amp, MUTED, owed[amp, False], MAIN))

    def judge_restores(self):
        commands, owed = [each for each in self.record["commands"] if each["asked"] > self.plant.began - 5], {SAVED: self.times < 0, TODAY: self.times < 0}
        for each in commands:
            state = {"restore": SAVED, "output": TODAY}.get(each["words"][0])
            ends = [later["asked"] for later in commands if later["asked"] > each["asked"] and later.get("moves")]
            if state and (each["outcome"] == "acknowledged" or state == SAVED and each["outcome"] == "superseded" and "patch step" in each["why"]):
                owed[state] |= self.during(each["answered"] + LATENCY + 0.3, min(ends, default=math.inf))
        words = collections.Counter(f"{each['words'][0]} {each['outcome']}" for each in commands)
        odd = [each for each in commands if each["outcome"] not in self.plant.outcomes and not (each["outcome"] == "refused" and "latency" in each["why"])]
        self.expect("D28, D43", not odd, f"the commands ended {dict(words)}: {odd[:2]}")
        self.forbid("N22", "another file or level", lambda amp: ~np.isin(self.heard[amp, RESTORED], (SAVED, TODAY, -TODAY, SILENT, MIXED, UNRECORDED)))
        for state, what in (SAVED, "a restore"), (TODAY, "an apply and a gain"):
            self.forbid("D162, D43", f"{owed[state].sum()} ms were owed after {what}", lambda amp: self.holds_other(amp, RESTORED, owed[state], state))

    def judge_feed(self):
        away = np.any([self.times < 0] + [self.during(each.begin - LATENCY, each.end + self.plant.recovery)
                                          for each in self.plant.outages if {"guest", FEED_DEVICE} & set(each.machines)], axis=0)

        def lacks(amp):
            own = [self.during(each.begin - LATENCY, each.end + self.plant.recovery) for each in self.plant.outages if amp in each.machines]
            return (self.heard[amp, FED] != WHOLE) & ~np.any([away, *own], axis=0)

        self.forbid("N112", f"breaks in the feed, of which {(~away).sum()} ms were owed", lacks)
        self.forbid("N113", "20 ms of another sound in the feed's place", lambda amp: np.convolve(self.heard[amp, FED] == MIXED, np.ones(20), "same") == 20)

    def judge_exports(self):
        """The feed's routes were patched by hand, so they are new to the file that was last applied."""
        exports = self.record["exports"]
        changes = [(round(each["at"], 2), change) for each in exports for change in each["diff"].get("changes", ())
                   if (change["change"], change["detail"]) != ("add", f"feed channel 1 on output {FED}")]
        answered = sum("changes" in each["diff"] for each in exports)
        self.expect("N117", answered and not changes, f"{answered} exports, of {exports[-1]['lines']} lines, differed from the show in {changes[:3]}")

    def judge(self):
        stalls = [tuple(round(float(word), 2) for word in line.split()) for line in pathlib.Path("stalls").read_text().splitlines()]
        print(f"  the host stalled {len(stalls)} times for over 50 ms, and longest at {sorted(stalls, key=lambda each: -each[1])[:4]}")
        time.sleep(1)
        self.plant.signal(signal.SIGKILL, [name for name in self.plant.running if name != "guest"])
        self.plant.judge_steady_outputs()
        if not self.plant.has_feed:
            self.plant.judge_claims()
        for amp in AMPS:
            self.listen(amp)
        self.judge_mutes()
        self.judge_restores()
        self.judge_exports()
        if self.plant.has_feed:
            self.judge_feed()
