"""Judges a show day's --listen files, a millisecond at a time: the source, its gain, polarity and lag, tones and silences."""
import functools
import itertools

import numpy as np
from outside.clocks import lasted
from outside.plant import LOOP

from .day import BACKED, BACKUP, FIRST_PATCH, GAINS_DB, TONES_DBFS
from .shows import DELAYS, RECEIVERS, STEADY
from .sound import Sound, signed
from .truth import recently, span

RAMP_MS, MUTE_S, FAILOVER_MS = 10, 0.1, 20


class Heard:
    """What one output played in each true millisecond. One that is `mixed` holds a ramp, a switch, or noise."""

    def __init__(self, truth, recordings, output):
        self.on, self.silent, self.inverted = (np.zeros(truth.length, bool) for _ in range(3))
        self.mark, self.gain_db, self.tone, self.place = (np.zeros(truth.length) for _ in range(4))
        for recording in recordings:
            grid = np.arange(truth.at(recording.times[0]) + 1, truth.at(min(recording.times[-1], truth.end)) - 2)
            exact = recording.sample_at(grid / 1000)
            blocks = recording.sound[:, output - 1].take(exact.astype(int)[:, None] + np.arange(49), mode="clip") << 8 >> 8
            self.on[grid], self.silent[grid] = True, ~blocks.any(axis=1)
            left = np.flatnonzero(~self.silent[grid])
            for gain_db in GAINS_DB:
                plain = np.abs(blocks[left]) / 10 ** (gain_db / 20)
                fits = np.abs(signed(plain - plain[:, :1] - np.arange(49))).max(axis=1) <= (3 if gain_db else 0)
                at, first = grid[left[fits]], plain[fits, 0]
                self.mark[at], self.gain_db[at] = np.median(plain[fits] // LOOP, axis=1), gain_db
                self.place[at], self.inverted[at] = first % LOOP + exact[left[fits]] % 1, blocks[left[fits], 0] < 0
                left = left[~fits]
            spectrum = np.abs(np.fft.rfft(blocks[left, :48], axis=1)) / 24 / 2**23
            for level in TONES_DBFS:
                self.tone[grid[left[(np.abs(spectrum[:, 1] / 10 ** (level / 20) - 1) < 0.002) & (spectrum[:, 2] < 1e-5)]]] = level
        self.mixed = self.on & ~self.silent & (self.mark == 0) & (self.tone == 0)


def accepted(request):
    return next((each["got"] for each in request["replies"] if each["reply"].get("order")), request["answered"])


class Output:
    def __init__(self, sound, receiver, output, heard):
        self.sound, self.truth, self.registers = sound, sound.truth, sound.registers
        self.receiver, self.output, self.heard, self.never = receiver, output, heard, np.zeros(sound.truth.length, bool)
        self.may = {field: self.registers.timeline(*self.key(field)) for field in ("source", "backup", "delay", "muted", "gain_db", "polarity", "latency")}
        self.stale = sound.may_be_stale(receiver)

    def key(self, field):
        return self.receiver, self.output * (field != "latency"), field

    def forbid(self, promise, wrong, what, *fields, limit=None):
        for when, excuse in (wrong & ~self.stale, limit), (wrong & self.stale, limit or "L21"):
            if when.any():
                t = when.argmax() / 1000
                state = {field: self.registers.possible(*self.key(field), t) for field in fields}
                self.truth.breaks(promise, f"{self.receiver}:{self.output} {what} for {when.sum()} ms from {t:.3f}: {state}", excuse)

    def lost(self, field, limits):
        """When the sender of what a register may hold had an excuse, or there may have been none."""
        lost = self.may[field][0].copy()
        for (mark, when), limit in itertools.product(self.may[field].items(), limits):
            if mark:
                lost |= when & self.sound.excuses(self.sound.sender_of(mark), self.receiver, self.output in STEADY)[limit]
        return recently(lost, self.registers.heard)

    def judge_streams(self):
        heard, may, truth = self.heard, self.may, self.truth
        self.forbid("D141", heard.on & ~heard.silent & ~may["muted"][False], "sounds while muted", "muted")
        for gain_db in GAINS_DB:
            self.forbid("D141", (heard.mark > 0) & (heard.gain_db == gain_db) & ~may["gain_db"][gain_db], f"is at {gain_db} dB", "gain_db")
        self.forbid("D141", (heard.mark > 0) & ~np.where(heard.inverted, may["polarity"]["inverted"], may["polarity"]["normal"]),
                    "has the wrong polarity", "polarity")
        setting = np.where(heard.mark > 0, heard.gain_db + 100 * heard.inverted, np.nan)
        self.forbid("D141", np.abs(setting - np.roll(setting, RAMP_MS // 2)) > 0, "changes its gain with no ramp", "gain_db", "polarity")
        for mark in (int(each) for each in np.unique(heard.mark) if each):
            plays, sender = heard.mark == mark, self.sound.sender_of(mark)
            self.forbid("D22", plays & ~may["source"][mark] & ~may["backup"][mark], f"plays {mark}", "source", "backup", "locked")
            if not sender:
                continue
            lag, slack = (truth.count[sender] - heard.place) % LOOP, 24 if truth.native else 2.5
            judged = plays & ~recently(~truth.running(sender), self.registers.heard, 0.002) & ~np.isnan(lag)
            judged &= ~recently(self.sound.apart(sender, self.receiver) > (12 if truth.native else 0.5), 2)
            truth.figures["ms of lag checked"] += int(judged.sum())
            for (latency, one), (delay, other) in itertools.product(may["latency"].items(), may["delay"].items()):
                judged &= ~(one & other & (np.abs(lag - 48 * latency - delay) <= slack))
            self.forbid("D1", judged, f"lags by {lag[judged.argmax()]:.1f}", "latency", "delay", "locked")

    def judge_tones(self):
        """Returns when a tone may sound."""
        truth, allowed = self.truth, {level: self.never.copy() for level in TONES_DBFS}
        for request in truth.requests:
            body, asked = request["body"], request["asked"]
            if request["kind"] != "tone" or (body["receiver"], body["output"]) != (self.receiver, self.output) or request["outcome"] == "refused":
                continue
            forgotten = truth.store_lost(asked, request["answered"]) or not self.sound.controllers[span(asked, accepted(request) + 0.3)].all()
            start = request["answered"] if forgotten else accepted(request)
            allowed[body["level_dbfs"]][span(asked, start + body["seconds"] + self.registers.heard)] = True
            owed = span(request["answered"] + self.registers.heard, asked + 0.9) if request["outcome"] == "acknowledged" else slice(0)
            if (self.heard.mark[owed] > 0).any() and not truth.disturbed(asked, asked + 1):
                truth.breaks("D143", f"{request['id']} is acknowledged at {request['answered']:.2f}, and no tone follows")
        for level, when in allowed.items():
            self.forbid("D143", (self.heard.tone == level) & ~when, f"has a tone of {level} dBFS")
        return np.any(list(allowed.values()), axis=0)

    def judge_silences(self, toned):
        heard, limits = self.heard, []
        changing = {field: np.sum(list(values.values()), axis=0) > 1 for field, values in self.may.items()}
        room = max(self.may["latency"]) - min(self.may["latency"]) + max(DELAYS) / 48
        silent = heard.silent & ~self.may["muted"][True]
        mixed = heard.mixed & ~toned & ~np.any(list(changing.values()), axis=0)
        silent &= ~((changing["delay"] | changing["latency"]) & (lasted(silent) <= room + 1))
        left = silent | mixed | (lasted(heard.mixed) > 6 * RAMP_MS)
        for limit in (None, "L3", "L4", "L21", "L5"):
            limits.append(limit)
            excused = self.lost("source", limits) & (self.lost("backup", limits) | heard.mixed)
            if limit and self.output in STEADY:
                self.forbid("B4", left & excused, "is silent", limit=limit)
            left &= ~excused
        between_sources = (np.roll(heard.mark, 2) != np.roll(heard.mark, -2)) & (np.roll(heard.mark, 2) * np.roll(heard.mark, -2) > 0)
        promise = {BACKED: "D130"}.get(self.output, "D2" if self.output in STEADY else "B4")
        self.forbid(promise, left & heard.silent, "is silent", "muted", "source", "backup")
        self.forbid(promise, left & heard.mixed & ~between_sources, "is not whole", "muted", "source", "backup", "latency")

    def judge_mutes(self):
        """Acknowledged or not, a mute holds from 100 ms on, until the controller is away or a later request may unmute."""
        truth, writes = self.truth, self.registers.writes[self.key("muted")]
        away = self.sound.away(self.receiver)
        for mute in (each.request for each in writes if each.request.get("kind") == "mute"):
            sent = truth.latest(mute["sent_at"])
            if away[span(mute["asked"], sent + MUTE_S)].any() or mute["replies"][0]["code"] not in (200, 202):
                continue
            ends = [each.earliest for each in writes[1:] if False in each.values and each.done > mute["asked"]
                    and (accepted(each.request) > mute["asked"] or truth.disturbed(each.earliest, sent) or each.request["kind"] == "restore")]
            owed = self.never.copy()
            owed[span(sent + MUTE_S, min([truth.end, *ends]) - 0.002)] = True
            owed &= ~np.maximum.accumulate(owed & away)
            truth.figures["mutes timed"] += bool(owed.any())
            self.forbid("D140", owed & self.heard.on & ~self.heard.silent, f"sounds after {mute['id']} of {sent:.3f}", "muted")

    def judge_selection(self):
        """The backup plays only after the first source has failed, and is then left only at a revert or while it fails itself."""
        truth, marks, limits = self.truth, self.truth.record["marks"], (None, "L3", "L4", "L21", "L5")
        first, second = self.heard.mark == marks[STEADY[BACKED]], self.heard.mark == marks[BACKUP]
        reverting, reverted, ms = self.never.copy(), np.full(truth.length, -1), np.arange(truth.length)
        for request in (each for each in truth.requests if each["kind"] == "revert" and each["outcome"] != "refused"):
            if any(edit["receiver"] == self.receiver for edit in request["body"]["edits"]):
                reverting[span(request["asked"], request["answered"] + self.registers.heard)] = True
                if request["outcome"] == "acknowledged":
                    reverted[truth.at(request["answered"] + self.registers.heard):] = truth.at(request["asked"])

        def last(when):
            return np.maximum.accumulate(np.where(when, ms, -1))

        failed_over = lasted(second) > FAILOVER_MS + 2
        # A source that is not yet heard gets 2 s, and a failover must reach a disk, or the store, to be remembered.
        failed_over &= ~recently(truth.booted([truth.run.place[self.receiver]]), 4.5, 0.3) & ~recently(~truth.running(self.receiver), 0, 0.3)
        blank = self.never.copy()
        for episode in (each for each in truth.episodes if self.receiver in each["lost"]):
            blank[span(episode["begin"], episode["settled"])] = True
        truth.figures["failovers"] += int((lasted(second) == FAILOVER_MS).sum())
        self.forbid("D130", first & (last(failed_over) > last(reverting | blank)) & ~self.lost("backup", limits), "is back on its first source unasked")
        self.forbid("D130", second & (last(self.lost("source", limits)) < reverted), "is on its backup without cause")

    def judge(self):
        self.judge_streams()
        self.judge_silences(self.judge_tones())
        self.judge_mutes()
        if self.output == BACKED:
            self.judge_selection()
        self.truth.figures.update({"ms of tone": int((self.heard.tone != 0).sum()), "ms trimmed": int((self.heard.gain_db != 0).sum()),
                                   "ms surely muted": int((self.heard.on & ~self.may["muted"][False]).sum())})


class DaySound(Sound):
    def __init__(self, truth, registers):
        super().__init__(truth, registers)
        self.controllers = truth.clocks.running[truth.run.role("controller")].all(axis=0)
        self.away = functools.cache(lambda receiver: recently(truth.control_away(receiver) | ~truth.running(receiver), 2))

    def judge(self):
        for receiver in RECEIVERS:
            recordings = list(self.recordings(receiver))
            for recording in recordings:
                self.judge_steps(receiver, recording)
            for output in FIRST_PATCH:
                Output(self, receiver, output, Heard(self.truth, recordings, output)).judge()
