"""Judges a night of venue.py by its recordings. From the nodes' own evidence it takes only gap reports and clock readings."""
import collections
import itertools
import json
import zlib

import numpy as np
from outside.clocks import lasted
from outside.plant import LOOP, corvane

from .sound import signed
from .truth import Finding
from .venue import AMPS, JACKED, LATENCY_MS, MARKS, OUTPUTS, PATCHED, REMOVED, SENDERS

LATENCY, LOST_TO_A_KILL, RECOVERY, PLACE_SLACK = LATENCY_MS / 1000, 1.6, 3.5, 96


def read_evidence(folder):
    """A kill can tear the last gzip member."""
    said = collections.defaultdict(list)
    for path in sorted(folder.glob("evidence/*.txt.gz")):
        packed, text = path.read_bytes(), b""
        while packed:
            member = zlib.decompressobj(31)
            text, packed = text + member.decompress(packed), member.unused_data
        for t, word, *fields in (line.split() for line in text.decode().split("\n")[:-1]):
            said[word].append([int(t), *(int(f) if f.lstrip("-").isdigit() else f for f in fields)])
    return said


class Life:
    """An amplifier's recording, whose header has no length if it was killed. `first` is its first sample's count."""

    def __init__(self, folder, life):
        self.host, self.name, self.said = life["host"], life["folder"], read_evidence(folder / life["folder"])
        stem, width = folder / life["folder"] / life["host"], 3 * PATCHED
        raw = stem.with_suffix(".wav").read_bytes().partition(b"data")[2][4:] if self.said["played"] else b""
        raw = np.frombuffer(raw, np.uint8, len(raw) // width * width).reshape(-1, PATCHED, 3).astype(np.int32)
        self.sound, self.on, self.off = raw[..., 0] | raw[..., 1] << 8 | raw[..., 2] << 16, life["on"], life["off"]
        lines = stem.with_suffix(".csv").read_text().split("\n")[1:-1] if len(raw) else []
        rows = np.array([line.split(",") for line in lines], np.int64).reshape(-1, 2)
        self.rows = rows[rows[:, 0] + 48 <= len(raw)]
        self.times, self.until = self.rows[:, 1] / 1e9, self.off - (LOST_TO_A_KILL if life["killed"] else 0.15)
        if len(self.rows):
            readings = dict(self.said["clock"]) | dict(self.said["sample-clock"])
            sample, t = map(int, self.rows[min(500, len(self.rows) - 1)])
            nearest = min(readings, key=lambda each: abs(each - t))
            self.first = (readings[nearest] + t - nearest) * 48 // 10**6 - sample

    def time_of(self, sample):
        return float(np.interp(sample, self.rows[:, 0], self.times))


class VenueJudge:
    def __init__(self, folder):
        self.folder, self.record = folder, json.loads((folder / "venue.json").read_text())
        self.findings, self.figures, self.episodes = [], collections.Counter(), self.record["episodes"]
        self.lives = [Life(folder, each) for each in self.record["lives"] if each["host"] in AMPS]

    def breaks(self, promise, t, what, limit=None):
        during = [each for each in self.episodes if each["begin"] <= t][-1:]
        events = [[round(when - t, 2), *words] for each in during for when, *words in each["events"]]
        self.findings.append(Finding(promise, limit, f"{what}, at {t:.3f}, after {events}"))

    def counts(self, promise, t):
        """Every kill leaves a hole in a real show's evidence, which `corvane check` lists with the breaches."""
        return promise != "evidence"

    def judge_samples(self, life, output):
        heard, where = life.sound[:, output - 1], f"{life.name}:{output}"
        wrong = (heard != 0) & (heard // LOOP != MARKS[OUTPUTS[output]])
        if wrong.any():
            self.breaks("D5", life.time_of(wrong.argmax()),
                        f"{where} plays {wrong.sum()} samples of {sorted(set(heard[wrong] // LOOP))[:5]}")
        at = np.flatnonzero((heard != 0) & ~wrong)
        moved, apart = signed(np.diff(heard[at] - at)), np.diff(at)
        self.figures["samples"] += len(at)
        for i in np.flatnonzero(moved)[:50]:
            t = life.time_of(at[i + 1])
            if moved[i] + apart[i] <= 0:
                self.breaks("B1", t, f"{where} repeats {1 - moved[i] - apart[i]:.0f} samples")
            elif apart[i] == 1:
                self.breaks("B10", t, f"{where} skips {moved[i]:.0f} samples")

    def judge_places(self, output):
        """Against the machine's clock, a stream's place is the same on every amplifier, all night."""
        places = []
        for life in self.lives:
            heard = life.sound[life.rows[:, 0], output - 1]
            own = heard // LOOP == MARKS[OUTPUTS[output]]
            places.append((life, life.times[own], (heard[own] - life.times[own] * 48000) % LOOP))
        usual = np.median(np.concatenate([each[2] for each in places]))
        for life, times, place in places:
            error = np.abs(signed(place - usual))
            self.figures["places_checked"] += len(error)
            if error.max(initial=0) > PLACE_SLACK:
                self.breaks("D1", times[error.argmax()], f"{life.name}:{output} is {error.max():.0f} samples out of place")

    def judge_gaps(self, life, output):
        """From its first sound on, each millisecond of an output is sound, or is in one report."""
        silent, reported = life.sound[life.rows[:, 0] + 24, output - 1] == 0, np.zeros(len(life.rows), int)
        middles = (life.first + life.rows[:, 0] + 24) // 48 - LATENCY_MS
        for _, gap_output, _, first, packets, _ in life.said["gap"]:
            reported += (gap_output == output - 1) & (first <= middles) & (middles < first + packets)
        judged = np.maximum.accumulate(~silent) & (life.times < min(life.until, self.record["end"]))
        for begin, end in self.record["dead_servers"] if life.host == JACKED else ():
            # The recording is made before the sound server. While that is dead all is silence, and near then it may be.
            silent |= (begin + 0.2 < life.times) & (life.times < end)
            silent |= (begin - 0.2 < life.times) & (life.times < end + 1) & (reported > 0)
        self.figures["gap_ms"] += int((judged & silent).sum())
        for wrong, what in (silent & (reported == 0), "unreported"), (reported + ~silent > 1, "falsely reported"):
            if (long := lasted(judged & wrong) > 1).any():
                self.breaks("B5", life.times[long.argmax()], f"{life.name}:{output} has {(judged & wrong).sum()} ms {what}")
        return silent

    def judge_silence(self, life, output, silent):
        """Only a fault on both legs, or at one end, may silence an output."""
        ends, owed = {life.host, SENDERS.get(OUTPUTS[output], "dj")}, silent & (life.times > self.record["begin"])
        for each in (each for each in self.episodes if ends & set(each["harmed"])):
            owed &= (life.times < each["begin"]) | (life.times > each["end"] + RECOVERY)
        owed &= life.times < min(life.until, self.record["end"])
        stalled = np.zeros(len(owed), bool)
        for begin, end in self.record["stalls"]:
            stalled |= (begin < life.times) & (life.times < end + 2 * LATENCY)
        for limit, when in (None, owed & ~stalled), ("L2", owed & stalled):
            if when.any():
                self.breaks("B4", life.times[when.argmax()], f"{life.name}:{output} is silent for {when.sum()} ms", limit)

    def judge_dead_servers(self):
        for (begin, end), read in itertools.product(self.record["dead_servers"], self.record["health"]):
            if begin + 2.5 < read["sent"] and read["got"] < end and read["reply"]["verdict"] == "protected":
                self.breaks("D55", read["got"], "it is protected with no sound server")

    def judge_patches(self):
        """From its acknowledgement until the next is asked for, a patch's stream is the only one that is heard."""
        patches = self.record["patches"]
        self.figures["requests"] = len(patches)
        for patch, until in zip(patches, [each["asked"] for each in patches[1:]] + [self.record["end"]]):
            if patch.get("outcome") != "acknowledged":
                self.breaks("D28", patch["asked"], f"a patch that nothing overtook ends as {patch.get('outcome')}")
            for life in self.lives if "got" in patch else ():
                during = (patch["got"] + LATENCY + 0.01 < life.times) & (life.times < until + LATENCY - 0.15)
                if wrong := set(life.sound[life.rows[during, 0], PATCHED - 1] // LOOP) - {0, MARKS[patch["stream"]]}:
                    self.breaks("D21", patch["got"], f"{life.name} plays {wrong} after {patch}")

    def judge_removal(self):
        removal, life = self.record["removal"], [each for each in self.lives if each.host == REMOVED][-1]
        if removal.get("outcome") != "acknowledged":
            self.breaks("D43", removal["got"], f"the removal of {REMOVED} from a whole plant is {removal}")
        elif life.sound[life.rows[life.times > removal["got"] + LATENCY + 0.1, 0]].any():
            self.breaks("D47", removal["got"], f"{REMOVED} plays on, though it was removed")

    def judge_alarms(self):
        for each in (each for each in self.episodes if each["kind"] == "copy" and "controller" in each["events"][0]):
            reads = [read["reply"] for read in self.record["health"] if each["begin"] < read["got"] < each["end"] + 2]
            if reads and not any(alarm["cause"] == "duplicate" for read in reads for alarm in read["alarms"]):
                self.breaks("D50", each["end"], "two boxes claimed one node, and no alarm said so")

    def judge(self):
        for host, code, life in self.record["deaths"]:
            self.breaks("D76", 0, f"{life} ended unbidden, with {code}")
        for life in self.lives:
            if (wait := min([life.off, *life.times[:1]]) - life.on) > 10:
                self.breaks("D15", life.on, f"{life.name} has no time to play by for {wait:.0f} s")
            for t, state, *_ in life.said["status"]:
                if state == "locked":
                    self.breaks("D75", t / 1e9, f"{life.name} says locked on the kernel's stamps")
        self.lives = [life for life in self.lives if len(life.rows)]
        for life, output in itertools.product(self.lives, OUTPUTS):
            self.judge_samples(life, output)
            self.judge_silence(life, output, self.judge_gaps(life, output))
        for output in (output for output, stream in OUTPUTS.items() if stream in SENDERS):
            self.judge_places(output)
        self.judge_dead_servers()
        self.judge_alarms()
        self.judge_patches()
        self.judge_removal()
        self.figures["faults"] = sum(event[1] != "mended" for each in self.episodes for event in each["events"])
        checked = corvane("check", self.folder)
        if "held" in json.loads((self.folder / "report.json").read_text())["promises"].values() and any(
                life["killed"] and life["host"] != "copy" for life in self.record["lives"]):
            self.breaks("D90", 0, f"the evidence has holes, and a promise is held: {checked.stdout}")
        return self
