"""Whole nights in the rig: real processes, sockets and disks, judged by the checker."""

import os
from pathlib import Path

import pytest
from live import RIG, WALL_CLOCK
from product import BAD_NIGHT, CLUB, PLANT_PROMISES, REPOSITORY, rehearse
from turn_probe import LIBRARY, clean_turns, counting_instructions

pytestmark = pytest.mark.rig

EVERY_EVENT = Path(__file__).with_name("every-event.toml")
SHORT_NIGHT = Path(__file__).with_name("short-night.toml")


def assert_only_faults_made_gaps(run):
    report = run.report
    assert report["world"] == ("rig" if WALL_CLOCK else "lockstep")
    assert run.report["avoidable_gaps"] == 0
    assert report["gaps_true"] > 0
    assert report["gaps_reported"] == report["gaps_true"]


def test_the_club_survives_a_bad_night(tmp_path):
    with clean_turns(tmp_path):
        run = rehearse(tmp_path, CLUB, BAD_NIGHT, *RIG)
    run.assert_holds(*PLANT_PROMISES)
    assert_only_faults_made_gaps(run)
    assert run.report["processes"] > run.report["devices"] + run.report["switches"]


@pytest.mark.parametrize("cables", ["sockets", "memory"])
def test_every_link_and_node_event_is_done_and_survived(tmp_path, cables):
    with clean_turns(tmp_path):
        run = rehearse(tmp_path, CLUB, EVERY_EVENT, *RIG, "--cables", cables)
    run.assert_holds("play", "gaps", "time", "align", "slew", "status")
    assert_only_faults_made_gaps(run)


@pytest.mark.skipif(WALL_CLOCK and len(os.sched_getaffinity(0)) < 24, reason="in real time, the full-size run needs 24 cores")
def test_the_whole_festival_plays_through_failures(tmp_path):
    # About twice today's, in millions. A cost that grows with the plant shows only here.
    budgets = {"grove-box-01": 800, "grove-pa-red": 6000, "grove-wall-1": 650}
    with counting_instructions(tmp_path, only=budgets) as counts:
        run = rehearse(tmp_path, REPOSITORY / "shows" / "stenholt.toml", SHORT_NIGHT, *RIG)
    run.assert_holds(*PLANT_PROMISES)
    assert WALL_CLOCK or not LIBRARY.exists() or counts.keys() == budgets.keys()
    assert all(count < budgets[node] * 10**6 for node, count in counts.items()), counts
    assert_only_faults_made_gaps(run)
    assert run.report["devices"] == 600 and run.report["processes"] > 660


@pytest.mark.soak
@pytest.mark.skipif(WALL_CLOCK and len(os.sched_getaffinity(0)) < 32, reason="in real time over sockets, it needs 32 cores")
def test_the_whole_festival_plays_through_failures_over_sockets(tmp_path):
    run = rehearse(tmp_path, REPOSITORY / "shows" / "stenholt.toml", SHORT_NIGHT, *RIG, "--cables", "sockets")
    run.assert_holds(*PLANT_PROMISES)
    assert_only_faults_made_gaps(run)
    assert run.report["devices"] == 600 and run.report["datagrams_lost"] == 0


@pytest.mark.soak
def test_the_club_survives_clock_wars(tmp_path):
    run = rehearse(tmp_path, CLUB, REPOSITORY / "scenarios" / "clock-wars.toml", *RIG)
    run.assert_holds(*PLANT_PROMISES)
    assert run.report["avoidable_gaps"] == 0
    assert run.report["election_s"] < 0.75
