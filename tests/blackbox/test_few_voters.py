"""The ordinary life of a festival with the usual few voters: partial plants, and a takeover, at 4 ms."""

import pytest
from live import IN_LOCKSTEP
from product import REPOSITORY, rehearse

CASES = REPOSITORY / "tests" / "cases"
STENHOLT = REPOSITORY / "shows" / "stenholt.toml"
SIM = ("--sim", "--latency-ms", "4")
PROMISES = ("play", "gaps", "time", "align", "slew", "status")

in_both_worlds = pytest.mark.parametrize("world", [SIM, IN_LOCKSTEP], ids=["sim", "lockstep"])


def test_the_devices_that_are_left_stay_locked_when_most_are_switched_off(tmp_path):
    run = rehearse(tmp_path, CASES / "two-fields.toml", CASES / "most-switched-off.toml", *IN_LOCKSTEP, "--voters", "few")
    run.assert_holds(*PROMISES)
    assert run.report["unexcused_unlocked_s"] == 0


def test_a_part_with_no_quorum_plays_and_locks_once_the_rest_is_declared_off(tmp_path):
    night = """
    duration = "18s"
    event = [{ at = "0s", do = "power-off", node = ["gm-backup", "far-*"] },
             { at = "12s", do = "declare-off", role = "grandmaster" }]
    """
    rehearse(tmp_path, CASES / "two-fields.toml", night, *IN_LOCKSTEP, "--voters", "few").assert_holds(*PROMISES)


@pytest.mark.soak
@in_both_worlds
def test_a_soundcheck_on_one_stage_is_playing_and_locked_within_five_seconds(tmp_path, world):
    run = rehearse(tmp_path, STENHOLT, CASES / "soundcheck.toml", *world, "--voters", "few", timeout=7200)
    run.assert_holds(*PROMISES)
    assert run.report["cold_start_s"] < 5


@pytest.mark.soak
@in_both_worlds
def test_a_leader_dies_on_stenholt_with_every_switch_transparent(tmp_path, world):
    show = STENHOLT.read_text().replace("\nswitch = { link", '\nswitch = { ptp = "transparent", link')
    assert "transparent" in show
    run = rehearse(tmp_path, show, CASES / "leader-dies.toml", *world, "--voters", "few", timeout=7200)
    run.assert_holds(*PROMISES, "election")
