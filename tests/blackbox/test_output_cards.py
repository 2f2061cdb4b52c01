"""Settings and tone on an installed device's sound card. A second card hears it through a cable, and its meters judge."""

import json
import wave

import pytest
import turn_probe
from guests import API, MUSIC, Plant
from model_card import plug_in
from pace import at_paces


def start(hall, box_options=(), amp_options=()):
    with wave.open(str(hall.folder / "music.wav"), "wb") as file:
        file.setparams((2, 2, 48_000, 0, "NONE", ""))
        file.writeframes(bytes.fromhex("0040 0020") * 4800)  # -6 and -12 dBFS
    plant = Plant(hall, MUSIC + (' }, { from = "box", name = "back", channels = 2' if box_options else ""))
    plant.show.write_text(plant.show.read_text().replace("outputs = 8", "outputs = 2"))
    plant.machines["gm"].start_node("grandmaster", plant.show)
    plant.machines["control"].start_node("controller", plant.show, "--store", hall.folder / "control.db", "--api", API)
    plant.box = plant.machines["box"].start_node("device", plant.show, *box_options)
    plant.start_amp("--lanes", 2, *amp_options)
    plant.patch("music", "amp", outcome="acknowledged")
    return plant


def change(plant, line):
    done = plant.ask("output", *line.split(), "--wait", plant.pace.limit(30))
    assert done.returncode == 0, done.stdout + done.stderr


def await_levels(plant, stream, *wanted):
    def inputs():
        return json.loads(plant.ask("meters", "box", "--json").stdout).get("inputs", [])

    plant.pace.wait_for(lambda: {"stream": stream, "peaks_dbfs": list(wanted)} in inputs(), 30, inputs)


@at_paces("deadlines")
def test_a_card_fires_each_outputs_level_and_its_tone(hall, monkeypatch):
    plug_in(hall.folder, monkeypatch, speaker="only playback", microphone="only capture")
    plant = start(hall, ("--card", "microphone", "--period", 256), ("--card", "speaker", "--period", 512))
    await_levels(plant, "back", -6, -12)
    change(plant, "gain amp:1 -10")
    change(plant, "mute amp:2")
    await_levels(plant, "back", -16, None)
    change(plant, "tone amp:1 --level -3 --frequency 100 --for 600s")
    await_levels(plant, "back", -3, None)
    change(plant, "tone amp --stop")
    await_levels(plant, "back", -16, None)
    assert "speaker, 48000 Hz, 512 frames" in plant.ask("box", "inventory").stdout


@pytest.mark.skipif(not turn_probe.LIBRARY.exists(), reason="the probe needs x86-64, and no sanitizer")
def test_no_media_turn_blocks_or_allocates_during_a_line_check(hall):
    with turn_probe.clean_turns(hall.folder, turn_probe.NATIVE):
        plant = start(hall)
        for line in "watch amp", "gain amp -3", "tone amp:1", "mute amp":
            change(plant, line)
        await_levels(plant, "music", -6, -12)
        plant.amp.interrupt()
        plant.box.interrupt()
