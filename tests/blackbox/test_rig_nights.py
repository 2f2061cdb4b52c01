"""Whole nights in the rig: real processes, real sockets and real time, judged by the checker."""

import os
from pathlib import Path

import pytest
from live import LATENCY
from product import BAD_NIGHT, CLUB, PLANT_PROMISES, REPOSITORY, rehearse

pytestmark = pytest.mark.realtime

EVERY_EVENT = Path(__file__).with_name("every-event.toml")
SHORT_NIGHT = Path(__file__).with_name("short-night.toml")


def assert_only_faults_made_gaps(run):
    report = run.report
    assert report["world"] == "rig"
    assert run.own_gaps == 0
    assert report["gaps_true"] > 0
    assert report["gaps_reported"] == report["gaps_true"]


def test_the_club_survives_a_bad_night(tmp_path):
    run = rehearse(tmp_path, CLUB, BAD_NIGHT, *LATENCY)
    run.assert_holds(*PLANT_PROMISES)
    assert_only_faults_made_gaps(run)
    assert run.report["processes"] > run.report["devices"] + run.report["switches"]


@pytest.mark.soak
def test_the_club_stays_locked_through_a_bad_night_on_the_kernels_own_stamps(tmp_path):
    run = rehearse(tmp_path, CLUB, BAD_NIGHT, *LATENCY, "--timestamps", "kernel")
    run.assert_holds(*PLANT_PROMISES)
    assert_only_faults_made_gaps(run)
    assert run.report["timestamps"] == "kernel" and run.report["bounds_exceeded"] == 0


@pytest.mark.parametrize("cables", ["sockets", "memory"])
def test_every_link_and_node_event_is_done_and_survived(tmp_path, cables):
    run = rehearse(tmp_path, CLUB, EVERY_EVENT, *LATENCY, "--cables", cables)
    run.assert_holds("play", "gaps", "time", "align", "slew", "status")
    assert_only_faults_made_gaps(run)


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 24, reason="the full-size rig run needs 24 cores")
def test_the_whole_festival_plays_through_failures(tmp_path):
    run = rehearse(tmp_path, REPOSITORY / "shows" / "stenholt.toml", SHORT_NIGHT, *LATENCY)
    run.assert_holds(*PLANT_PROMISES)
    assert_only_faults_made_gaps(run)
    assert run.report["devices"] == 600 and run.report["processes"] > 660


@pytest.mark.soak
@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 32, reason="the full-size run over sockets needs 32 cores")
def test_the_whole_festival_plays_through_failures_over_sockets(tmp_path):
    run = rehearse(tmp_path, REPOSITORY / "shows" / "stenholt.toml", SHORT_NIGHT, *LATENCY, "--cables", "sockets")
    run.assert_holds(*PLANT_PROMISES)
    assert_only_faults_made_gaps(run)
    assert run.report["devices"] == 600 and run.report["datagrams_lost"] == 0


@pytest.mark.soak
def test_the_club_survives_clock_wars(tmp_path):
    run = rehearse(tmp_path, CLUB, REPOSITORY / "scenarios" / "clock-wars.toml", *LATENCY)
    run.assert_holds(*PLANT_PROMISES)
    assert run.own_gaps == 0
    assert run.report["election_s"] < 0.75
