"""A source that an output has lost sounds on through its delay, and never at the level of what follows it."""

import wave

import numpy as np
import pytest
from forgery import SECOND, Forgery
from live import running, sleep
from patching import ask
from product import Run, as_file, rehearse
from sound import read_sound, write_noise
from test_listen import RATE, Speaker
from test_output_sound import SIM, at
from test_show_day import samples_of

SHOW = """
name = "Tails"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = "desk", kind = "console", switch = "core" },
  { name = "side", kind = "console", switch = "core", voter = false },
  { name = "amp", kind = "amplifier", switch = "core", outputs = 2, voter = false },
  { name = "tower", kind = "amplifier", switch = "core", outputs = 2, voter = false },
]
stream = [{ name = "dead", from = "side" }, { name = "mix", from = "desk", wav = "noise.wav" }]
"""
GUEST = SHOW.replace('"noise.wav" }', '"noise.wav" }, { name = "guest", from = "desk" }')
EXCHANGED = SHOW.replace('"amp",', '"amp", box = "tower" ,').replace('"tower",', '"tower", box = "amp",')
QUIET = pytest.mark.parametrize("quiet, loud, peak", [
    ({"muted": True}, {"muted": False}, 0), ({"gain_db": -60}, {"gain_db": 0}, 0.001)], ids=["mute", "gain"])


def patch(second):
    return at(second, "add-route", output=1, stream='"mix"', first_channel=1, channels=2, delay='"1s"')


REPATCH = at(8, "remove-route", output=1), at(8.1, "set-outputs", muted=False), patch(8.2)
TOO_LATE = "was muted, unlike its table"


def night(folder, *events):
    """Returns the run, and the peak of all that amp fired."""
    write_noise(folder / "noise.wav")
    (folder / "exchanged.toml").write_text(EXCHANGED)
    run = rehearse(folder, SHOW, f'duration = "12s"\nevent = [{", ".join(events)}]', *SIM, "--listen", "amp")
    return run, np.abs(Speaker(run, "amp").samples).max() / 2**23


def assert_peak(folder, peak, *events):
    run, heard = night(folder, *events)
    assert heard == pytest.approx(peak, rel=0.01)
    run.assert_holds("play", "ack")


@pytest.mark.rig
def test_a_restore_does_not_raise_a_stream_that_it_removes(tmp_path):
    write_noise(tmp_path / "noise.wav")
    show, guest = as_file(SHOW, tmp_path / "show.toml"), as_file(GUEST, tmp_path / "guest.toml")
    out, backup = tmp_path / "out", tmp_path / "backup"
    with running("up", show, "--out", out, "--listen", "amp") as plant:
        for line in f"backup {backup}", f"show apply {guest}", "output mute amp:1", "output gain amp:2 -60", "route add guest amp:1 --delay 1s":
            ask(plant, *line.split())
        sleep(2.5)
        ask(plant, "restore", backup)
        sleep(1)
        Run(out, *plant.interrupt(), "").assert_holds("ack")
    peaks = np.abs(samples_of(read_sound(out / "listen" / "amp.wav"))).max(axis=0) / 2**23
    assert peaks[0] == 0 < peaks[1] <= 0.001


@QUIET
def test_a_box_does_not_play_its_last_nodes_feed_at_its_next_nodes_level(tmp_path, quiet, loud, peak):
    assert_peak(tmp_path, peak, at(4, "set-outputs", **quiet), patch(5), '{ at = "8s", do = "apply-show", file = "exchanged.toml" }')


@QUIET
@pytest.mark.parametrize("shortened", [[], [at(7.9, "delay-route", output=1, delay_samples=0)]], ids=["plain", "shortened"])
def test_a_level_rises_only_when_a_removed_route_has_played_out(tmp_path, quiet, loud, peak, shortened):
    assert_peak(
        tmp_path, peak, at(4, "set-outputs", **quiet), patch(5), *shortened,
        at(8, "remove-route", output=1), at(8.1, "set-outputs", **loud),
    )


def test_a_rack_that_hears_a_removal_and_an_unmute_together_stays_silent(tmp_path):
    assert_peak(
        tmp_path, 0, at(4, "set-outputs", muted=True), patch(5), at(7.5, "cut", traffic='"control"', **{"for": '"1s"'}),
        at(8, "remove-route", output=1), at(8.1, "set-outputs", muted=False),
    )


