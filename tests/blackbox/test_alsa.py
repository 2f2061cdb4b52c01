"""`--card` on modelled ALSA cards. One device plays noise into a cable, another captures it, and a third records both."""

import re

import numpy as np
import pytest
from model_card import plug_in
from namespaces import open_hall
from pace import at_paces
from product import CORVANE, as_file
from sound import RATE, read_so_far, write_noise

SHOW = """
latency = "100ms"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
device = [
  { name = "box", kind = "stage-box", switch = "core" },
  { name = "amp", kind = "amplifier", switch = "core", outputs = 2 },
  { name = "recorder", kind = "amplifier", switch = "core", outputs = 4 },
]
stream = [{ name = "noise", from = "box", wav = "noise.wav" }, { name = "back", from = "box", card_inputs = "2, 1" }]
route = [{ stream = "noise", to = "amp" }, { stream = "noise", to = "recorder" }, { stream = "back", to = "recorder", output = 3 }]
"""
LATENCY = RATE // 10


@pytest.fixture
def hall(tmp_path, pace):
    with open_hall(tmp_path, pace) as opened:
        opened.add_bridges()
        yield opened


def start_loop(hall, sample_bytes=3, amp_options=()):
    write_noise(hall.folder / "noise.wav", width=sample_bytes)
    show = as_file(SHOW, hall.folder / "show.toml")
    hall.add_machine("gm", 3).start_node("grandmaster", show)
    hall.add_machine("recorder", 4).start_node("device", show, "--listen", hall.folder)
    hall.add_machine("box", 5).start_node("device", show, "--card", "microphone", "--period", 256, "--word-clock")
    return hall.add_machine("amp", 6).start_node("device", show, "--card", "speaker", "--period", 512, "--word-clock", *amp_options)


