"""A night that starts on the disks of an earlier one is judged by the patch and the scenes that those hold."""

import pytest
from forgery import Forgery
from live import PATIENCE_S, eventually, running
from patching import show_file
from product import Run, key_file

pytestmark = [pytest.mark.rig, pytest.mark.xdist_group("second-night")]


def night(folder, name, *commands):
    options = "--key", key_file(folder), "--disks", folder / "disks", "--out", folder / name
    with running("up", show_file(folder), *options) as plant:
        eventually(lambda: plant.status()["running_s"] > 5)
        for command in commands:
            assert plant.ask(*command.split(), "--wait", PATIENCE_S).returncode == 0
        done = plant.status()["running_s"]
        eventually(lambda: plant.status()["running_s"] > done + 1)
        return Run(folder / name, *plant.interrupt(), "")


@pytest.fixture(scope="module")
def saturday(tmp_path_factory):
    folder = tmp_path_factory.mktemp("nights")
    patches = "route add vocal wedge-2", "scene save support", "route remove wedge-2", "route add keys wedge-1", "route delay array:1 3ms"
    night(folder, "friday", *patches).assert_holds("play", "ack")
    return night(folder, "saturday", "route swap main wedge-1:1", "scene recall support")


def test_yesterdays_patch_and_scenes_break_no_promise(saturday):
    assert saturday.code == 0, saturday.stdout
    saturday.assert_holds("play", "gaps", "ack")


def play_another_channel(evidence):
    for kept in evidence.find("conductor", "kept-route"):
        kept[5] += 1


def lose_a_route(evidence):
    records = evidence.records("conductor")
    at = records.index(evidence.find("conductor", "kept-route")[0])
    records.insert(at, [0, "kept-route", 7, 1, records[at][4], 0, 0])


@pytest.mark.parametrize("plant, said", [(play_another_channel, "nobody asked for"), (lose_a_route, "output 8")])
def test_a_device_that_does_not_play_what_its_disk_held_breaks_play(saturday, tmp_path, plant, said):
    plant(evidence := Forgery(saturday, tmp_path))
    run = evidence.check()
    assert "play" in run.report["violations"] and said in run.stdout, run.stdout
