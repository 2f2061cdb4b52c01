"""Says where the time went in a run of `corvane rehearse --installed --profile`, in about 1,300 characters.

    /usr/bin/python3 bench/festival_profile.py DIR

docs/lab/installed-rehearsal.md explains the lines.
"""

import json
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

Json = dict[str, Any]

LATE, LENGTH, WAITED = range(3)  # a thread's measures
STOLEN, LONGEST_BUSY, LONGEST_SLICE, RAN = range(4)  # a core's columns. From RAN on, one for each kind of thread
SENDERS = ("sender", "desk")
RECEIVERS = ("receiver", "desk")
REAL_TIME = ("switch", "desk", "sender", "receiver", "standby", "control")
COLD_START_S = 4
MOST_MOMENTS = 3

# The watcher takes each core this often at least, so a longer slice means that nothing could interrupt it.
LONGEST_WATCH_MS = 4


def slashed(values: Any, digits: int = 1) -> str:
    return "/".join(f"{value:.{digits}f}" for value in values)


class Profile:
    def __init__(self, folder: Path) -> None:
        self.report: Json = json.loads((folder / "report.json").read_text())
        self.data: Json = json.loads((folder / "profile.json").read_text())
        self.slot_s: float = self.data["slot_s"]
        self.first_slot = round(COLD_START_S / self.slot_s)
        self.slots = min(len(core["us"]) for core in self.data["cores"]) - 1
        self.cores = {core["core"]: core for core in self.data["cores"]}
        self.ms = {number: np.array(core["us"][: self.slots]) / 1e3 for number, core in self.cores.items()}
        for thread in self.data["threads"]:
            thread["worst"] = np.zeros((self.slots, 3))
            for slot, *worst in thread["worst_ms"]:
                if slot < self.slots:
                    thread["worst"][slot] = worst

    def threads(self, *kinds: str) -> list[Json]:
        return [thread for thread in self.data["threads"] if thread["kind"] in kinds]

    def share(self, core: int, *kinds: str) -> Any:
        """Of each slot, in percent."""
        return self.ms[core][:, [RAN + self.data["kinds"].index(kind) for kind in kinds]].sum(axis=1) / self.slot_s / 10

    def phases(self) -> str:
        def spread(field: str, *kinds: str) -> str:
            times = [thread[field] for thread in self.threads(*kinds) if thread[field] is not None]
            return slashed(np.percentile(times, [50, 90, 100]), 2) if times else "-"

        return (
            f"s, half/90%/last: start {spread('first_turn_s', 'control')} lock {spread('locked_s', 'control')}"
            f" play {spread('first_packet_s', *RECEIVERS)}"
        )

    def stages(self) -> str:
        def spread(measure: int, *kinds: str) -> str:
            if not self.threads(*kinds):
                return "-"
            counts = np.cumsum(sum(np.array(thread["counts"][measure]) for thread in self.threads(*kinds)))
            bins = np.searchsorted(counts, np.array([0.5, 0.99, 0.9999]) * counts[-1])
            return slashed(np.array(self.data["bin_ends_us"])[bins] / 1e3)

        return (
            f"ms, p50/p99/p99.99: sender late {spread(LATE, *SENDERS)} in switches {spread(WAITED, 'switch')}"
            f" until read {spread(WAITED, *RECEIVERS)} (reader late {spread(LATE, *RECEIVERS)}) turn {spread(LENGTH, *RECEIVERS)}"
        )

    def kinds(self) -> str:
        parts = []
        for kind in self.data["kinds"][1:]:
            ran = sum(self.share(core, kind)[self.first_slot :].mean() for core in self.cores) / 100
            accounts = [each for each in self.data["accounts"] if each["kind"] == kind and each["s"] > 0]
            runnable = sum(each["runnable_s"] / each["s"] for each in accounts)
            on_disk = sum(each["looks_on_disk"] / each["looks"] for each in accounts)
            parts.append(f"{kind} {slashed([ran, runnable, on_disk])}/{len(accounts)}" if accounts else f"{kind} {ran:.1f}")
        return "threads running/runnable/on disk/all: " + " ".join(parts)

    def loads(self) -> str:
        shares = [self.share(core, *REAL_TIME)[self.first_slot :] for core in self.cores]
        stolen = np.array([ms[self.first_slot :, STOLEN].sum() / 1e3 for ms in self.ms.values()])
        lost = sum(core["lost"] for core in self.cores.values())
        return (
            f"real-time %: {' '.join(f'{share.mean():.0f}' for share in shares)}; slots over 90%: {sum((each > 90).sum() for each in shares)};"
            f" withheld s, median/most of a core: {slashed([np.median(stolen), stolen.max()])}" + (f"; {lost} records lost" if lost else "")
        )

    def cause(self, core: int, slot: int) -> str:
        """What the core was doing in that slot and the one before."""
        near = slice(max(0, slot - 1), slot + 1)
        ms = self.ms[core][near]
        longest = ms[:, LONGEST_SLICE].argmax()
        text = f"c{core} rt{self.share(core, *REAL_TIME)[near].max():.0f}% busy {ms[:, LONGEST_BUSY].max():.0f}"
        if ms[longest, LONGEST_SLICE] > min(self.report["latency_ms"] / 5, LONGEST_WATCH_MS) + 1:
            text += f" held {ms[longest, LONGEST_SLICE]:.0f} by {self.cores[core]['longest_by'][near][longest][:22]}"
        stolen = self.ms[core][near.start : slot + 2, STOLEN].sum()
        return text + (f" stolen {stolen:.0f}" if stolen else "")

    def latest(self, slots: slice, *kinds: str) -> str:
        """Names the thread of these kinds whose turn was latest or longest."""
        late = [(each["worst"][slots, :WAITED].max(axis=1), each) for each in self.threads(*kinds)]
        if not any(delays.max() >= self.report["latency_ms"] / 5 for delays, _ in late):
            return ""
        delays, thread = max(late, key=lambda each: each[0].max())
        slot = slots.start + int(delays.argmax())
        core = max(thread["cores"], key=lambda each: self.ms[each][slot, LONGEST_SLICE])
        return f" {thread['node']} {delays.max():.0f} ({self.cause(core, slot)})"

    def moments(self) -> Iterator[str]:
        """The bursts of gaps in which a packet waited longest, or else such slots."""
        waited = np.max([thread["worst"][:, WAITED] for thread in self.threads(*RECEIVERS)], axis=0)
        spans = [slice(max(0, int(begin / self.slot_s) - 1), int(end / self.slot_s) + 2) for begin, end in self.report["missed_bursts_s"]]
        spans = [span for span in spans if span.start < self.slots]
        word = "gaps" if spans else "slow"
        spans = spans or [slice(slot, slot + 1) for slot in range(self.first_slot, self.slots)]
        for span in sorted(spans, key=lambda each: -waited[each].max())[:MOST_MOMENTS]:
            who = "".join(self.latest(span, *kinds) for kinds in (("switch",), SENDERS, ("receiver",)))
            yield f"{word} at {span.start * self.slot_s:.1f} s, late ms:{who}"

    def describe(self) -> Iterator[str]:
        if self.slots <= self.first_slot:
            yield "the run was too short to profile"
            return
        yield from (self.phases(), self.stages(), self.kinds(), self.loads())
        yield from self.moments()


if __name__ == "__main__":
    print(*Profile(Path(sys.argv[1])).describe(), sep="\n")
