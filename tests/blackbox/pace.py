"""The two ways to run a test that cannot be in lockstep (journal/test-pairs.md).

`content` asks only whether the result is right, so it has the longest latency and waits for minutes. `realtime` also
asks whether this host is punctual. The deadlines themselves are checked on a fake clock, in tests/deadlines.
"""

import time
from dataclasses import dataclass

import pytest

PATIENCE_S = 300


@dataclass(frozen=True)
class Pace:
    realtime: bool
    latency_ms: int

    def show(self, text):
        """A show file that was written for 100 ms, at this latency."""
        assert 'latency = "100ms"' in text
        return text.replace('latency = "100ms"', f'latency = "{self.latency_ms}ms"')

    def limit(self, seconds):
        """For a wait that must end within `seconds` on a punctual host."""
        return seconds if self.realtime else PATIENCE_S

    def settle(self, seconds, holds):
        """A punctual host gets `seconds`, after which the test asserts. Any other is also waited for until `holds()`."""
        time.sleep(seconds)
        deadline = time.monotonic() + PATIENCE_S
        while not (self.realtime or holds() or time.monotonic() > deadline):
            time.sleep(0.1)


CONTENT, REALTIME = Pace(False, 2000), Pace(True, 100)
PACES = [pytest.param(CONTENT, id="content"), pytest.param(REALTIME, id="realtime", marks=pytest.mark.realtime)]
