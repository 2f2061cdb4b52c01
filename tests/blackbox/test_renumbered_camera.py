"""A camera whose time has jumped keeps its frames on ST 2110-10's grid, as a capture of its cable shows."""

from fractions import Fraction

import pytest
from product import rehearse
from test_pcap import tshark
from test_two_times import SIM, blackout, records, two_fields

CAMERA = """
[[device]]
name = "far-camera"
kind = "camera"
switch = "far"

[[device]]
name = ["near-wall", "far-wall"]
kind = "led-processor"
switch = ["near", "far"]

[[stream]]
name = "picture"
from = "far-camera"
picture = "64x36"
rate = "{}"

[[route]]
stream = "picture"
to = "*-wall"
"""
START_S = 1_800_000_000


def unwrapped(timestamp, rate):
    return START_S * rate + (int(timestamp) - START_S * rate + 2**31) % 2**32 - 2**31


@pytest.mark.parametrize("rate, error", [("50/1", "37ms"), ("50/1", "-7ms"), ("60000/1001", "7ms"), ("60000/1001", "-1h")])
def test_after_a_jump_of_its_time_each_frame_is_stamped_and_sent_on_the_grid(tmp_path, rate, error):
    cables = ("--pcap", "far-camera.red", "--pcap", "far-box.red")
    run = rehearse(tmp_path, two_fields(tmp_path) + CAMERA.format(rate), blackout(error), *SIM, "--voters", "few", *cables)
    run.assert_holds("play", "gaps", "align")
    assert records(run, "far-camera", "renumbered")

    def last_sent(node, where, count):
        return tshark(run.out / "pcap" / f"{node}.red.pcap", where, "frame.time_epoch", "rtp.timestamp")[-count:]

    # A packet of audio leaves as its millisecond ends.
    (left, stamp), = last_sent("far-box", "rtp", 1)
    ahead = Fraction(unwrapped(stamp, 48_000) + 48, 48_000) - Fraction(left)
    first_packets = {stamp: left for left, stamp in reversed(last_sent("far-camera", "rtp", 1000))}
    assert len(first_packets) > 50
    for stamp, left in list(first_packets.items())[:-1]:
        tick = unwrapped(stamp, 90_000)
        assert tick == round(tick * Fraction(rate) / 90_000) * 90_000 // Fraction(rate)
        assert -0.0001 < Fraction(left) + ahead - Fraction(tick, 90_000) < 0.0011, "the sim sends video once a millisecond"
    for wall in "near-wall", "far-wall":
        assert max(int(gap[0]) for gap in records(run, wall, "gap") or [[0]]) < 12e9 < int(records(run, wall, "shown")[-1][0])
