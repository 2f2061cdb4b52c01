"""Wireshark's dissectors, which share no code with us, read what crosses a cable."""

import subprocess

import pytest
from live import RIG, rig_module
from product import CLUB, as_file, rehearse

# A sender that also receives, and a trunk, on each network.
LINKS = ("foh-desk.red", "foh-desk.blue", "field-red.up", "field-blue.up")

READ_AS = ["-d", "udp.port==5004,rtp", "-o", "ip.check_checksum:TRUE", "-o", "udp.check_checksum:TRUE"]


def tshark(capture, where, *fields):
    """The named fields of each frame that passes the filter."""
    columns = [word for field in fields for word in ("-e", field)]
    command = ["tshark", "-n", "-r", capture, *READ_AS, "-Y", where, "-T", "fields", *columns]
    text = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    return [tuple(line.split("\t")) for line in text.splitlines()]


@pytest.fixture(scope="module", params=[pytest.param("sim", marks=pytest.mark.xdist_group("pcap-sim")), pytest.param("rig", marks=rig_module("pcap"))])
def captures(request, tmp_path_factory):
    options = ["--sim"] if request.param == "sim" else list(RIG)
    options += [word for link in LINKS for word in ("--pcap", link)]
    run = rehearse(tmp_path_factory.mktemp("pcap"), CLUB, 'duration = "8s"', *options)
    run.assert_holds("play")
    return {link: run.out / "pcap" / f"{link}.pcap" for link in LINKS}


@pytest.mark.parametrize("link", ["foh-desk.red", "field-blue.up"])
def test_a_cable_carries_sound_ptp_igmp_and_rtp(captures, link):
    fields = ("ptp.v2.versionptp", "ptp.v2.messagetype", "igmp.version", "igmp.type", "ip.opt.ra", "rtp.version")
    soundness = ("ip.checksum.status", "udp.checksum.status", "igmp.checksum.status", "_ws.malformed", "_ws.expert")
    frames = tshark(captures[link], "frame", *fields, *soundness)

    assert {frame[:2] for frame in frames if frame[0]} >= {("2", kind) for kind in ("0x00", "0x01", "0x08", "0x09", "0x0b")}
    assert {frame[2:5] for frame in frames if frame[3]} == {("3", "0x11", "0"), ("3", "0x22", "0")}
    assert {frame[5] for frame in frames} == {"2", ""}
    good = "1"
    assert {frame[len(fields) :] for frame in frames} == {(good, good, "", "", ""), (good, "", good, "", "")}


@pytest.mark.parametrize("red, blue", [LINKS[:2], LINKS[2:]])
def test_red_and_blue_carry_the_same_rtp_bytes(captures, red, blue):
    legs = [tshark(captures[link], "rtp", "frame.time_epoch", "udp.payload") for link in (red, blue)]
    on_red, on_blue = ({payload for _, payload in leg} for leg in legs)

    # Each leg is joined by itself, and the run ends with copies in flight, so the two ends are left out.
    first, last = max(float(leg[0][0]) for leg in legs) + 2, min(float(leg[-1][0]) for leg in legs) - 0.2
    on_either = {payload for leg in legs for time, payload in leg if first < float(time) < last}
    assert len(on_either) > 5_000
    assert len(on_either - (on_red & on_blue)) == 0


CROWD = """
name = "A crowd behind plain switches"
switch = [{ name = "core", ptp = "unaware" }, { name = "edge-{1..2}", uplink = "core", ptp = "unaware" }]
grandmaster = [{ name = "gm-{1..3}", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "box", kind = "stage-box", switch = "core" }, { name = "amp-{01..80}", kind = "amplifier", switch = "edge-*" }]
stream = [{ name = "feed", from = "box" }]
route = [{ stream = "feed", to = "amp-?0" }]
"""


def test_in_a_crowd_behind_plain_switches_no_device_gets_anothers_delay_requests_and_a_grandmaster_is_still_replaced(tmp_path):
    night = 'duration = "16s"\nevent = [{ at = "8s", do = "power-off", role = "grandmaster" }]'
    run = rehearse(tmp_path, as_file(CROWD, tmp_path / "crowd.toml"), night, "--sim", "--seed", 1, "--pcap", "amp-41.red")
    run.assert_holds("play", "election")
    requests = tshark(run.out / "pcap" / "amp-41.red.pcap", "ptp.v2.messagetype == 1 && frame.time_relative > 12", "ip.src")
    assert 1 <= len(set(requests)) <= 2, "its own, and the other backup's"
