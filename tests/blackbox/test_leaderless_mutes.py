"""A mute acts while etcd has no quorum, and the next leader lists it."""

import contextlib
import itertools

import pytest
from etcd_cluster import NAMES, Cluster
from live import PATIENCE_S, eventually, rig_module, running, sleep
from patching import apis_of, show_file
from product import key_file
from test_boxes import plug_in
from test_successor_clients import StillOpen

pytestmark = rig_module("leaderless-mutes")

BYTES_IN_100_MS = 4800 * 8 * 3


def spells_of_sound(wav):
    samples = wav.read_bytes().partition(b"data")[2][4:]
    sounding = (any(samples[at:at + BYTES_IN_100_MS]) for at in range(0, len(samples), BYTES_IN_100_MS))
    return sum(sounds for sounds, _ in itertools.groupby(sounding))


class Plant:
    def __init__(self, rig, etcd):
        self.rig, self.etcd, self.apis = rig, etcd, apis_of(rig).values()

    def leader(self):
        return eventually(lambda: next((each for each in self.apis if each.get("/controller")["leading"] and each.is_settled()), None))

    def edit_with_no_quorum(self, has_led, *edits):
        first = self.leader()
        api = next(each for each in self.apis if (each is first) == has_led)
        eventually(self.rig.is_playing)
        sleep(1)
        self.etcd.cut.update(NAMES[:2])
        eventually(lambda: all("etcd at" in each.send("GET", "/routes").json.get("error", "") for each in self.apis))
        for edit in edits:
            assert api.send("POST", "/outputs", {"edits": [{"receiver": "array", **edit}]}).status == 503
            sleep(1)
        self.etcd.cut.clear()

    def levels(self):
        return {(each["muted"], each["gain_db"]) for each in self.leader().get("/outputs?receiver=array")["outputs"]}


@contextlib.contextmanager
def two_controllers(folder, *options):
    show = show_file(folder, ("control-a", "control-b"))
    with Cluster(folder) as etcd:
        etcd.leader()
        with running("up", show, "--key", key_file(folder), "--store", etcd.url, *options) as rig:
            yield Plant(rig, etcd)


@pytest.mark.parametrize("has_led", [True, False])
def test_a_mute_acts_without_etcds_quorum_and_no_other_edit_does(tmp_path, has_led):
    with two_controllers(tmp_path, "--out", tmp_path / "out", "--listen", "array") as plant:
        plant.edit_with_no_quorum(has_led, {"muted": True}, {"muted": False}, {"gain_db": -6}, {"muted": True})
        eventually(lambda: plant.levels() == {(True, 0)})
        assert plant.rig.ask("output", "unmute", "array", "--wait", PATIENCE_S).returncode == 0
        sleep(1)
        plant.rig.interrupt()
    assert spells_of_sound(tmp_path / "out" / "listen" / "array.wav") == 3


def test_a_standbys_mute_reaches_outputs_that_its_file_lacks(tmp_path):
    with two_controllers(tmp_path) as plant:
        wider = tmp_path / "wider.toml"
        wider.write_text((tmp_path / "show.toml").read_text().replace("outputs = 8", "outputs = 10"))
        plant.leader()
        assert plant.rig.ask("show", "apply", wider, "--wait", PATIENCE_S).returncode == 0
        plant.edit_with_no_quorum(False, {"muted": True})
        eventually(lambda: plant.levels() == {(True, 0)})
        assert len(plant.leader().get("/outputs?receiver=array")["outputs"]) == 10


@pytest.mark.xfail(reason="an open bug", strict=True, raises=StillOpen)
def test_a_standbys_mute_reaches_a_spare_without_etcds_quorum(tmp_path):
    with two_controllers(tmp_path, "--also", tmp_path / "show.toml") as plant:
        plug_in(plant.rig, plant.leader(), "spare-1", "array")
        assert plant.rig.ask("box", "replace", "array", "spare-1", "--wait", PATIENCE_S).returncode == 0
        plant.edit_with_no_quorum(False, {"muted": True})
        sleep(3)
        if plant.levels() != {(True, 0)}:
            raise StillOpen(plant.levels())
