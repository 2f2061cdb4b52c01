"""When the machine itself stood still, by the word of a witness that is no part of the product.

A virtual machine may be stopped for longer than the latency, and nothing plays through that. So a test lets a packet
be missed in one case: of the 100 ms before its deadline, most cores were withheld for over half. test_host.py holds the
plant to the shorter pauses that this would excuse. A host may also make its cores crawl, which no test can imitate, so
that counts only where it outlasts those pauses. Each case is printed at the end (journal/stopped-machine.md).
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

LATENCY_MS = 100
ENOUGH_MS = 50
LONGEST_STOP_TO_SURVIVE_MS = 75
LONGEST_CRAWL_MS = 300
WITNESSES_OF_A_CRAWL = 2

# A test that stops the plant itself demands more, and the machine may lengthen that stop.
ENOUGH_BESIDE_OUR_OWN_MS = 15


def in_each_latency(marks):
    total = np.cumsum(marks, axis=1, dtype=np.int32)
    return total[:, LATENCY_MS:] - total[:, :-LATENCY_MS]


class Host:
    def __init__(self):
        self.witness = None
        self.cores = sorted(os.sched_getaffinity(0))
        self.blamed = []
        self.own_stops = []

    def watch(self, program):
        """Until this is called, nothing is laid at the machine's door."""
        if not self.witness:
            self.log = tempfile.NamedTemporaryFile("a", prefix="witness-")
            self.cores = sorted(os.sched_getaffinity(0))
            self.witness = subprocess.Popen([program], stdin=subprocess.PIPE, stdout=self.log)

    def close(self):
        if self.witness:
            self.witness.communicate()
            self.log.close()
            self.witness = None

    def withheld_ms(self, since, until, crawls=False, besides=()):
        """A row for each core: at each millisecond between two Unix times, how much of the 100 before it was withheld."""
        first, length = int(since * 1000) - LATENCY_MS, round((until - since) * 1000) + LATENCY_MS
        marks, crawling = np.zeros((2, len(self.cores), length), bool)
        for line in Path(self.log.name).read_text().split("\n")[:-1] if self.witness else ():
            core, *span, crawled = map(int, line.split())
            start, end = (max(0, round(ns / 1e6) - first) for ns in span)
            (crawling if crawled else marks)[self.cores.index(core), start:end] = True
        for span in besides:
            start, end = (max(0, round(unix * 1000) - first) for unix in span)
            marks[:, start:end] = True
        if not crawls:
            return in_each_latency(marks)
        # An idle core meets a crawl only now and then. So one that met it at all is taken to have had the whole of it.
        whole = marks | (crawling.sum(axis=0) >= WITNESSES_OF_A_CRAWL)
        return np.where(in_each_latency(crawling) > 0, in_each_latency(whole), in_each_latency(marks))

    def most_cores_lost_ms(self, since, until, **counting):
        """The same in one row: what over half of the cores lost at least."""
        return np.sort(self.withheld_ms(since, until, **counting), axis=0)[(len(self.cores) - 1) // 2]

    def hopeless(self, since, until):
        """For the deadline at each millisecond between two Unix times, whether the machine left too little time for it."""
        hopeless = self.most_cores_lost_ms(since, until) > LATENCY_MS - ENOUGH_MS
        hopeless |= self.in_a_long_crawl(since, len(hopeless))
        if self.own_stops:
            together = self.most_cores_lost_ms(since, until, besides=self.own_stops)
            hopeless |= together > LATENCY_MS - ENOUGH_BESIDE_OUR_OWN_MS
        return hopeless

    def in_a_long_crawl(self, since, length):
        """Only one that outlasts the stops which test_host.py demands be survived, and that ends."""
        lost = self.most_cores_lost_ms(since - 1, since + length / 1000 + 1, crawls=True)
        starved = lost > LONGEST_STOP_TO_SURVIVE_MS
        for start, end in np.flatnonzero(np.diff(starved, prepend=False, append=False)).reshape(-1, 2):
            starved[start:end] = end - start <= LONGEST_CRAWL_MS
        return starved[1000 : 1000 + length]

    def hopeless_at(self, deadlines):
        """The same for some Unix times, in any order."""
        since = np.floor(deadlines.min())
        return self.hopeless(since, deadlines.max() + 1)[((deadlines - since) * 1000).astype(int)]

    def testimony(self, deadlines):
        """For a failure's message: what the witness saw before the worst explained of these Unix times."""
        since = np.floor(deadlines.min())
        seen = self.withheld_ms(since, deadlines.max() + 1, crawls=True)[:, ((deadlines - since) * 1000).astype(int)]
        least = np.median(seen, axis=0).argmin()
        return f"of the 100 ms before {deadlines.flat[least]:.3f}, each core stood or crawled for: {seen[:, least].tolist()}"

    def unexplained(self, report):
        """Those stretches of a run's missed deadlines that the machine does not account for in full."""
        began = report["began_unix_s"]
        spans = report["missed_deadlines_s"]
        return [span for span in spans if not self.hopeless(began + span[0], began + span[1]).all()]

    def account_of(self, report):
        spans = self.unexplained(report) if report["world"] == "rig" else []
        return "".join(self.testimony(report["began_unix_s"] + np.arange(*span, 0.001)) + "\n" for span in spans[:5])

    def broke(self, report):
        """Whether the machine, and nothing else, broke whatever is broken in this report."""
        only_gaps = all(found["count"] == found["for_gaps"] for found in report["violations"].values())
        as_declared = report["world"] == "rig" and report["latency_ms"] == LATENCY_MS
        if not (as_declared and only_gaps and report["missed_deadlines_s"]) or self.unexplained(report):
            return False
        self.blame(f"{report['avoidable_gaps']} packets, and so {' and '.join(report['violations'])}")
        return True

    def made_all_gaps(self, route, running_s):
        """The same for a running plant's counters, which give the number of a route's gaps, and when it told of the last."""
        now = time.time()
        began = now - running_s
        told = began + route["last_gap"]["at_s"]
        if route["gaps"] > self.hopeless(began, now).sum() or not self.hopeless(told - 0.5, told).any():
            return False
        self.blame(f"{route['gaps']} packets at {route['receiver']}")
        return True

    def blame(self, loss):
        line = f"{os.environ.get('PYTEST_CURRENT_TEST')}: {loss}"
        if line not in self.blamed:
            self.blamed.append(line)


HOST = Host()
