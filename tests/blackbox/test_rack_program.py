"""The program that a rack installs, which has no laboratory and no test signal."""

import re
import subprocess
from pathlib import Path

import pytest
from product import CLUB, CORVANE
from sound import read_so_far
from test_native_edits import MUSIC, EditedPlant

RACK = Path(CORVANE).parent / "rack" / "corvane"


@pytest.mark.parametrize("program", [RACK, CORVANE], ids=["rack", "laboratory"])
def test_a_file_is_played_and_streams_with_no_input_are_silent_and_raise_an_alarm(hall, monkeypatch, program):
    monkeypatch.delenv("CORVANE_TEST_SIGNAL")
    monkeypatch.setattr("namespaces.CORVANE", program)
    streams = MUSIC + ', { name = "mix", from = "amp" }'
    plant = EditedPlant(hall, streams, '{ stream = "music", to = "amp" }, { stream = "mix", to = "box" }')
    plant.start_controller()
    box, amp = plant.start_device("box"), plant.start_device("amp")
    plant.await_noise(amp, "amp", plant.noise)
    amp.await_that(lambda: any('"mix" has no input' in alarm["advice"] for alarm in plant.get("health")["alarms"]))
    assert not plant.ask("status").stdout.startswith("PROTECTED")
    box.interrupt()
    assert not read_so_far(hall.folder / "box.wav").any()


def test_it_holds_nothing_of_the_laboratory():
    symbols = subprocess.check_output(["nm", "--demangle", RACK], text=True)
    assert "corvane::media::" in symbols
    assert [name for name in ("physics", "sim", "rig", "netns", "installed", "checker") if f"::{name}::" in symbols] == []


def test_it_plans_a_show_and_names_the_package_that_can_rehearse_it():
    assert "latency" in subprocess.check_output([RACK, "plan", CLUB], text=True).lower()
    refused = subprocess.run([RACK, "rehearse", CLUB, "--sim"], capture_output=True, text=True)
    assert refused.returncode == 2 and "install the package corvane-lab" in refused.stderr


def test_its_help_has_no_command_of_the_laboratory():
    text = subprocess.check_output([RACK, "--help"], text=True)
    listed = set(re.findall(r"^  (?:corvane )?([\w-]+) ", text, re.M))
    assert {"run", "status", "switch"} <= listed and not listed & {"rehearse", "check", "up", "fault", "crew", "wall"}
    assert "--measure" not in subprocess.check_output([RACK, "plan", "--help"], text=True)
