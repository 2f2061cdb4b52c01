"""Plays the short nights of test_two_times.py on the program in $CORVANE, and prints what the crowd would hear.

Run it with PYTHONPATH=tests/blackbox, once for each design (journal/two-times.md).
"""

import re
import tempfile
from pathlib import Path

from product import rehearse
from test_two_times import SIM, blackout, drift, two_fields

NIGHTS = {f"blackout, {error}": blackout(error, duration=40) for error in ("37ms", "-37ms", "1h", "-1h")}
NIGHTS |= {"split, 2 ms": drift("all"), "timing alone cut, 2 ms": drift("timing")}

for name, scenario in NIGHTS.items():
    with tempfile.TemporaryDirectory() as folder:
        run = rehearse(Path(folder), two_fields(Path(folder)), scenario, *SIM, "--voters", "few", timeout=60)
        text = (run.out / "evidence" / "nodes" / "far-amp-4.txt").read_text()
        main, crowd = (sum(map(int, re.findall(rf" played {n} \d \d \d intact \d (\d+)", text))) // 48 for n in (0, 1))
        broken = [promise for promise, verdict in run.report["promises"].items() if verdict == "broken"]
        print(f"{name:24} echo {run.report['echo_s']:6.2f} s; far-amp-4 played {main} ms of main, {crowd} of crowd;", *broken)