def comes_back_exactly(hall):
    """One latency later. Each card's frames are taken for the nearest samples of show time, so the two may differ by one."""
    heard = read_so_far(hall.folder / "recorder.wav")
    if len(heard) < RATE:
        return False
    direct, back = heard[:, :2], heard[-RATE // 2 :, [3, 2]]
    lags = (LATENCY - 1, LATENCY, LATENCY + 1)
    return back.any(axis=2).all() and any(np.array_equal(direct[:-lag][-RATE // 2 :], back) for lag in lags)


@at_paces("deadlines")
@pytest.mark.parametrize(
    "speaker, microphone, sample_bytes",
    [
        pytest.param("format S24_3LE interleaved 0 only playback fifo 100", "format S24_LE only capture fifo 37", 3, id="24-bit"),
        pytest.param("format S16_LE only playback", "format S32_LE interleaved 0 only capture", 2, id="16-bit"),
        pytest.param("format FLOAT_LE only playback", "format S24_3BE only capture", 3, id="float-out"),
        pytest.param("format S24_3BE only playback", "format FLOAT_LE only capture", 3, id="float-in"),
        pytest.param("late 48", "only capture", 3, id="playback-behind-capture"),
    ],
)
def test_every_bit_goes_out_of_one_card_and_into_another_at_its_time(hall, monkeypatch, speaker, microphone, sample_bytes):
    plug_in(hall.folder, monkeypatch, speaker=speaker, microphone=microphone)
    start_loop(hall, sample_bytes).await_that(lambda: comes_back_exactly(hall))


@at_paces("deadlines")
def test_a_card_is_back_in_step_after_an_xrun_and_after_it_was_unplugged(hall, monkeypatch):
    cable = plug_in(hall.folder, monkeypatch, speaker="fifo 50", microphone="only capture")
    amp = start_loop(hall)
    amp.await_that(lambda: comes_back_exactly(hall))

    with hall.pace.held():
        gaps = amp.log.read_text().count("gap: ")
        hall.pace.stop(0.03, amp.process.pid)
        amp.await_that(lambda: not comes_back_exactly(hall))
    amp.await_line("gap: ", times=gaps + 1)
    amp.await_that(lambda: comes_back_exactly(hall))

    away = cable.rename(hall.folder / "away")
    amp.await_line("the sound card has stopped (No such device)")
    amp.await_that(lambda: not comes_back_exactly(hall))
    away.rename(cable)
    amp.await_that(lambda: comes_back_exactly(hall))
    amp.interrupt()


@at_paces("deadlines")
def test_all_that_a_card_misses_is_reported_though_the_first_lane_stalled_with_it(hall, monkeypatch):
    plug_in(hall.folder, monkeypatch, speaker="only playback", microphone="only capture")
    amp = start_loop(hall, amp_options=("--lanes", 2, "--sockets"))  # whose backlog takes several turns to read
    amp.await_that(lambda: comes_back_exactly(hall))
    hall.pace.sleep(1)
    logged, recorded = len(amp.log.read_text()), len(read_so_far(hall.folder / "recorder.wav"))
    with hall.pace.held():
        amp.stall(amp.process.pid)
        amp.stall(amp.thread_named("card"))
        amp.await_that(lambda: not comes_back_exactly(hall))
    amp.await_that(lambda: comes_back_exactly(hall))

    silent_ms = (~read_so_far(hall.folder / "recorder.wav")[recorded:, 3].any(axis=1)).sum() * 1000 // RATE
    assert silent_ms > 250
    amp.await_that(lambda: sum(map(int, re.findall(r"gap: (\d+)", amp.log.read_text()[logged:]))) >= silent_ms, 5)


def test_a_route_to_an_output_that_the_card_lacks_has_gaps_and_a_card_that_is_missing_is_refused(hall, monkeypatch):
    plug_in(hall.folder, monkeypatch, speaker="")
    write_noise(hall.folder / "noise.wav")
    text = hall.pace.show(SHOW).replace("outputs = 2", "outputs = 4").replace('to = "amp"', 'to = "amp", output = 3')
    show, machine = as_file(text, hall.folder / "show.toml"), hall.add_machine("amp", 6)
    refused = machine.run(CORVANE, "device", "amp", "--show", show, "--red", "red", "--blue", "blue", "--card", "other")
    assert refused.returncode == 2 and 'cannot open "other"' in refused.stderr and "/proc/asound/cards" in refused.stderr

    hall.add_machine("gm", 3).start_node("grandmaster", show)
    hall.add_machine("box", 5).start_node("device", show)
    amp = machine.start_node("device", show, "--card", "speaker", "--period", 4096)
    amp.await_line("the sound card takes only 2 of its 4 outputs")
    amp.await_line("packets of noise were not played", times=5)


@at_paces("deadlines")
def test_a_plug_in_of_alsas_that_has_only_playback_plays(hall, monkeypatch):
    plug_in(hall.folder, monkeypatch, card="", microphone="only capture")
    with (hall.folder / "alsa.conf").open("a") as settings:
        settings.write('\npcm.speaker { type asym playback.pcm "card" }')
    start_loop(hall).await_that(lambda: comes_back_exactly(hall))


@at_paces("deadlines")
def test_a_card_that_returns_with_its_capture_busy_plays_and_captures_once_that_is_free(hall, monkeypatch):
    cable = plug_in(hall.folder, monkeypatch, speaker="", card="")
    with (hall.folder / "alsa.conf").open("a") as settings:
        settings.write(f'\npcm.unheard {{ type model_card cable "{as_file("", hall.folder / "other")}" }}')
        settings.write('\npcm.microphone { type asym capture.pcm "card" playback.pcm "unheard" }')
    amp = start_loop(hall)
    amp.await_that(lambda: comes_back_exactly(hall))
    busy = as_file("", hall.folder / "cable.busy")
    away = cable.rename(hall.folder / "away")
    amp.await_line("the sound card has stopped")
    hall.pace.sleep(1)
    away.rename(cable)
    amp.await_line("in periods of", times=2)
    amp.await_that(lambda: not comes_back_exactly(hall))
    busy.unlink()
    amp.await_that(lambda: comes_back_exactly(hall))


def start_controlled(hall, text, *for_recorder):
    """Returns the show, and a function that gives what a command prints."""
    write_noise(hall.folder / "noise.wav")
    show = as_file(hall.pace.show(text) + 'controller = [{ name = "control", switch = "core" }]\n', hall.folder / "show.toml")
    hall.add_machine("gm", 3).start_node("grandmaster", show, "--disk", hall.folder / "gm")
    hall.add_machine("recorder", 4).start_node("device", show, "--disk", hall.folder / "recorder", *for_recorder)
    control = hall.add_machine("control", 7)
    control.start_node("controller", show, "--store", hall.folder / "control.db")
    return show, lambda *words: control.run(CORVANE, *words).stdout


def test_a_stream_whose_inputs_the_card_lacks_is_not_sent_and_its_sender_is_named(hall, monkeypatch):
    plug_in(hall.folder, monkeypatch, microphone="only capture")
    show, ask = start_controlled(hall, SHOW.replace('"2, 1"', '"3-4"').replace('{ stream = "noise", to = "amp" }, ', ""))
    box = hall.add_machine("box", 5).start_node("device", show, "--card", "microphone", "--period", 4096, "--disk", hall.folder / "box")
    box.await_that(lambda: "source cannot be read by box" in (status := ask("status")) and "1 failing" in status)


@at_paces("deadlines")
def test_a_backup_takes_over_from_a_stream_that_lacks_one_of_its_inputs(hall, monkeypatch):
    plug_in(hall.folder, monkeypatch, microphone="only capture")
    write_noise(hall.folder / "noise.wav")
    show = as_file(SHOW.replace('"2, 1"', '"2-3"').replace("output = 3", 'output = 3, backup = "noise"'), hall.folder / "show.toml")
    hall.add_machine("gm", 3).start_node("grandmaster", show)
    hall.add_machine("recorder", 4).start_node("device", show, "--listen", hall.folder)
    box = hall.add_machine("box", 5).start_node("device", show, "--card", "microphone", "--period", 256, "--word-clock")
    box.await_line("the sound card takes only 2 inputs")
    box.await_that(lambda: read_so_far(hall.folder / "recorder.wav")[:, 0].any(axis=1).sum() > 3 * RATE)
    assert read_so_far(hall.folder / "recorder.wav")[-RATE // 2 :, 3].any()


@at_paces("deadlines")
def test_a_revert_to_a_stream_that_still_lacks_an_input_leaves_the_backup_playing(hall, monkeypatch):
    plug_in(hall.folder, monkeypatch, microphone="only capture")
    text = SHOW.replace('"2, 1"', '"2-3"').replace("output = 3", 'output = 3, backup = "noise"')
    show, ask = start_controlled(hall, text, "--listen", hall.folder)
    box = hall.add_machine("box", 5).start_node("device", show, "--card", "microphone", "--period", 256, "--word-clock",
                                                "--disk", hall.folder / "box")
    box.await_line("the sound card takes only 2 inputs")
    box.await_that(lambda: "The backup plays" in ask("alarm", "list"))
    box.await_that(lambda: read_so_far(hall.folder / "recorder.wav")[-1:, 3].any())
    before = len(read_so_far(hall.folder / "recorder.wav"))
    box.await_that(lambda: "its backup plays on" in ask("route", "revert", "recorder"))
    until = len(read_so_far(hall.folder / "recorder.wav")) + 2 * RATE
    box.await_that(lambda: len(read_so_far(hall.folder / "recorder.wav")) > until)
    heard = read_so_far(hall.folder / "recorder.wav")[before:until]
    assert (heard[:, 3] == heard[:, 1]).all()


def test_a_tone_ends_when_its_box_gives_its_place_to_a_spare(hall, monkeypatch):
    cable = plug_in(hall.folder, monkeypatch, speaker="only playback")
    show, ask = start_controlled(hall, SHOW.replace('{ stream = "noise", to = "amp" }, ', ""))
    hall.add_machine("box", 5).start_node("device", show, "--disk", hall.folder / "box")
    amp = hall.add_machine("amp", 6).start_node("device", show, "--card", "speaker", "--period", 4096, "--disk", hall.folder / "amp")
    hall.add_machine("spare", 8).start(CORVANE, "device", "spare", "--red", "red", "--blue", "blue", "--disk", hall.folder / "spare")

    def sounds():
        frames = np.fromfile(cable, [("number", "<i8"), ("levels", "<i4", 2)])
        return frames[np.argsort(frames["number"])[-4096:]]["levels"].any()

    amp.await_that(lambda: "spare" in ask("box", "list"))
    amp.await_that(lambda: "acknowledged" in ask("output", "tone", "amp:1", "--for", "10m"))
    amp.await_that(sounds)
    amp.await_that(lambda: "acknowledged" in ask("box", "replace", "amp", "spare", "--id", "swap"))
    amp.await_that(lambda: not sounds())
