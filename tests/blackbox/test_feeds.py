"""Feeds from other clocks, which one installed device takes in and resamples, judged by what the racks recorded."""

import json
import sys

import numpy as np
import pytest
from guests import Plant
from pace import at_paces, at_real_limits
from product import CORVANE, as_file
from sines import Recording, lag_between, write_sines
from sound import RATE

SHOW = """
name = "{name}"
latency = "100ms"
controller = [{{ name = "control", on = "{name}-desk" }}]
device = [
  {{ name = "{name}-desk", kind = "console", grandmaster = true }},
  {{ name = "{name}-left", kind = "amplifier", outputs = 8 }},
  {{ name = "{name}-right", kind = "amplifier", outputs = 2 }},
]
stream = [{{ name = "mix", from = "{name}-desk", wav = "{name}.wav" }}]
route = [{{ stream = "mix", to = "{name}-right", output = 2, channels = 1 }}]
"""
SLOW_HERTZ = 20  # of each mix's first channel, by which delays are measured
HERTZ = {"hall": (SLOW_HERTZ, 101, 307, 401, 601, 701, 907, 997), "van": (SLOW_HERTZ, 211, 353, 503, 653, 809, 953, 991)}


class Show:
    """Three boxes. The left amplifier takes in the other show's mix, and the right one also plays this show's."""

    def __init__(self, hall, name, first_host, *clock_errors):
        self.hall, self.name, self.key = hall, name, hall.folder / f"{name}.key"
        write_sines(hall.folder / f"{name}.wav", HERTZ[name])
        file = as_file(hall.pace.show(SHOW.format(name=name)), hall.folder / f"{name}.toml")
        hall.run(CORVANE, "key", "new", self.key, check=True)
        self.boxes, self.programs = {}, {}
        for number, box in enumerate(("desk", "left", "right"), first_host):
            self.boxes[box] = machine = hall.add_machine(f"{name}-{box}", number)
            run = (CORVANE, "run", machine.name, file, "red", "blue", "--key", self.key, "--state", hall.folder / machine.name)
            self.programs[box] = machine.start(*run, *(clock_errors if box == "desk" else ("--listen", hall.folder)))

    def ask(self, *command, code=0):
        done = self.boxes["desk"].run(CORVANE, *command)
        assert code in (None, done.returncode), done.stdout + done.stderr
        return done.stdout + done.stderr

    def change(self, *command, code=0):
        return self.ask(*command, "--wait", self.hall.pace.limit(30), code=code)

    def await_text(self, text, *command):
        def is_there():
            return text in self.ask(*command, code=None) or self.hall.pace.sleep(0.5)

        self.hall.pace.wait_for(is_there, 30, lambda: self.ask(*command, code=None))

    def take_in(self, other, *options):
        self.change("stream", "add", "guest", "--from", f"{self.name}-left", *options)
        self.change("route", "add", "guest", f"{self.name}-left:1")
        self.change("route", "add", "guest:1", f"{self.name}-right:1")
        self.left = Recording(self.hall.folder / f"{self.name}-left", HERTZ[other.name])
        self.right = Recording(self.hall.folder / f"{self.name}-right", (SLOW_HERTZ, SLOW_HERTZ))


def exchange(hall, seconds, *options):
    """Two shows are 0.4 s and 40 ppm apart. Halfway through, a desk loses red for a sixth of the time, and then blue."""
    ours = Show(hall, "hall", 10, "--error-ppm", "0")
    theirs = Show(hall, "van", 20, "--error-ppm", "-40", "--error-seconds", "0.4")
    pairs = (ours, theirs), (theirs, ours)
    for show in ours, theirs:
        show.await_text("PROTECTED", "status")
    sdp = as_file(theirs.ask("stream", "sdp", "mix"), hall.folder / "van.sdp")
    assert "corvane stream add" in ours.change("route", "add", "direct", "hall-left:1", "--sdp", sdp, code=2)
    ours.take_in(theirs, "--sdp", sdp, *options)
    theirs.await_text("by SAP", "stream", "list")
    theirs.take_in(ours, "--sap", "mix", *options)
    recordings = [each for show in (ours, theirs) for each in (show.left, show.right)]

    def play_for(span):
        until = hall.pace.elapsed() + span
        while (left := until - hall.pace.elapsed()) > 0:
            hall.pace.sleep(min(left, 5))
            for recording in recordings:
                recording.measure()

    play_for(seconds / 2)
    for leg, other in ("red", "blue"), ("blue", "red"):
        hall.ip(f"link set dev van-desk-{leg} down")
        ours.await_text(f"The feed of guest comes whole on {other} only", "alarm", "list")
        assert ours.ask("status", code=None).startswith("UNPROTECTED")
        play_for(seconds / 6)
        hall.ip(f"link set dev van-desk-{leg} up")
        ours.await_text(" ms\n", "stream", "list")
    while min(each.seconds() for each in recordings) < seconds and not any(each.clicks for each in recordings):
        play_for(1)
    listed = [json.loads(show.ask("stream", "list", "--json"))["streams"][1]["feed"] for show in (ours, theirs)]
    for show in ours, theirs:
        show.programs["left"].interrupt()
        show.programs["right"].interrupt()

    figures = []
    for (show, other), feed in zip(pairs, listed):
        delay = lag_between(show.left.lags(0), other.right.lags(1), SLOW_HERTZ)
        apart = lag_between(show.left.lags(0), show.right.lags(0), SLOW_HERTZ)
        figures.append(
            {"clicks": show.left.clicks + show.right.clicks, "delay_range_ms": np.ptp(delay) * 1e3, "fast_ppm": feed["fast_ppm"]}
            | {"samples_apart": np.abs(apart).max() * RATE, "sinad_db": min(show.left.sinad_db)}
        )
    print(figures, file=sys.stderr)
    for each in figures:
        assert not each["clicks"] and each["delay_range_ms"] < 1 and each["samples_apart"] < 1, figures
        assert each["sinad_db"] > 100, figures
    # The fake clock sends each packet on its own millisecond, so only the hall's packets show their sender's rate.
    assert abs(figures[1]["fast_ppm"] - 40) < 10, figures


