"""Nights in the rig on the kernel's own stamps, which lockstep cannot give."""

import subprocess
from pathlib import Path

import pytest
from fleet import Fleet
from pace import TETHER, at_real_limits
from product import BAD_NIGHT, CLUB, CORVANE, PLANT_PROMISES, Run

SHORT_NIGHT = Path(__file__).with_name("short-night.toml")


def night_on_one_machine(folder, pace, scenario):
    command = [*pace.prefix, *TETHER, CORVANE, "rehearse", CLUB, scenario, "--timestamps", "kernel"]
    command += ["--latency-ms", str(pace.latency_ms), "--out", folder / "out"]
    done = subprocess.run(command, capture_output=True, text=True)
    return Run(folder / "out", done.returncode, done.stdout, done.stderr)


def quiet_night_on_three_machines(folder, pace):
    with Fleet(folder, pace, 'duration = "15s"', "--timestamps", "kernel", loss=0) as fleet:
        fleet.start()
        fleet.finish()
        return fleet.check()


@at_real_limits
@pytest.mark.parametrize("night", [SHORT_NIGHT, pytest.param(BAD_NIGHT, marks=pytest.mark.soak)], ids=lambda path: path.stem)
def test_the_club_stays_locked_through_a_bad_night_on_the_kernels_own_stamps(tmp_path, pace, night):
    run = night_on_one_machine(tmp_path, pace, night)
    run.assert_holds(*(promise for promise in PLANT_PROMISES if promise != "rejoin" or night == BAD_NIGHT))
    assert run.report["world"] == "rig" and run.report["timestamps"] == "kernel"
    assert run.report["avoidable_gaps"] == 0 and run.report["gaps_reported"] == run.report["gaps_true"] > 0
    assert run.report["bounds_exceeded"] == 0


@at_real_limits
def test_with_kernel_stamps_media_flows_between_machines_and_no_lock_is_false(tmp_path, pace):
    run = quiet_night_on_three_machines(tmp_path, pace)
    run.assert_holds("play", "gaps")
    assert run.report["avoidable_gaps"] == 0 and run.report["locked_share"] < 0.5


# The fake clock's stamps have no noise, so the next two use the real ones. A stall may fill the kernel's socket buffers
# at any latency, so whether a packet is missed is for the tests above.
def assert_nothing_is_false(run):
    assert run.code in (0, 1), run.stderr
    violations = run.report["violations"]
    assert violations.keys() <= {"play", "election", "status", "rejoin"}, run.stdout
    assert "play" not in violations or violations["play"]["count"] == violations["play"]["for_gaps"], run.stdout
    assert run.report["promises"]["play"] != "untested" and run.report["gaps_reported"] == run.report["gaps_true"]


def test_real_stamps_give_no_false_lock_or_bound_and_no_wrong_packet(tmp_path, pace):
    run = night_on_one_machine(tmp_path, pace, SHORT_NIGHT)
    assert_nothing_is_false(run)
    assert run.report["bounds_exceeded"] == 0


def test_real_stamps_between_machines_give_no_false_lock_and_no_wrong_packet(tmp_path, pace):
    run = quiet_night_on_three_machines(tmp_path, pace)
    assert_nothing_is_false(run)
    assert run.report["locked_share"] < 0.5
