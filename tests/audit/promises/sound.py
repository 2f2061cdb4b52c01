"""Judges the --listen files: which stream sounded, where in it, when, and whether each silence was owed and reported."""
import functools
import itertools

import numpy as np
from outside.clocks import LOCKED, UNLOCKED, lasted
from outside.listen import read_wav
from outside.plant import LOOP
from outside.run import MS

from .registers import at_receiver
from .shows import RECEIVERS, STEADY
from .truth import recently, span


def signed(samples):
    return (samples + LOOP / 2) % LOOP - LOOP / 2


class Recording:
    """One life of one receiver."""

    def __init__(self, life, sound, rows):
        self.life, self.sound = life, sound[rows[0, 0]:rows[-1, 0]]
        self.samples, self.times = rows[:, 0] - rows[0, 0], rows[:, 1] / 1e9

    def time_of(self, sample):
        return float(np.interp(sample, self.samples, self.times))

    def sample_at(self, t):
        return np.interp(t, self.times, self.samples)

    def runs(self, output):
        """(first sample, end, mark) for each stretch of silence, or of one stream without a jump."""
        heard = self.sound[:, output - 1]
        marks, jumps = heard // LOOP, (np.diff(heard) % LOOP != 1) & (heard[1:] != 0)
        edges = [0, *np.flatnonzero((np.diff(marks) != 0) | jumps) + 1, len(heard)]
        return [(int(a), int(b), int(marks[a])) for a, b in itertools.pairwise(edges)]


