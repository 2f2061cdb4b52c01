"""The three ways to run a test that cannot be in lockstep (journal/test-pairs.md).

- `content` asks only whether the result is right. It has the longest latency, and waits for minutes.
- `deadlines` has the real limits, and runs the same programs on a fake clock that waits for them (tests/fake_clock).
- `realtime` has the real limits on the real clock, so it also asks whether this host is punctual.
"""

import contextlib
import mmap
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from product import CORVANE

PATIENCE_S = int(os.environ.get("PATIENCE_S", 300))

# These say how soon a thing must happen, so a content test leaves them to its twin.
PROMISES_WITH_DEADLINES = ("election", "status", "rejoin")

# Whatever becomes of the test, nothing that it started outlives it.
TETHER = ("setpriv", "--pdeathsig", "KILL")


def awake_children(parents):
    lists = (file for parent in parents for file in Path(f"/proc/{parent}/task").glob("*/children"))
    children = [int(child) for file in lists for child in file.read_text().split()]
    return [child for child in children if ") T " not in Path(f"/proc/{child}/stat").read_text()]


class Pace:
    """The real clock. If it is `strict`, waits have their real limits."""

    prefix = ()  # for a command that is to keep this clock's time

    def __init__(self, latency_ms, strict):
        self.latency_ms, self.strict = latency_ms, strict

    def show(self, text):
        """A show file that was written for 100 ms, at this latency."""
        assert 'latency = "100ms"' in text
        return text.replace('latency = "100ms"', f'latency = "{self.latency_ms}ms"')

    def time(self):
        return time.time()

    def elapsed(self):
        """For waits, which a step of the time of day must not use up."""
        return time.monotonic()

    def sleep(self, seconds):
        time.sleep(max(0, seconds))

    def compare_clocks(self):
        """The machine's crystal, and how far its time of day is ahead of that, in nanoseconds."""
        clocks = (time.CLOCK_MONOTONIC_RAW, time.CLOCK_REALTIME, time.CLOCK_MONOTONIC_RAW)
        reads = [[time.clock_gettime_ns(clock) for clock in clocks] for _ in range(20)]
        before, day, after = min(reads, key=lambda read: read[2] - read[0])
        return before, day - (before + after) // 2

    def held(self):
        """On the fake clock, time passes in this block only during sleep()."""
        return contextlib.nullcontext()

    def limit(self, seconds):
        """In this clock's time."""
        return seconds if self.strict else PATIENCE_S

    def timeout(self, seconds):
        """In real time."""
        return self.limit(seconds)

    def wait_for(self, probe, seconds, explain=lambda: ""):
        """The first true answer of `probe`, which is due within `seconds`."""
        deadline = self.elapsed() + self.limit(seconds)
        while True:
            overdue = self.elapsed() >= deadline
            if answer := probe():
                return answer
            assert not overdue, explain()
            self.sleep(0.05)

    def settle(self, seconds, holds, explain=lambda: ""):
        """For what must be so after `seconds`, as the test then asserts. A content test also waits until it is."""
        self.sleep(seconds)
        if not self.strict:
            self.wait_for(holds, seconds, explain)

    def assert_holds(self, run, *exercised):
        """Run.assert_holds(), for the promises that this pace judges."""
        if self.strict:
            return run.assert_holds(*exercised)
        assert run.code in (0, 1), run.stderr + run.stdout
        assert set(run.report["violations"]) <= set(PROMISES_WITH_DEADLINES), run.stdout
        assert run.code == 0 or run.report["violations"], run.stderr + run.stdout
        assert all(run.report["promises"][name] == "held" for name in exercised if name not in PROMISES_WITH_DEADLINES)

    def stop(self, seconds, *parents):
        """Stops these processes and their children for a while. A child that was stopped already stays so."""
        with self.held():
            self.send(signal.SIGSTOP, parents)
            children = awake_children(parents)
            self.send(signal.SIGSTOP, children)
            self.sleep(seconds)
            self.send(signal.SIGCONT, [*children, *parents])

    def send(self, number, processes):
        for process in processes:
            os.kill(process, number)


class FakeClock(Pace):
    NOW, LIMIT, BOOTED = 0, 1, 2  # the first fields of SharedClock

    def __init__(self, file, driver):
        super().__init__(100, strict=True)
        self.driver = driver
        library = Path(CORVANE).with_name("libfake_clock_preload.so").resolve(strict=True)
        self.prefix = ("env", f"FAKE_CLOCK={file}", f"LD_PRELOAD={library}")
        with file.open("r+b") as opened:
            self.fields = memoryview(mmap.mmap(opened.fileno(), 24)).cast("q")
        self.await_reading(1)

    def await_reading(self, nanoseconds):
        moved_at, last = time.monotonic(), 0
        while (now := self.fields[self.NOW]) < nanoseconds:
            if now != last:
                moved_at, last = time.monotonic(), now
            assert self.driver.poll() is None and time.monotonic() < moved_at + PATIENCE_S, "a program holds the fake clock"
            time.sleep(0.005)

    def time(self):
        return self.fields[self.NOW] / 1e9

    elapsed = time

    def sleep(self, seconds):
        until = self.fields[self.NOW] + round(max(0, seconds) * 1e9)
        if self.fields[self.LIMIT]:
            self.fields[self.LIMIT] = until
        self.await_reading(until)

    def compare_clocks(self):
        return self.fields[self.NOW] - self.fields[self.BOOTED], self.fields[self.BOOTED]

    @contextlib.contextmanager
    def held(self):
        outer = self.fields[self.LIMIT]
        self.fields[self.LIMIT] = self.fields[self.NOW]
        try:
            yield
        finally:
            if not outer:
                self.fields[self.LIMIT] = 0

    def timeout(self, seconds):
        return PATIENCE_S

    def send(self, number, processes):
        """From a process on the clock, so that the clock knows not to wait for those that are stopped."""
        if processes:
            subprocess.run([*self.prefix, "sh", "-c", f'kill -{number.name[3:]} "$@"', "sh", *map(str, processes)], check=True)


CONTENT, REALTIME = Pace(2000, strict=False), Pace(100, strict=True)


@contextlib.contextmanager
def open_pace(name, folder):
    if name != "deadlines":
        yield {"content": CONTENT, "realtime": REALTIME}[name]
        return
    file = folder / "fake-clock"
    file.write_bytes(bytes(24))
    with subprocess.Popen([*TETHER, Path(CORVANE).with_name("fake_clock"), file]) as driver:
        try:
            yield FakeClock(file, driver)
        finally:
            driver.kill()


def paces(*names, group=None):
    """Parameters for a fixture: these paces, or else all. The tests of a `group` share one run of it."""

    def marks(name):
        return [pytest.mark.realtime] * (name == "realtime") + [pytest.mark.xdist_group(f"{group}-{name}")] * bool(group)

    return [pytest.param(name, marks=marks(name)) for name in names or ("content", "deadlines", "realtime")]


def at_paces(*names):
    """Runs a test at each, by way of the `pace` fixture."""
    return pytest.mark.parametrize("pace", paces(*names), indirect=True)


at_every_pace = at_paces()

# For tests that no latency can shield from a stall on the real clock. The fake clock checks their content too.
at_real_limits = at_paces("deadlines", "realtime")