@at_paces("deadlines", "realtime")
def test_two_shows_exchange_eight_channels_each_way_with_no_click_through_cut_legs(hall):
    exchange(hall, 9)


@pytest.mark.soak
@at_paces("content")
def test_they_do_so_for_an_hour(hall):
    exchange(hall, 3600, "--buffer-ms", "500")


@at_real_limits
def test_ffmpeg_is_taken_in_by_unicast_and_by_multicast_which_a_spare_takes_over(hall):
    write_sines(hall.folder / "music.wav", (997, 401))
    plant = Plant(hall)
    plant.start(keeps_disks=True)
    for name, output, address in ("near", 1, "10.1.0.6"), ("far", 3, "239.69.0.2"):
        sdp = hall.folder / f"{name}.sdp"
        looped = ("-re", "-stream_loop", "-1", "-i", hall.folder / "music.wav", "-c:a", "pcm_s24be")
        plant.guest.start("ffmpeg", "-nostdin", *looped, "-sdp_file", sdp, "-f", "rtp", f"rtp://{address}:5004")
        hall.pace.wait_for(lambda: sdp.exists() and "a=rtpmap" in sdp.read_text(), 30)
        added = plant.ask("stream", "add", name, "--from", "amp" if name == "near" else "box", "--sdp", sdp)
        assert added.returncode == 0 and "on red only" in added.stdout, added.stdout + added.stderr
        plant.patch(name, f"amp:{output}", outcome="acknowledged")
    refused = plant.ask("route", "add", "direct", "amp:5", "--sdp", hall.folder / "near.sdp")
    assert refused.returncode == 2 and "corvane stream add" in refused.stderr
    recording = Recording(hall.folder / "amp", (997, 401, 997, 401), silent=4)
    hall.pace.wait_for(lambda: recording.measure() or recording.seconds() > 2, 30)
    assert not recording.clicks and min(recording.sinad_db) > 100
    forecast = plant.ask("what-if", "cut", "link=box.red").stdout
    assert "far" in forecast and "the sender loses its feed" in forecast, forecast

    plant.box.interrupt()
    hall.add_machine("spare", 7).start(CORVANE, "device", "spare", "--red", "red", "--blue", "blue", "--disk", hall.folder / "spare")
    hall.pace.wait_for(lambda: "spare" in plant.ask("box", "list").stdout, 30)
    plant.ask("box", "replace", "box", "spare", "--wait", 0)
    recording.measure()
    before = recording.seconds()
    hall.pace.wait_for(lambda: recording.measure() or recording.seconds() > before + 2, 30, lambda: plant.ask("status").stdout)
    assert min(recording.sinad_db) > 100


def test_a_second_sender_on_a_feeds_group_raises_an_alarm_while_it_sends(hall):
    write_sines(hall.folder / "music.wav", (997, 401))
    plant, sdp = Plant(hall), hall.folder / "truck.sdp"
    plant.start(keeps_disks=True)
    looped = ("ffmpeg", "-nostdin", "-re", "-stream_loop", "-1", "-i", hall.folder / "music.wav", "-c:a", "pcm_s24be")
    to_group = ("-f", "rtp", "rtp://239.69.0.2:5004")
    plant.guest.start(*looped, "-sdp_file", sdp, *to_group)
    hall.pace.wait_for(lambda: sdp.exists() and "a=rtpmap" in sdp.read_text(), 30)
    assert plant.ask("stream", "add", "truck", "--from", "box", "--sdp", sdp).returncode == 0
    plant.patch("truck", "amp:1", outcome="acknowledged")

    def status():
        return plant.ask("status").stdout

    alarm = "A second sender is on the feed of truck"
    assert alarm not in status()
    second = plant.guest.start(*looped, *to_group)
    hall.pace.wait_for(lambda: alarm in status(), 30, status)
    second.process.kill()
    hall.pace.wait_for(lambda: alarm not in status(), 30, status)
