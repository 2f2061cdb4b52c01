"""Nights in the rig on the kernel's own stamps, which lockstep cannot give."""

import subprocess
from pathlib import Path

import pytest
from pace import TETHER, at_every_pace
from product import BAD_NIGHT, CLUB, CORVANE, PLANT_PROMISES, Run

SHORT_NIGHT = Path(__file__).with_name("short-night.toml")


@at_every_pace
@pytest.mark.parametrize("night", [SHORT_NIGHT, pytest.param(BAD_NIGHT, marks=pytest.mark.soak)], ids=lambda path: path.stem)
def test_the_club_stays_locked_through_a_bad_night_on_the_kernels_own_stamps(tmp_path, pace, night):
    command = [*TETHER, *pace.prefix, CORVANE, "rehearse", CLUB, night, "--timestamps", "kernel"]
    command += ["--latency-ms", str(pace.latency_ms), "--out", tmp_path / "out"]
    done = subprocess.run(command, capture_output=True, text=True)
    run = Run(tmp_path / "out", done.returncode, done.stdout, done.stderr)
    pace.assert_holds(run, *(promise for promise in PLANT_PROMISES if promise != "rejoin" or night == BAD_NIGHT))
    assert run.report["world"] == "rig" and run.report["timestamps"] == "kernel"
    assert run.report["avoidable_gaps"] == 0 and run.report["gaps_reported"] == run.report["gaps_true"] > 0
    assert run.report["bounds_exceeded"] == 0
