"""`corvane plan`, on shows that another program generates."""
import json
import os
import subprocess

import pytest
from pace import at_real_limits
from product import CLUB, CORVANE

SITES = """
switch = [{ name = "spine" },
          { name = "site-{01..10}", uplink = "spine" },
          { name = "leaf-{01..10}-{01..25}", uplink = "site-*" }]
grandmaster = [{ name = "gm", count = 2, switch = "spine" }]
device = [{ name = "box", count = 1400, kind = "stage-box", switch = "leaf-*" },
          { name = "amp", count = 4600, kind = "amplifier", switch = "leaf-*" }]
stream = [{ name = "input", count = 4200, from = "box-*", channels = [8, 1, 4] }]
route = [{ stream = "input-*", to = "amp-*", deal = true },
         { stream = "input-{1..3}", to = "amp-*" }]
"""


def plan(*words, **how):
    return subprocess.run([CORVANE, "plan", *words], capture_output=True, text=True, check=True, **how)


@pytest.fixture
def sites(tmp_path):
    (tmp_path / "sites.toml").write_text(SITES)
    return tmp_path / "sites.toml"


def test_six_thousand_devices_plan_the_same_compact_and_listed(sites, tmp_path):
    (tmp_path / "listed.toml").write_text(plan(sites, "--listed").stdout)
    compact = json.loads(plan(sites, "--json").stdout)
    assert (compact["devices"], compact["routes"]) == (6000, 4 * 4600)
    assert json.loads(plan(tmp_path / "listed.toml", "--json").stdout) == compact


def test_a_show_with_an_empty_name_is_refused(tmp_path):
    (show := tmp_path / "show.toml").write_text(f'name = ""{SITES}')
    done = subprocess.run([CORVANE, "plan", show], capture_output=True, text=True)
    assert done.returncode == 2 and "`name` is empty" in done.stderr


def test_a_small_machine_is_warned(sites):
    one_core = {min(os.sched_getaffinity(0))}
    assert "this machine gives it 1." in plan(sites, preexec_fn=lambda: os.sched_setaffinity(0, one_core)).stderr


def test_a_latency_that_leaves_nothing_for_transit_is_warned_of(sites):
    assert "raise `latency` to 3." in plan(sites, "--latency-ms", "3.01").stdout


@at_real_limits
def test_measuring_recommends_a_latency_with_room_above_the_slowest_packet(pace):
    measured = json.loads(subprocess.check_output([*pace.prefix, CORVANE, "plan", CLUB, "--measure", "--for", "8", "--json"]))
    slowest = measured["latency_needed_ms"]["max"]
    assert slowest > 3, "a packet takes 1 ms to capture, and the only leg was 2 ms late"
    assert 2 * slowest <= measured["recommended_latency_ms"] <= 2 * slowest + 1


@pytest.mark.rig
def test_a_link_that_longer_headers_would_overfill_is_refused_but_kept_disks_still_start(tmp_path):
    (show := tmp_path / "ears.toml").write_text("""
        latency = "4ms"
        switch = [{ name = "core" }, { name = "far", uplink = "core", link = { rate = "100M" } }]
        grandmaster = [{ name = "gm", switch = "core" }]
        controller = [{ name = "ctl", switch = "core" }]
        device = [{ name = "desk", kind = "console", switch = "core" }, { name = "rack", kind = "amplifier", switch = "far", outputs = 24 }]
        stream = [{ name = "mix", count = 12, from = "desk", channels = 2, packet_samples = 6 }]
        route = [{ stream = "mix-*", to = "rack" }]""")
    (night := tmp_path / "night.toml").write_text('duration = "1s"')
    rehearse = ("rehearse", show, night, "--lockstep", "--out", tmp_path / "out", "--disks", tmp_path / "disks")
    for words in (("plan", show), rehearse, ("device", "rack", "--show", show, "--red", "none0", "--blue", "none1")):
        done = subprocess.run([CORVANE, *words], capture_output=True, text=True)
        assert done.returncode == 2 and f"could be {164 if words[0] == 'device' else 137}% full" in done.stderr, done.stderr
    (tmp_path / "disks" / "rack").mkdir(parents=True)
    done = subprocess.run([CORVANE, *rehearse], capture_output=True, text=True)
    assert done.returncode == 0 and "warning" in done.stderr, done.stderr
