"""The checker catches any sound from a rack that has no table."""

import json

import pytest
from forgery import SECOND
from test_check_requests import night, off
from test_check_steps import assert_caught


@pytest.mark.parametrize("packets", [1, 500])
def test_a_rack_that_sounds_on_an_empty_disk(tmp_path, packets):
    forged = night(tmp_path, off(4, 4, "control"), off(5, 0.3, "amp", ', disk = "empty"'))
    withheld = next(gap for gap in forged.find("amp", "gap", 5) if gap[-1] == "no-table")
    stamp = forged.find("amp", "started", 5)[0][-1]
    withheld[4:6] = withheld[4] + packets, withheld[5] - packets
    sound = forged.find("amp", "played", 8)[0].copy()
    sound[0] = forged.find("amp", "started", 5)[0][0] + packets * SECOND // 1000
    sound[8:11] = 48 * packets, stamp, stamp + 192
    forged.add("amp", *sound)
    assert_caught(forged, "played with no table")


def test_a_rack_that_sounds_on_an_empty_disk_within_its_routes_delay_on_the_wall_clock(tmp_path):
    """Only a box that has had a table in this life has sound left to play out."""
    forged = night(tmp_path, off(4, 4, "control"), off(5, 0.3, "amp", ', disk = "empty"'))
    forged.manifest["world"] = "rig"
    (forged.out / "evidence/manifest.json").write_text(json.dumps(forged.manifest))
    began, *_, stamp = forged.find("amp", "started", 5)[0]
    sound = forged.find("amp", "played", 8)[0].copy()
    sound[0] = began + SECOND // 5
    sound[8:11] = 48 * 200, stamp - 96_000, stamp + 192
    forged.add("amp", *sound)
    assert_caught(forged, "played with no table")
