"""A mute acts while etcd has no quorum, and the next leader lists it."""

import itertools

import pytest
from etcd_cluster import NAMES, Cluster
from live import PATIENCE_S, eventually, rig_module, running, sleep
from patching import apis_of, show_file
from product import key_file

pytestmark = rig_module("leaderless-mutes")

BYTES_IN_100_MS = 4800 * 8 * 3


def spells_of_sound(wav):
    samples = wav.read_bytes().partition(b"data")[2][4:]
    sounding = (any(samples[at:at + BYTES_IN_100_MS]) for at in range(0, len(samples), BYTES_IN_100_MS))
    return sum(sounds for sounds, _ in itertools.groupby(sounding))


@pytest.mark.parametrize("has_led", [True, False])
def test_a_mute_acts_without_etcds_quorum_and_no_other_edit_does(tmp_path, has_led):
    show = show_file(tmp_path, ("control-a", "control-b"))
    with Cluster(tmp_path) as etcd:
        etcd.leader()
        with running("up", show, "--key", key_file(tmp_path), "--store", etcd.url, "--out", tmp_path / "out", "--listen", "array") as plant:
            apis = apis_of(plant).values()

            def leader():
                return eventually(lambda: next((each for each in apis if each.get("/controller")["leading"] and each.is_settled()), None))

            first = leader()
            api = next(each for each in apis if (each is first) == has_led)
            eventually(plant.is_playing)
            sleep(1)
            etcd.cut.update(NAMES[:2])
            eventually(lambda: all("etcd at" in each.send("GET", "/routes").json.get("error", "") for each in apis))
            for edit in ({"muted": True}, {"muted": False}, {"gain_db": -6}, {"muted": True}):
                assert api.send("POST", "/outputs", {"edits": [{"receiver": "array", **edit}]}).status == 503
                sleep(1)
            etcd.cut.clear()
            eventually(lambda: {(each["muted"], each["gain_db"]) for each in leader().get("/outputs?receiver=array")["outputs"]} == {(True, 0)})
            assert plant.ask("output", "unmute", "array", "--wait", PATIENCE_S).returncode == 0
            sleep(1)
            plant.interrupt()
    assert spells_of_sound(tmp_path / "out" / "listen" / "array.wav") == 3
