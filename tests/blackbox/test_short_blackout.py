"""A blackout of 105 ms, which one switch and one amplifier survive, cut off from the rest for 1.9 s."""

import subprocess
from pathlib import Path

import pytest
from product import CORVANE

FILES = Path(__file__).with_name("short_blackout")


@pytest.mark.parametrize("seed", [15, 37, 38, 52, 54])
def test_neighbours_slew_together_when_the_two_times_meet(seed, tmp_path):
    command = [CORVANE, "rehearse", FILES / "show.toml", FILES / "night.toml", "--sim", f"--seed={seed}", "--out", tmp_path / "out"]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
