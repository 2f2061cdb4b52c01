"""Where a rack plays, is silent or reports otherwise than a crew would expect, though the checker allows it."""

import json
import re
import sys
import uuid

import guests
import pytest
from namespaces import open_hall
from product import as_file, rehearse
from sound import RATE, write_noise
from test_limits import night, records
from test_successor_clients import is_open, should
from test_takes import ACKNOWLEDGED, Studio, present_sample

SHOW = """name = "Gig"
switch = [{ name = "core" }, { name = "stage", uplink = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "desk", kind = "console", switch = "core" }, { name = ["amp", "wedge"], kind = "amplifier", switch = "stage", outputs = 4 }]
stream = [{ name = "mix", from = "desk" }]
route = [{ stream = "mix", to = ["amp", "wedge"] }]
"""
PACKET_SAMPLES = 48
NO_CONTROLLER = '{ at = "4s", do = "power-off", node = "control" }'
RESTART = '{ at = "5s", for = "0.3s", do = "power-off", node = "amp" }'


def played(run, from_s=0, output=0):
    """The numbers of the packets."""
    rows = [row for row in records(run, "amp", "played", from_s) if row[2] == str(output) and row[6] == "intact"]
    return {stamp // PACKET_SAMPLES for row in rows for stamp in range(int(row[9]), int(row[9]) + int(row[8]), PACKET_SAMPLES)}


def reported(run, from_s=0, output=0):
    rows = [row for row in records(run, "amp", "gap", from_s) if row[2] == str(output)]
    return {packet for row in rows for packet in range(int(row[4]), int(row[4]) + int(row[5]))}


def holes_in(packets):
    return max(packets) - min(packets) + 1 - len(packets)


def packet_at(run, true_ns):
    at, _, reading = records(run, "amp", "clock")[-1]
    return (int(reading) - int(at) + true_ns) // 10**6


def first_packet_with_show_time(run, from_s):
    return packet_at(run, next(int(row[0]) for row in records(run, "amp", "status", from_s) if row[2] != "unlocked"))


def show_log(folder, *events):
    """Of a night whose controller is off from 2 s to 5 s."""
    events = ", ".join(('{ at = "2s", for = "3s", do = "power-off", node = "control" }', *events))
    run = rehearse(folder, SHOW, f'duration = "9s"\nevent = [{events}]', "--lockstep", "--seed", 1)
    run.assert_holds("gaps")
    entries = map(json.loads, (run.out / "disks" / "control.jsonl").read_text().splitlines())
    return run, [entry for entry in entries if entry.get("device") == "amp"]


@pytest.mark.parametrize("seed", range(1, 5))
def test_a_rack_on_an_old_disk_plays_no_route_that_was_removed(tmp_path, seed):
    events = ('{ at = "3s", do = "remove-route", node = "amp", output = 1 }', NO_CONTROLLER, RESTART.replace(" }", ', disk = "older" }'))
    run = rehearse(tmp_path, SHOW, f'duration = "8s"\nevent = [{", ".join(events)}]', "--sim", "--seed", seed)
    run.assert_holds("ack")
    assert not played(run, 5.3)


@pytest.mark.parametrize("disks", ['"amp", disk = "older"', '["amp", "wedge", "desk", "gm"], disk = "empty"'], ids=["old", "all-empty"])
def test_a_muted_output_stays_silent_with_no_controller_whatever_the_disks(tmp_path, disks):
    run = night(tmp_path, SHOW, 10, '{ at = "3s", do = "set-outputs", node = "amp", muted = true }', NO_CONTROLLER,
                RESTART.replace('"amp"', disks))
    run.assert_holds("ack")
    muted, since = (records(run, "amp", "level", from_s) for from_s in (3, 5.3))
    assert not played(run, 5.3) or muted[0][2:4] in (row[2:4] for row in since)


@is_open
def test_a_stream_plays_through_an_apply_that_moves_its_card_inputs(tmp_path):
    as_file(SHOW.replace('from = "desk"', 'from = "desk", card_inputs = "3-4"'), tmp_path / "moved.toml")
    run = night(tmp_path, SHOW, 6, '{ at = "4s", do = "apply-show", file = "moved.toml" }')
    run.assert_holds("gaps")
    should(holes_in(played(run)) == 0, holes_in(played(run)))


@is_open
def test_a_failover_outlasts_a_change_of_delay_within_a_latency_of_the_failure(tmp_path):
    show = 'latency = "2s"\n' + SHOW.replace('to = ["amp", "wedge"]', 'backup = "spare", to = "amp"')
    show = show.replace('from = "desk" }', 'from = "desk" }, { name = "spare", from = "wedge" }')
    freeze = '{ at = "6s", for = "2.6s", do = "freeze", node = "desk" }'
    delay = '{ at = "4s", in = "3.3s", do = "delay-route", node = "amp", output = 1, delay = "10ms" }'
    plain, changed = (records(night(tmp_path / name, show, 14, freeze, *more), "amp", "played", 12)[-1][4] for name, *more in (["plain"], ["changed", delay]))
    assert plain == "1"
    should(changed == plain, "the failed desk is back on air")


def test_a_rack_reports_even_a_short_wait_for_its_table(tmp_path):
    run = night(tmp_path, SHOW, 8, RESTART, '{ at = "5s", for = "0.8s", do = "cut", node = "amp", traffic = "control" }')
    with_time = first_packet_with_show_time(run, 5.3)
    assert 250 < min(played(run, 5.3)) - with_time < 500
    assert min(reported(run, 5.3)) - with_time < 10


def test_a_rack_that_hears_a_controller_plays_as_soon_as_it_has_show_time(tmp_path):
    run = night(tmp_path, SHOW, 8, RESTART)
    assert min(played(run, 5.3)) - first_packet_with_show_time(run, 5.3) < 10


@is_open
def test_a_rack_with_no_controller_plays_as_soon_as_it_has_show_time(tmp_path):
    run = night(tmp_path, SHOW, 8, NO_CONTROLLER, RESTART)
    wait = min(played(run, 5.3)) - first_packet_with_show_time(run, 5.3)
    should(wait < 10, wait)


def test_a_rack_with_no_controller_reports_all_its_wait(tmp_path):
    run = night(tmp_path, SHOW, 8, NO_CONTROLLER, RESTART)
    unreported = min(played(run, 5.3) | reported(run, 5.3)) - first_packet_with_show_time(run, 5.3)
    assert unreported < 10


def test_a_route_that_begins_in_an_outage_reports_it_from_its_first_packets(tmp_path):
    run = night(tmp_path, SHOW, 9, '{ at = "4.9s", for = "3s", do = "cut", node = "amp", traffic = "media" }', RESTART,
                '{ at = "7s", do = "add-route", node = "amp", stream = "mix", output = 3 }')
    assert min(reported(run, 5.3)) - first_packet_with_show_time(run, 5.3) < 10
    assert min(reported(run, output=2)) - packet_at(run, 7 * 10**9) < 10


def test_only_the_last_11_ms_before_a_power_cut_can_go_unreported(tmp_path):
    """A limit: see docs/reference/limits.md."""
    latency = 4
    for ms in range(5000, 5010, 3):
        power_cut = f'{{ at = "{ms}ms", do = "power-off", node = "amp" }}'
        run = night(tmp_path / str(ms), SHOW, 6, '{ at = "4.9s", do = "cut", node = "amp", traffic = "media" }', power_cut)
        assert packet_at(run, ms * 10**6) - latency - max(reported(run)) <= 11


def test_the_show_log_gets_every_gap_of_a_controllers_absence(tmp_path):
    run, log = show_log(tmp_path, '{ at = "3s", for = "1.2s", do = "loss", node = "amp", traffic = "media", pattern = "x." }')
    logged = sum(entry["packets"] for entry in log if entry["kind"] == "gap")
    assert logged > 500
    assert logged == len(reported(run))


@is_open
def test_the_show_log_gets_a_cable_fault_from_before_a_racks_power_cut(tmp_path):
    def has_the_fault(name, *more):
        _, log = show_log(tmp_path / name, '{ at = "2.5s", for = "0.2s", do = "cut", link = "amp.red", carrier_down = true }', *more)
        return any(entry["kind"] == "carrier" and not entry["up"] for entry in log)

    assert has_the_fault("plain")
    should(has_the_fault("cut", '{ at = "4s", for = "0.3s", do = "power-off", node = "amp" }'), "no entry")


def test_the_reply_to_a_playback_command_does_not_call_a_sender_that_acted_late_punctual(tmp_path):
    with open_hall(tmp_path) as hall:
        studio = Studio(hall)
        studio.change("playback", "play", "1s")
        hall.ip("link set dev deck-1-red down", "link set dev deck-1-blue down")
        stop = ("playback", "stop", "--wait", 1, "--id", uuid.uuid4().hex)
        studio.recorder.await_that(lambda: studio.ask(*stop) and studio.state()["playback"] == "stopped")
        due = studio.state()["from_sample"]
        studio.recorder.await_that(lambda: present_sample() > due + RATE)
        hall.ip("link set dev deck-1-red up", "link set dev deck-1-blue up")
        reply = studio.recorder.await_that(lambda: (it := studio.ask(*stop)).returncode == ACKNOWLEDGED and it.stdout)
        parts = json.loads(reply)["receivers"]
        assert parts and all(each.get("late", True) for each in parts), reply


SEND_LONG_PACKETS = """
import itertools, socket, struct, time
sender = socket.socket(2, 2)
for count in itertools.count():
    sender.sendto(struct.pack("!BBHII", 128, 96, count % 2**16, count * 480, 1) + bytes(6 * 480), ("239.69.0.1", 5004))
    time.sleep(0.01)
"""


def test_a_foreign_stream_in_fragments_is_told_that_its_packets_are_too_long(hall):
    write_noise(hall.folder / "music.wav")
    plant = guests.Plant(hall)
    plant.start()
    plant.guest.start(sys.executable, "-c", SEND_LONG_PACKETS)
    sdp = as_file(guests.sdp_by_hand("audio", "L24/48000/2", "239.69.0.1"), hall.folder / "long.sdp")
    plant.ask("route", "add", "long", "amp:1", "--sdp", sdp, "--wait", 0)
    plant.patch("music", "amp:3", outcome="acknowledged")
    hall.pace.sleep(3)
    route = json.loads(plant.ask("route", "list", "--json").stdout)["routes"][0]
    assert (route["stream"], route["standing"]) == ("long", "pending"), route
    assert re.search("fragment|longer than", route["reason"]), route["reason"]
