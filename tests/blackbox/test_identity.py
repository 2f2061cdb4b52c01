"""Real nodes whose files, disks and addresses disagree. Each stream is one constant level, so what plays is plain."""

import subprocess
import wave
from pathlib import Path

import numpy as np
import pytest
from guests import API
from product import CORVANE, as_file
from sound import await_playout

LEVELS = {"mix": 1000, "click": -2000, "talk": 3000}
HOSTS = {"gm": 3, "control": 4, "desk": 5, "amp": 6}
SHOW = """name = "Edited"
latency = "2s"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = "desk", kind = "console", switch = "core" },
  { name = "amp", kind = "amplifier", switch = "core", outputs = 1 },
]
stream = [{ name = "mix", from = "desk", wav = "mix.wav" }, { name = "talk", from = "desk", wav = "talk.wav" }]
route = [{ stream = "mix", to = "amp" }]
"""
WITH_CLICK = SHOW.replace("stream = [", 'stream = [{ name = "click", from = "desk", wav = "click.wav" }, ', 1)


class Plant:
    def __init__(self, hall):
        self.hall, self.running, self.files = hall, {}, 0
        self.machines = {name: hall.add_machine(name, number) for name, number in HOSTS.items()}
        for name, level in LEVELS.items():
            with wave.open(str(hall.folder / f"{name}.wav"), "w") as sound:
                sound.setparams((1, 2, 48000, 0, "NONE", ""))
                sound.writeframes(np.full(4800, level, "<i2").tobytes())

    def file(self, text):
        self.files += 1
        return as_file(text, self.hall.folder / f"show-{self.files}.toml")

    def start(self, text, *names, store="control.db"):
        """Without a text, a node has only its name, its disk and its interfaces."""
        for name in names:
            kept = self.hall.folder / name
            role, *options = {
                "gm": ("grandmaster", "--disk", f"{kept}.disk"),
                "control": ("controller", "--store", self.hall.folder / store, "--api", API),
                "desk": ("device", "--disk", f"{kept}.disk"),
                "amp": ("device", "--disk", f"{kept}.disk", "--listen", self.hall.folder),
            }[name]
            options += ["--show", self.file(text)] if text else []
            self.running[name] = self.machines[name].start(CORVANE, role, name, "--red", "red", "--blue", "blue", *options)

    def stop(self, *names):
        for name in names:
            self.running.pop(name).interrupt()

    def ask(self, *words):
        return self.machines["control"].run(CORVANE, *words, "--controller", API)

    def change(self, *words):
        done = self.ask(*words, "--wait", "60")
        assert done.returncode == 0 and "acknowledged" in done.stdout, done.stdout + done.stderr

    def heard(self):
        """Stops the amplifier. Returns the streams that it has played since it started, in order."""
        self.hall.pace.sleep(2.5)
        await_playout(self.hall.pace, self.hall.folder / "amp.wav")
        self.stop("amp")
        command = ("ffmpeg", "-v", "error", "-i", self.hall.folder / "amp.wav", "-f", "s16le", "-")
        samples = np.frombuffer(subprocess.check_output(command), "<i2")
        samples = samples[samples != 0]
        names = {level: name for name, level in LEVELS.items()}
        return [names.get(level, level) for level in samples[np.diff(samples, prepend=0) != 0]]


@pytest.fixture
def plant(hall):
    return Plant(hall)


@pytest.mark.realtime
def test_a_stream_that_only_its_senders_file_has_is_not_played():
    subprocess.run([Path(__file__).parents[1] / "cases" / "edited-show", CORVANE], check=True)


def test_a_sender_that_restarts_with_an_edited_file_and_no_disk_sends_the_same_streams(plant):
    plant.start(SHOW, "gm", "control", "amp")
    plant.start(WITH_CLICK, "desk")
    plant.change("route", "add", "mix", "amp:1")
    assert plant.heard() == ["mix"]