@pytest.mark.parametrize("cut", [[], [at(7.9, "cut", traffic='"control"', **{"for": '"0.3s"'})]], ids=["apart", "together"])
def test_an_unmute_waits_for_the_old_sender_of_a_moved_stream(tmp_path, cut):
    with wave.open(str(tmp_path / "silence.wav"), "wb") as silence:
        silence.setparams((2, 2, RATE, 0, "NONE", ""))
        silence.writeframes(bytes(4 * RATE))
    (tmp_path / "moved.toml").write_text(SHOW.replace('"desk", wav = "noise.wav"', '"side", wav = "silence.wav"'))
    assert_peak(
        tmp_path, 0, at(4, "set-outputs", muted=True), patch(5), *cut,
        '{ at = "8s", do = "apply-show", file = "moved.toml" }', at(8.15, "set-outputs", muted=False),
    )


def test_an_unmute_waits_for_a_backup_that_took_over_just_before_an_armed_revert(tmp_path):
    show = 'latency = "250ms"\nroute = [{ stream = "dead", to = "amp", backup = "mix" }]' + SHOW
    events = (at(3, "set-outputs", muted=True), at(5, "revert-route", **{"in": '"1s"'}),
              '{ at = "5.71s", for = "3s", do = "freeze", node = "side" }', at(6.05, "set-outputs", muted=False))
    write_noise(tmp_path / "noise.wav")
    run = rehearse(tmp_path, show, f'duration = "10s"\nevent = [{", ".join(events)}]', "--sim")
    run.assert_holds("play")
    assert Forgery(run, tmp_path).find("amp", "stopped", 5.95, 6)[0][-1] % RATE > 0.7 * RATE, "the failover missed its moment"


def test_an_unmute_does_not_wait_for_a_new_delay_of_the_same_source(tmp_path):
    run, _ = night(
        tmp_path, at(4, "set-outputs", muted=True), patch(5),
        at(8, "delay-route", output=1, delay='"900ms"'), at(8.1, "set-outputs", muted=False),
    )
    run.assert_holds("play", "ack")
    assert Speaker(run, "amp").window(8.15, 480)[0].any()


def assert_moved_unmute_is_caught(run, folder, later, complaint):
    run.assert_holds("play", "ack")
    forged = Forgery(run, folder / "forged")
    unmute = forged.find("amp", "level", 8)[0]
    forged.remove("amp", [unmute])
    forged.add("amp", unmute[0] + round(later * SECOND), *unmute[1:6], unmute[6] + round(later * RATE), *unmute[7:])
    checked = forged.check()
    assert checked.code == 1 and complaint in checked.stdout, checked.stdout


@pytest.mark.parametrize("later, complaint", [(-0.1, "while a source that it had lost"), (0.3, TOO_LATE)])
def test_the_checker_catches_an_unmute_that_is_too_early_or_too_late(tmp_path, later, complaint):
    run, _ = night(tmp_path, at(4, "set-outputs", muted=True), patch(5), *REPATCH)
    assert_moved_unmute_is_caught(run, tmp_path, later, complaint)


@pytest.mark.parametrize("later, complaint", [(-1.5, "a source that it had lost"), (-0.5, "it had lost"), (0.3, TOO_LATE)])
def test_an_unmute_waits_for_a_swap_whose_stream_has_not_come(tmp_path, later, complaint):
    run, _ = night(
        tmp_path, at(4, "set-outputs", muted=True), patch(5), at(6, "power-off", "side"),
        at(8, "swap-route", output=1, stream='"dead"', first_channel=1), at(8.1, "set-outputs", muted=False),
        at(9, "power-on", "side"),
    )
    assert not Speaker(run, "amp").window(8.3, RATE // 2)[0].any()
    assert_moved_unmute_is_caught(run, tmp_path, later, complaint)


@pytest.mark.parametrize("gain, complaint", [(-2000, "at -20 dB, unlike its table"), (0, "a source that it had lost")])
def test_the_checker_knows_the_level_of_a_rack_that_restarts_while_a_swap_waits(tmp_path, gain, complaint):
    run, _ = night(
        tmp_path, at(2, "set-outputs", gain_db=-20), at(3, "set-outputs", gain_db=-6), patch(3.5), at(4, "power-off", "side"),
        at(5, "swap-route", output=1, stream='"dead"', first_channel=1), at(5.5, "set-outputs", gain_db=0),
        at(6, "power-off", "amp"), at(6.5, "power-on", "amp"),
    )
    run.assert_holds("play", "ack")
    forged = Forgery(run, tmp_path / "forged")
    for level in forged.find("amp", "level", 6.5):
        level[2:] = [gain if field == -600 else field for field in level[2:]]
    checked = forged.check()
    assert checked.code == 1 and complaint in checked.stdout, checked.stdout
