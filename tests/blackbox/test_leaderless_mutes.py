"""A mute acts while etcd has no quorum, and the next leader lists it."""

import contextlib
import itertools
import socket

import pytest
from browser import chromium
from etcd_cluster import NAMES, Cluster
from live import PATIENCE_S, eventually, rig_module, running, sleep
from patching import apis_of, patchable, show_file
from product import as_file, key_file
from test_boxes import plug_in
from test_zone_tokens import GUEST, OPERATOR, SHOW, TOKENS

pytestmark = rig_module("leaderless-mutes")

BYTES_IN_100_MS = 4800 * 8 * 3


def spells_of_sound(wav):
    samples = wav.read_bytes().partition(b"data")[2][4:]
    sounding = (any(samples[at:at + BYTES_IN_100_MS]) for at in range(0, len(samples), BYTES_IN_100_MS))
    return sum(sounds for sounds, _ in itertools.groupby(sounding))


class Plant:
    def __init__(self, rig, etcd, token=None):
        self.rig, self.etcd, self.apis = rig, etcd, apis_of(rig, token=token).values()

    def leader(self):
        return eventually(lambda: next((each for each in self.apis if each.get("/controller")["leading"] and each.is_settled()), None))

    def lose_quorum(self, lost=NAMES[:2]):
        eventually(lambda: len({each.get("/health")["show_version"] for each in self.apis}) == 1)
        self.etcd.cut.update(lost)
        eventually(lambda: all("etcd at" in each.send("GET", "/routes").json.get("error", "") for each in self.apis))

    def edit_with_no_quorum(self, has_led, *edits, restarts=False, lost=NAMES[:2]):
        first = self.leader()
        api = next(each for each in self.apis if (each is first) == has_led)
        eventually(self.rig.is_playing)
        sleep(1)
        self.lose_quorum(lost)
        if restarts:
            self.rig.fault("power-off", "node=control-*", "for=1s")
            sleep(3)
            eventually(lambda: "No controller is known" in self.rig.ask("alarm", "list", "--wait", 0, "--controller", api.address.geturl()).stdout,
                       explain=lambda: self.rig.ask("status").stdout)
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


@pytest.mark.parametrize("restarts", [False, True])
def test_a_standbys_mute_reaches_a_spare_without_etcds_quorum(tmp_path, restarts):
    with two_controllers(tmp_path, "--also", tmp_path / "show.toml") as plant:
        plug_in(plant.rig, plant.leader(), "spare-1", "array")
        assert plant.rig.ask("box", "replace", "array", "spare-1", "--wait", PATIENCE_S).returncode == 0
        plant.edit_with_no_quorum(False, {"muted": True}, restarts=restarts)
        eventually(lambda: plant.levels() == {(True, 0)})


def test_a_controller_that_starts_with_no_member_of_etcd_mutes_a_spare(tmp_path):
    with two_controllers(tmp_path, "--also", tmp_path / "show.toml") as plant:
        plug_in(plant.rig, plant.leader(), "spare-1", "array")
        assert plant.rig.ask("box", "replace", "array", "spare-1", "--wait", PATIENCE_S).returncode == 0
        plant.edit_with_no_quorum(False, {"muted": True}, restarts=True, lost=NAMES)
        eventually(lambda: plant.levels() == {(True, 0)})


def test_a_guest_mutes_only_her_zone_without_etcds_quorum(tmp_path):
    show, tokens = as_file(SHOW, tmp_path / "show.toml"), as_file(TOKENS, tmp_path / "tokens")
    with Cluster(tmp_path) as etcd, running("up", show, "--key", key_file(tmp_path), "--store", etcd.url, "--tokens", tokens) as rig:
        plant, guest = Plant(rig, etcd, OPERATOR), apis_of(rig, token=GUEST)["control"]
        plant.leader()
        plant.lose_quorum()
        for receiver in "array", "*", "wedge":
            answer = guest.send("POST", "/outputs", {"edits": [{"receiver": receiver, "muted": True}]})
            assert ("being sent" in answer.json["error"]) == (receiver == "wedge")
        sleep(1)
        etcd.cut.clear()
        eventually(lambda: {each["receiver"] for each in plant.leader().get("/outputs")["outputs"] if each["muted"]} == {"wedge"})


def test_the_crew_is_told_of_each_member_of_etcd_that_goes(tmp_path):
    with two_controllers(tmp_path) as plant:
        def notes(path):
            return " ".join(plant.leader().send("GET", path).json.get("notes", ["etcd"]))

        eventually(lambda: "etcd" not in notes("/what-if?event=power-off%20node%3Darray"))
        eventually(lambda: "Another is running" in notes(f"/what-if?event=power-off%20node%3D{plant.leader().get('/controller')['name']}"))
        plant.etcd.kill(NAMES[0])
        eventually(lambda: "2 of 3. If this stops 1 of them" in notes("/what-if?event=power-off%20node%3Darray"))
        eventually(lambda: notes("/health").count("is away") == 1)
        plant.lose_quorum()
        eventually(lambda: "No controller is known to lead" in plant.rig.ask("alarm", "list", "--wait", 0).stdout)


