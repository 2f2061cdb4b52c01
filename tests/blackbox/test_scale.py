"""6,000 devices in the sim: one election, no gap, and every change acknowledged."""

import os
import re
from pathlib import Path

import pytest
from product import HEADLINER, TEN_SITES, rehearse

THIN_SITES = Path(__file__).with_name("thin-sites.toml")


def assert_rides_out_the_headliner(run):
    run.assert_holds("play", "gaps", "time", "align", "election", "slew", "status", "ack")
    assert run.report["devices"] == 6000
    assert run.report["gaps_true"] == 0
    assert run.report["election_s"] < 2
    acknowledged, made = map(int, re.search(r"(\d+) of (\d+) requests", run.stdout).groups())
    assert acknowledged == made, run.stdout


def test_6000_devices_with_little_media_lose_their_grandmaster_in_a_changeover(tmp_path):
    threads = min(8, len(os.sched_getaffinity(0)))
    assert_rides_out_the_headliner(rehearse(tmp_path, THIN_SITES, HEADLINER, "--sim", "--threads", threads))


@pytest.mark.soak
def test_ten_sites_at_full_load_lose_their_grandmaster_in_a_changeover(tmp_path):
    assert_rides_out_the_headliner(rehearse(tmp_path, TEN_SITES, HEADLINER, "--sim", "--latency-ms", 4, timeout=3600))