def test_a_late_controller_with_the_old_file_changes_no_sound(plant):
    plant.start(WITH_CLICK, "gm", "desk", "amp")
    plant.running["amp"].await_line("plays mix")
    plant.start(SHOW, "control")
    plant.change("route", "delay", "amp:1", "0")
    assert plant.heard() == ["mix"]


def test_a_rack_whose_disk_served_another_show_brings_none_of_its_routes(plant):
    plant.start(SHOW, "gm", "control", "desk", "amp")
    plant.change("route", "add", "talk", "amp:1")
    plant.change("scene", "save", "speech")
    plant.stop("gm", "control", "desk", "amp")

    plant.start(WITH_CLICK.replace("Edited", "Another"), "gm", "control", "desk", "amp", store="another.db")
    plant.change("route", "add", "mix", "amp:1")
    plant.stop("gm", "control", "desk", "amp")

    plant.start(SHOW, "gm", "control", "desk", "amp")
    plant.change("scene", "recall", "speech")
    assert plant.heard() == ["talk"]


@pytest.mark.parametrize("edit", [('"talk"', '"speech"'), ('wav = "talk.wav"', 'picture = "64x36"')], ids=["name", "format"])
def test_a_controller_that_restarts_with_an_edited_file_keeps_every_route_and_scene(plant, edit):
    plant.start(SHOW, "gm", "control", "desk", "amp")
    plant.change("route", "add", "talk", "amp:1")
    plant.change("scene", "save", "speech")
    plant.stop("control", "amp")
    plant.start(SHOW.replace(*edit), "control", "amp")
    plant.change("scene", "recall", "speech")
    assert plant.heard() == ["talk"]


def test_nodes_with_no_file_and_any_address_get_the_show_follow_an_edit_and_then_need_no_controller(plant):
    for number, machine in enumerate(plant.machines.values()):
        machine.ip("address flush dev red", "address flush dev blue", f"address add 169.254.{number}.9/16 dev red")
    plant.start(SHOW, "control")
    plant.start(None, "gm", "desk", "amp")
    plant.running["amp"].await_line("plays mix")
    for number, machine in enumerate(plant.machines.values()):
        machine.ip(f"address add 192.168.7.{50 - number}/24 dev blue")
    plant.change("show", "apply", plant.file(WITH_CLICK.replace('stream = "mix"', 'stream = "click"')))
    assert plant.heard() == ["mix", "click"]

    plant.stop("control", "desk")
    plant.start(None, "desk", "amp")
    plant.running["amp"].await_line("output 1 plays")
    assert plant.heard() == ["click"]


def test_a_file_that_has_lost_its_was_changes_no_stream(plant):
    plant.start(SHOW, "gm", "control", "desk", "amp")
    plant.change("route", "add", "mix", "amp:1")
    reused = SHOW.replace('{ name = "mix",', '{ name = "mix", from = "desk", wav = "click.wav" }, { name = "support", was = "mix",')
    reused = reused.replace('stream = "mix"', 'stream = "support"')
    plant.change("show", "apply", plant.file(reused))
    done = plant.ask("show", "apply", plant.file(reused.replace(' was = "mix",', "")))
    assert done.returncode == 0 and "makes no change" in done.stdout + done.stderr, done.stdout + done.stderr


def test_an_apply_removes_no_stream_that_an_unheard_receiver_may_play(plant):
    plant.start(WITH_CLICK, "gm", "control", "desk", "amp")
    plant.change("route", "add", "click", "amp:1")
    plant.stop("control", "amp")
    plant.start(WITH_CLICK, "control", store="empty.db")
    plant.change("show", "apply", plant.file(WITH_CLICK), "--switched-off", "amp")
    done = plant.ask("show", "apply", plant.file(SHOW), "--wait", "3")
    assert done.returncode != 0 and "amp has not been heard" in done.stdout + done.stderr, done.stdout + done.stderr