def test_both_of_the_consoles_mutes_are_saved_when_etcds_quorum_returns(tmp_path):
    with two_controllers(tmp_path) as plant, chromium() as page:
        page.open(plant.leader().address.geturl())
        page.shows("#verdict", "Protected")
        page.go("outputs")
        plant.lose_quorum()
        page.shows("#news", "Nothing but mutes")
        for receiver in "array", "wedge-1":
            page.type("[aria-label='Find receivers']", receiver)
            page.press("Mute these")
            page.press("Mute now")
            page.shows("#news", receiver)
            page.shows("#news", "but is not saved")
        plant.etcd.cut.clear()
        eventually(lambda: [entry["who"] for entry in plant.leader().get("/log")["entries"]].count("console") == 2)


def test_the_consoles_mute_is_saved_though_another_rack_was_unmuted_meanwhile(tmp_path):
    with two_controllers(tmp_path) as plant, chromium() as page:
        page.open(plant.leader().address.geturl())
        page.shows("#verdict", "Protected")
        page.go("outputs")
        plant.lose_quorum()
        page.shows("#news", "Nothing but mutes")
        for verb, receiver in ("Mute", "array"), ("Mute", "wedge-1"), ("Unmute", "wedge-1"), ("Mute", "wedge-2"):
            page.type("[aria-label='Find receivers']", receiver)
            page.press(f"{verb} these")
            page.press(f"{verb} now")
            if verb == "Unmute":  # If it were sent after the next mute, the page would tell nothing more of that.
                page.until(lambda: (news := page.texts("#news")[0]).startswith("Unmute") and "not acknowledged" in news)
        page.shows("#news", "*wedge-2*: pending, no controller is known to lead")
        plant.etcd.cut.clear()
        eventually(lambda: [entry["who"] for entry in plant.leader().get("/log")["entries"]].count("console") == 2)
        eventually(lambda: {each["receiver"] for each in plant.leader().get("/outputs")["outputs"] if each["muted"]} == {"array", "wedge-2"})


def test_the_console_mutes_and_takes_that_back_without_etcds_quorum(tmp_path):
    with two_controllers(tmp_path, "--out", tmp_path / "out", "--listen", "array") as plant, chromium() as page:
        page.open(plant.leader().address.geturl())
        page.shows("#verdict", "Protected")
        page.go("outputs")
        plant.lose_quorum()
        page.shows("#news", "Nothing but mutes")
        for verb, news in ("Mute", "but is not saved"), ("Unmute", "it takes back only"):
            page.press(f"{verb} all")
            page.press(f"{verb} now")
            page.shows("#news", news)
            sleep(1)
        plant.etcd.cut.clear()
        eventually(lambda: plant.levels() == {(False, 0)})
        plant.rig.interrupt()
    assert spells_of_sound(tmp_path / "out" / "listen" / "array.wav") == 2


def test_a_standby_passes_a_mute_on_while_the_store_still_names_a_leader(tmp_path):
    with two_controllers(tmp_path) as plant:
        leader = plant.leader()
        standby = next(each for each in plant.apis if each is not leader)
        eventually(plant.rig.is_playing)
        eventually(lambda: standby.send("POST", "/outputs", {"edits": [{"receiver": "array", "muted": True}]}).status == 307)
        eventually(lambda: [entry["who"] for entry in leader.get("/log")["entries"] if "mute array" in entry["what"]] == ["controller"])
        assert plant.levels() == {(True, 0)}


def test_a_mute_goes_to_every_controller_before_any_has_answered(tmp_path):
    with patchable(tmp_path) as (plant, api), socket.create_server(("127.0.0.1", 0)) as dead:
        both = f"127.0.0.1:{dead.getsockname()[1]},{api.address.geturl()}"
        assert plant.ask("output", "mute", "array", "--wait", PATIENCE_S, "--controller", both).returncode == 0
        dead.settimeout(PATIENCE_S)
        with dead.accept()[0] as first_try:
            assert b"age_ms=" in first_try.recv(4096)


def test_a_controller_that_wakes_does_not_obey_a_request_that_lay_in_its_socket(tmp_path):
    with two_controllers(tmp_path) as plant:
        first = plant.leader()
        second = next(each for each in plant.apis if each is not first)
        plant.rig.fault("freeze", f"node={first.get('/controller')['name']}", "for=15s")
        eventually(lambda: second.get("/controller")["leading"] and second.is_settled())
        plant.rig.ask("output", "mute", "array", "--id", "unread", "--wait", 0, "--controller", first.address.geturl())
        sleep(20)
        assert plant.levels() == {(False, 0)}
