"""Random plants under random faults. A failure's output holds the one command that replays it."""

import os
import subprocess
from pathlib import Path

import pytest
from product import CORVANE

SWARM = Path(CORVANE).with_name("swarm")


@pytest.mark.parametrize("first, seeds", [(1, 200), pytest.param(100_001, 10_000, marks=pytest.mark.soak)])
def test_no_seed_breaks_a_promise_and_all_lock_once_healed(first, seeds):
    jobs = len(os.sched_getaffinity(0))
    done = subprocess.run([SWARM, f"--first={first}", f"--seeds={seeds}", f"--jobs={jobs}"], capture_output=True, text=True)
    print(done.stdout)
    assert done.returncode == 0, done.stdout + done.stderr
