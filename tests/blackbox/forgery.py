"""Edits a copy of a real run's evidence, as docs/reference/evidence.md describes it, and has `check` judge the result."""

import gzip
import json
import shutil

from product import Run, corvane

SECOND = 10**9


def stamp_at(manifest, seconds):
    """The first sample of the packet captured at about that time."""
    return (manifest["show"]["start"] // 10**6 + round(seconds * 1000)) * 48


class Forgery:
    """A record is a list: its time, its word, then its fields, with numbers as numbers."""

    def __init__(self, run, folder):
        self.out = folder / "forged"
        shutil.copytree(run.out / "evidence", self.out / "evidence")
        for packed in list(self.out.rglob("*.gz")):
            packed.with_suffix("").write_bytes(gzip.decompress(packed.read_bytes()))
            packed.unlink()
        self.manifest = json.loads((self.out / "evidence" / "manifest.json").read_text())
        self.edited = {}

    def file(self, witness):
        return self.out / "evidence" / ("conductor.txt" if witness == "conductor" else f"nodes/{witness}.txt")

    def records(self, witness):
        """All of them, to be changed in place."""
        if witness not in self.edited:
            lines = self.file(witness).read_text().splitlines()[:-1]
            self.edited[witness] = [[int(f) if f.lstrip("-").isdigit() else f for f in line.split()] for line in lines]
        return self.edited[witness]

    def find(self, witness, word, start=0, end=10**6):
        found = [r for r in self.records(witness) if r[1] == word and start * SECOND <= r[0] < end * SECOND]
        assert found, f"{witness} has no {word} from {start} s to {end} s"
        return found

    def remove(self, witness, doomed):
        self.records(witness)[:] = [r for r in self.records(witness) if r not in doomed]

    def add(self, witness, *record):
        self.records(witness).append(list(record))

    def say(self, node, start, end, state, grandmaster=None):
        """Makes `node` claim `state` from `start` until `end`."""
        for status in self.find(node, "status", start, end):
            status[2] = state
            status[5] = grandmaster or status[5]

    def identity(self, node):
        return 0x020000FFFE000001 + [each["name"] for each in self.manifest["show"]["nodes"]].index(node)

    def bend_clock(self, node, start, by_ns, over_s):
        """From `start` on, the clock smoothly gains `by_ns`."""
        for clock in self.find(node, "clock", start):
            clock[2] += round(by_ns * min(1, (clock[0] / SECOND - start) / over_s))

    def single_out(self, node, seconds):
        """Splits the run of a node's one route around the packet of that time, and returns that packet's record."""
        stamp = stamp_at(self.manifest, seconds)
        run = next(r for r in self.find(node, "played") if r[9] <= stamp < r[9] + r[8])
        before, after = stamp - run[9], run[9] + run[8] - stamp - 48
        self.remove(node, [run])
        for offset, samples in (0, before), (before + 48, after), (before, 48):
            if samples:
                self.add(node, *run[:8], samples, run[9] + offset, run[10] + offset, *run[11:])
        return self.records(node)[-1]

    def lose(self, node, seconds, cause="lost"):
        """The packet of that time is not played, and its gap is duly reported."""
        packet = self.single_out(node, seconds)
        self.records(node).pop()
        self.add(node, packet[0], "gap", packet[2], packet[4], packet[9] // 48, 1, cause)
        return packet

    def check(self, *options):
        """Seals each edited file afresh, so that only the planted fault can give it away."""
        for witness, records in self.edited.items():
            records.sort(key=lambda r: (r[0], r[1] == "end"))
            sealed = records + [[records[-1][0], "sealed", len(records)]]
            self.file(witness).write_text("".join(" ".join(map(str, r)) + "\n" for r in sealed))
        done = corvane("check", self.out, *options)
        return Run(self.out, done.returncode, done.stdout, done.stderr)