class Sound:
    def __init__(self, truth, registers):
        self.truth, self.registers, self.places = truth, registers, {}
        self.excuses, self.without_disk = functools.cache(truth.excuses), functools.cache(truth.without_disk)
        self.apart, self.may_be_stale = functools.cache(truth.apart), functools.cache(truth.may_be_stale)

    def recordings(self, receiver):
        sound = read_wav(self.truth.folder / f"listen/{receiver}.wav")
        rows = np.loadtxt(self.truth.folder / f"listen/{receiver}.csv", np.int64, delimiter=",", skiprows=1)
        for life in self.truth.lives(receiver):
            own = rows[(rows[:, 1] >= life.on) & (rows[:, 1] < life.off) & (rows[:, 0] <= len(sound))]
            if len(own) > 1:
                yield Recording(life, sound, own)

    def sender_of(self, mark):
        return self.truth.record["senders"].get(self.truth.streams.get(mark))

    def latencies(self, t):
        versions = self.truth.versions(t - self.registers.heard, t)
        return {self.truth.record["latencies"][version] * 48 for version in versions}

    def judge_source(self, receiver, output, mark, t, where):
        possible = self.registers.possible(receiver, output, "source", t)
        if any(mark in each.values for each in possible):
            return True
        asked = [each for each in self.registers.writes[receiver, output, "source"]
                 if mark in each.values and each.request.get("asked", 0) <= t]
        revived = [each for each in asked if each.request.get("outcome") == "refused"
                   and any(reply["reply"].get("order") and reply["word"] != "refused" and reply["sent"] <= t
                           for reply in each.request["replies"])]
        last = max(revived or asked, key=lambda each: each.request.get("asked", 0), default=None)
        stale = any(each.earliest <= t and each.latest >= 0 for each in asked)
        limit = "L21" if stale and self.may_be_stale(receiver)[self.truth.at(t)] else None
        promise = ("D5" if not last else "D21" if limit else "D26" if last.request.get("outcome") == "refused" else
                   "D36" if last.latest < t else "D35" if t < last.earliest else "D22")
        self.truth.breaks(promise, f"{where} plays {mark} (last asked in {last}), and at {t:.3f} may play {possible}",
                          limit)
        return False

    def judge_place(self, receiver, output, recording, sample, where):
        """The sender's count at the true time of firing, less the place in the stream, is latency plus delay."""
        truth, t, heard = self.truth, recording.time_of(sample), int(recording.sound[sample, output - 1])
        sender, ms = self.sender_of(heard // LOOP), truth.at(t)
        recent, slack = span(t - self.registers.heard, t + 0.002), 24 if truth.native else 1
        if not truth.running(sender)[recent].all() or self.apart(sender, receiver)[span(t - 2, t)].max() > slack / 2:
            return True
        lag = (truth.count[sender][ms] + (t * 1000 - ms) * 48 - heard) % LOOP
        delays = self.registers.possible(receiver, output, "delay", t)
        truth.figures["places_checked"] += 1
        if np.isnan(lag) or any(abs(lag - latency - delay) <= slack
                                for latency in self.latencies(t) for each in delays for delay in each.values):
            return True
        truth.breaks("D1", f"{where} lags by {lag:.1f} at {t:.3f}: latency {self.latencies(t)}, delay {delays}",
                     "L21" if self.may_be_stale(receiver)[ms] else None)
        return False

    def judge_silence(self, receiver, output, begin, end):
        truth, registers = self.truth, self.registers
        for a, b in itertools.pairwise(registers.moments(receiver, output, begin, end)):
            possible = registers.possible(receiver, output, "source", a - registers.heard, b)
            if any(registers.may_be_empty(each, b) for each in possible):
                continue
            left = np.zeros(truth.length, bool)
            left[span(a, b)] = True
            senders = {self.sender_of(mark) for each in possible for mark in each.values} - {None}
            what = f"{receiver}:{output} is silent from {begin:.4f} to {end:.4f}"
            for limit in (None, "L3", "L4", "L21", "L5"):
                excused = left & np.any([self.excuses(each, receiver, output in STEADY)[limit] for each in senders],
                                        axis=0)
                left &= ~excused
                if limit and excused.any() and output in STEADY:
                    truth.breaks("B4", what, limit)
            if left.any() and not self.makes_room(receiver, output, begin, end):
                return truth.breaks("D2" if output in STEADY else "B4",
                                    f"{what}, and at {left.argmax() / 1000:.3f} should play {possible}")
        return None

    def makes_room(self, receiver, output, begin, end):
        """A longer delay or latency inserts just that much silence. After a longer delay, L6 allows the same."""
        delays = self.registers.possible(receiver, output, "delay", begin - self.registers.heard, end)
        lags = {latency + delay for latency in self.latencies(begin) | self.latencies(end)
                for each in delays for delay in each.values}
        return (end - begin) * 48000 <= max(lags) - min(lags) + 1 and len(lags) > 1

    def judge_order(self, receiver, output, recording, runs):
        last = {}
        for a, b, mark in (run for run in runs if run[2] in self.truth.streams):
            t, since = recording.time_of(a), a - last.get(mark, -LOOP)
            if since < 12_000:
                heard = recording.sound[:, output - 1]
                advance = signed(int(heard[a]) - int(heard[a - since]) - since) + since
                if advance <= 0:
                    self.truth.breaks("B1", f"{receiver}:{output} repeats {1 - advance:.0f} samples at {t:.4f}")
                elif since == 1 and output in STEADY and len(self.latencies(t)) == 1:
                    self.truth.breaks("B10", f"{receiver}:{output} skips {advance - 1:.0f} samples at {t:.4f}")
            last[mark] = b - 1

    def switches_back(self, receiver, output, old, t):
        """Whether this output is leaving the stream of a change that was withdrawn too late for its receiver."""
        fired = {each.request["id"] for each in self.registers.writes[receiver, output, "source"] if old in each.values}
        return any(each.get("withdraws") in fired and at_receiver(each, receiver).get("late")
                   and each["asked"] < t < each["answered"] + 0.1 for each in self.truth.requests)

    def judge_switch(self, receiver, output, recording, a, mark):
        """A change that names its sample, and does not call this receiver late, switches on that sample."""
        truth, t = self.truth, recording.time_of(a)
        writes = [each for each in self.registers.possible(receiver, output, "source", t) if mark in each.values]
        delays = {delay for each in self.registers.possible(receiver, output, "delay", t - 0.05, t)
                  for delay in each.values}
        if len(writes) != 1 or delays != {0} or len(self.latencies(t)) > 1 or not recording.sound[a - 1, output - 1]:
            return
        request = writes[0].request
        named = request.get("outcome") == "acknowledged" and request["last"].get("at_sample")
        if not named or t > request["answered"] + 0.1:
            return
        if self.switches_back(receiver, output, recording.sound[a - 1, output - 1] // LOOP, t):
            truth.figures["switches_back"] += 1
            return
        if not at_receiver(request, receiver).get("late") and recording.sound[a - 1, output - 1] // LOOP != mark:
            fired = truth.show[receiver][truth.at(t)] + (t * 1000 - truth.at(t)) * 48 + truth.run.show["start"] * 48 // MS
            error = fired - min(self.latencies(t)) - request["last"]["at_sample"]
            truth.figures["switches_checked"] += 1
            if abs(error) > 0.6 + truth.native:
                truth.breaks("D34",
                             f"{receiver}:{output} switches {error:.0f} samples from {request['id']}'s at {t:.4f}")

    def judge_output(self, receiver, output, recording):
        runs = recording.runs(output)
        if len(runs) > 5000:
            return self.truth.breaks("D5", f"{receiver}:{output} plays noise by {recording.time_of(runs[5000][0]):.3f}")
        self.judge_order(receiver, output, recording, runs)
        for a, b, mark in runs:
            begin, end = recording.time_of(a), min(recording.time_of(b - 1), self.truth.end)
            where = f"{receiver}:{output} from {begin:.4f} to {end:.4f}"
            if begin <= end and not mark:
                self.judge_silence(receiver, output, begin, end + 1e-6)
            elif begin <= end:
                self.truth.figures["samples"] += b - a
                moments = self.registers.moments(receiver, output, begin, end)
                samples = [min(b - 1, int(np.ceil(recording.sample_at(t)))) for t in moments]
                if all(self.judge_source(receiver, output, mark, t, where) for t in moments):
                    all(self.judge_place(receiver, output, recording, sample, where) for sample in samples)
                    self.judge_switch(receiver, output, recording, a, mark)

    def on_the_grid(self, receiver, output, recording):
        """Notes the place in its stream that a steady output was firing at each true millisecond."""
        grid = np.arange(self.truth.at(recording.times[0]) + 1, self.truth.at(recording.times[-1]))
        exact = recording.sample_at(grid / 1000)
        heard = recording.sound[exact.astype(int).clip(0, len(recording.sound) - 1), output - 1]
        places = self.places.setdefault((receiver, output), np.full(self.truth.length, np.nan))
        places[grid] = np.where(heard // LOOP == self.truth.record["marks"][STEADY[output]], heard % LOOP + exact % 1,
                                np.nan)
        return grid, heard != 0

    def may_have_moved(self, receiver, output, during, margin):
        """False if a steady output kept its place in its stream from `margin` ms before `during` until that long after."""
        places = self.places[receiver, output][max(0, during.start - margin):during.stop + margin]
        heard = np.flatnonzero(~np.isnan(places))
        if heard.size == 0 or heard[0] > 0 or heard[-1] < places.size - 1:
            return True
        return bool(np.abs(signed(places[heard] - places[0] - 48 * heard)).max() > 1)

    def judge_gaps(self, receiver, output, recording, grid, sounding):
        """From a steady output's first sound on, its silences are its reported gaps."""
        truth, life = self.truth, recording.life
        reported, edge = np.zeros(truth.length,
                                  int), 1 + max(truth.record["latencies"]) - min(truth.record["latencies"])
        skipped = np.zeros(truth.length, bool)
        for _, gap_output, _, first, packets, cause in life.said["gap"]:
            if gap_output == output - 1:
                begin = life.when(first * 48) / MS + truth.record["latencies"][0]
                during = slice(max(0, int(np.ceil(begin))), max(0, int(np.ceil(begin + packets))))
                reported[during] += 1
                # A late output skips these packets, which takes no time.
                skipped[during] |= cause == "realigned" and self.may_have_moved(receiver, output, during, packets + 20)
        judged = np.maximum.accumulate(sounding) & (grid < min(life.off / MS - 120 - truth.run.latency / MS,
                                                               truth.end * 1000))
        for a, b in itertools.pairwise(self.registers.moments(receiver, output, 0, truth.end)):
            # A reused name may have put a guest here, whose route goes with it.
            possible = self.registers.possible(receiver, output, "source", a - self.registers.heard, b)
            if any(self.registers.may_be_empty(each, b) for each in possible):
                judged &= (grid < a * 1000) | (grid > b * 1000)
        judged &= ~self.without_disk(receiver)[grid]
        truth.figures["gap_ms"] += int((judged & ~sounding).sum())
        for wrong, what in ((reported[grid] == 0) & ~sounding, "unreported"), (
                reported[grid] + (sounding & ~skipped[grid]) > 1, "falsely reported"):
            if (long := lasted(judged & wrong) > edge).any():
                truth.breaks("B5",
                             f"{receiver}:{output} has {(judged & wrong).sum()} ms {what}, at {grid[long][0] / 1000}")

    def judge_verdicts(self):
        """The show is not protected while a steady output has been silent for 2.5 s."""
        for read in self.truth.record["reads"]:
            if read["path"] == "/health" and read["reply"].get("verdict") == "protected" and read["got"] < self.truth.end:
                self.truth.figures["verdicts_heard"] += 1
                silent = [place for place, heard in self.places.items() if np.isnan(heard[span(read["sent"] - 2.5, read["got"])]).all()
                          and all(each.values == {self.truth.record["marks"][STEADY[place[1]]]}
                                  for each in self.registers.possible(*place, "source", read["sent"] - 2.5, read["got"]))]
                if silent:
                    self.truth.breaks("D55", f"at {read['got']:.2f} it is protected, and {silent} have been silent for 2.5 s")

    def judge_steps(self, receiver, recording):
        sounding = recording.sound[recording.samples[:-1]].any(axis=1)
        steps = np.abs(np.diff(recording.times) * 1e9 - np.diff(recording.samples) * MS / 48) * sounding
        if steps.max(initial=0) > 1000:
            self.truth.breaks("B10",
                              f"{receiver}'s outputs move {steps.max():.0f} ns at {recording.times[steps.argmax()]:.3f}")

    def judge_muting(self, receiver, recording):
        unlocked = lasted(self.truth.clocks.state[self.truth.run.place[receiver]] == UNLOCKED) > self.registers.heard * 1000
        times = recording.times[:-1][recording.sound[recording.samples[:-1]].any(axis=1)]
        self.truth.figures["muted_ms"] += int(unlocked[span(*recording.times[[0, -1]])].sum())
        for t in times[unlocked[(times * 1000).astype(int).clip(0, self.truth.length - 1)]][:1]:
            self.truth.breaks("D8", f"{receiver} sounds at {t:.3f}, though it is unlocked")

    def judge_alignment(self):
        truth, clocks = self.truth, self.truth.clocks
        for output, (one, other) in itertools.product(STEADY, itertools.combinations(RECEIVERS, 2)):
            pair = [truth.run.place[one], truth.run.place[other]]
            error = np.nan_to_num(np.abs(signed(self.places[one, output] - self.places[other, output])))
            apart = lasted(error > (24 if truth.native else 1)) > 1
            locked = ((clocks.state[pair] == LOCKED) & ~clocks.marked[pair]).all(axis=0)
            joined = lasted(clocks.sound[pair[0]] == clocks.sound[pair[1]]) > 2000
            apart[truth.at(truth.end):] = False
            truth.figures["echo_ms"] = max(truth.figures["echo_ms"], int(apart.sum()))
            for promise, limit, when in ("B8", None, apart & locked), ("D17", None, apart & joined), ("B8", "L10",
                                                                                                      apart):
                if when.any():
                    truth.breaks(promise,
                                 f"{one} and {other} are up to {error[when].max():.1f} samples apart on output "
                                          f"{output}, for {when.sum()} ms from {when.argmax() / 1000}", limit)

    def judge(self):
        for receiver in RECEIVERS:
            recorded = np.zeros(self.truth.length, bool)
            for recording in self.recordings(receiver):
                recorded[span(recording.times[0], recording.times[-1])] = True
                self.judge_steps(receiver, recording)
                if receiver == self.truth.record["muting"]:
                    self.judge_muting(receiver, recording)
                for output in range(1, recording.sound.shape[1] + 1):
                    self.judge_output(receiver, output, recording)
                for output in STEADY:
                    self.judge_gaps(receiver, output, recording, *self.on_the_grid(receiver, output, recording))
            excused = np.any(list(self.excuses(receiver, receiver, True).values()), axis=0)
            missing = ~recently(recorded | excused, 0, 0.3)[:self.truth.at(self.truth.end)]
            if missing.any():
                self.truth.breaks("B4",
                                  f"{receiver} has no recording for {missing.sum()} ms from {missing.argmax() / 1000}")
        self.judge_alignment()
        self.judge_verdicts()
