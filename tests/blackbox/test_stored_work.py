"""Work that an earlier build stored half done goes on, and so does a plant with added voters (tests/samples)."""

import pytest
from guests import sdp_by_hand
from live import PATIENCE_S, eventually, sleep
from patching import add, ask
from product import as_file
from test_migration import SAMPLES, final, plant_from

pytestmark = pytest.mark.rig


def unfinished(folder, name, lost="nothing"):
    return plant_from(folder, f"unfinished/{name}.tar.xz", lost, "unfinished/show.toml")


def is_muted(api):
    return api.get("/outputs?receiver=array")["outputs"][0]["muted"]


@pytest.mark.parametrize("lost", ["nothing", "store", "disks"])
def test_a_restore_that_stopped_after_its_mute_goes_on_and_lifts_that(tmp_path, lost):
    with unfinished(tmp_path, "restore", lost) as (_, api, _):
        assert is_muted(api)
        restore = {"id": "restore", "text": (tmp_path / "disks/night.backup").read_text()}
        assert final(lambda: api.send("POST", "/restore?wait_ms=1000", restore))["outcome"] == "acknowledged"
        assert not is_muted(api) and api.routes("tower") == {("tower", 1, "main"), ("tower", 5, "main")}


def test_an_apply_that_waited_for_a_rack_drops_and_delays_its_routes(tmp_path):
    with unfinished(tmp_path, "restore") as (_, api, _):
        assert final(lambda: api.send("GET", "/requests/apply"))["outcome"] == "acknowledged"
        assert [(it["output"], it["delay_samples"]) for it in api.get("/routes?receiver=tower")["routes"]] == [(5, 96)]


def test_a_racks_receipt_still_names_the_locked_outputs_that_a_recall_left_out(tmp_path):
    with unfinished(tmp_path, "restore", "store") as (plant, _, _):
        assert "locked" in ask(plant, "scene", "recall", "wide", "--id", "recall")


def test_a_stream_gets_back_its_input_on_the_first_of_two_cards_that_it_left(tmp_path):
    with unfinished(tmp_path, "restore") as (plant, _, _):
        back = (tmp_path / "disks/edited.toml").read_text().replace('from = "box-3"', 'from = "box-1"')
        ask(plant, "show", "apply", as_file(back, tmp_path / "back.toml"))
        assert 'card_inputs = "7"' in eventually(lambda: plant.ask("route", "export").stdout, PATIENCE_S).replace("'", '"')


def test_a_retry_that_waited_for_a_rack_does_not_undo_a_later_patch(tmp_path):
    with unfinished(tmp_path, "retry") as (_, api, _):
        assert final(lambda: api.patch(add("mic", "wedge", 7), add("mic", "tower", 7), id="late"))["outcome"] == "superseded"
        assert {("wedge", 7, "mic"), ("tower", 7, "main")} <= api.routes()


@pytest.mark.parametrize("lost", ["nothing", "store", "disks"])
def test_a_plant_and_its_backup_still_know_which_delays_were_named(tmp_path, lost):
    sample = SAMPLES / "named-delays"
    with plant_from(tmp_path, "named-delays/plant.tar.xz", lost, "named-delays/show.toml") as (plant, api, _):
        assert "makes no change" in ask(plant, "restore", sample / "tower.backup")
        assert api.get("/backup")["senders"] == {"truck": ["10.1.0.99", "0.0.0.0"]}
        later = (sample / "show.toml").read_text().replace("outputs = 3, delay_samples = 0", "outputs = 3, delay_samples = 96")
        ask(plant, "show", "apply", as_file(later, tmp_path / "later.toml"))
        assert [it["delay_samples"] for it in api.get("/routes")["routes"]] == [0, 0, 96]


@pytest.mark.parametrize("sample", ["plant", "applied"])
def test_the_same_file_leaves_the_crews_delay_after_an_upgrade(tmp_path, sample):
    def delays():
        return [it["delay_samples"] for it in api.get("/routes")["routes"]]

    with plant_from(tmp_path, f"unmarked-delay/{sample}.tar.xz", "nothing", "unmarked-delay/show.toml") as (plant, api, _):
        assert delays() == [240]
        named = SAMPLES / "unmarked-delay/show.toml"
        for _ in range(2):
            ask(plant, "show", "apply", named)
            assert delays() == [240]
        ask(plant, "show", "apply", as_file(named.read_text().replace(", delay_samples = 0", ""), tmp_path / "unnamed.toml"))
        assert delays() == [240]
        ask(plant, "show", "apply", named)
        assert delays() == [0], "the file has begun to name it"


@pytest.mark.parametrize("between", ["a stream", "a restore", "a stored backup"])
def test_the_same_file_leaves_the_crews_delay_whatever_came_after_the_upgrade(tmp_path, between):
    with plant_from(tmp_path, "unmarked-delay/plant.tar.xz", "nothing", "unmarked-delay/show.toml") as (plant, api, _):
        backup = SAMPLES / "unmarked-delay/upgraded.backup"
        if between == "a stream":
            sdp = as_file(sdp_by_hand("audio", "L24/48000/2", "239.69.0.2"), tmp_path / "truck.sdp")
            plant.ask("stream", "add", "truck", "--from", "box", "--sdp", sdp, "--wait", 0)
            eventually(lambda: "truck" in plant.ask("route", "export").stdout, PATIENCE_S)
        else:
            if between == "a restore":
                ask(plant, "backup", backup := tmp_path / "upgraded.backup")
            ask(plant, "label", "tower:1", "top")
            ask(plant, "restore", backup)
        ask(plant, "show", "apply", SAMPLES / "unmarked-delay/show.toml")
        assert [it["delay_samples"] for it in api.get("/routes")["routes"]] == [240]


def test_a_devices_delay_leaves_the_crews_after_an_upgrade(tmp_path):
    with plant_from(tmp_path, "unmarked-delay/plant.tar.xz", "nothing", "unmarked-delay/show.toml") as (plant, api, _):
        def apply(devices, routes):
            text = (SAMPLES / "unmarked-delay/show.toml").read_text().replace("delay_samples = 0", f"delay_samples = {routes}")
            later = as_file(text.replace("outputs = 1", f"outputs = 1, delay_samples = {devices}"), tmp_path / "later.toml")
            ask(plant, "show", "apply", later)
            return [it["delay_samples"] for it in api.get("/routes")["routes"]]

        for devices in (96, 96, 48, 0, 96):
            assert apply(devices, 0) == [240], devices
        assert apply(96, 24) == [24], "the file has changed the route's own"


def test_a_route_that_is_widened_after_an_upgrade_has_its_delay_on_every_output(tmp_path):
    with plant_from(tmp_path, "unmarked-delay/plant.tar.xz", "nothing", "unmarked-delay/show.toml") as (plant, api, _):
        text = (SAMPLES / "unmarked-delay/show.toml").read_text().replace("outputs = 1", "outputs = 2, delay_samples = 96")
        ask(plant, "show", "apply", as_file(text.replace("channels = 1", "channels = 2"), tmp_path / "wider.toml"))
        assert [it["delay_samples"] for it in api.get("/outputs?receiver=tower")["outputs"]] == [0, 0]


@pytest.mark.parametrize("lost", ["nothing", "store"])
def test_a_plant_with_added_voters_plays_and_locks_only_with_its_first_voter(tmp_path, monkeypatch, lost):
    monkeypatch.setenv("CORVANE_VOTERS", "few")
    with plant_from(tmp_path, "added-voters/plant.tar.xz", lost, "added-voters/show.toml") as (plant, api, _):
        assert api.routes() == {("amp", 1, "main")}
        [alarm] = eventually(lambda: [it for it in api.get("/health")["alarms"] if "voters need a reset" in it["title"]])
        assert "Only 1 of its 5 voters" in alarm["effect"]
        plant.fault("power-off", "node=gm")
        eventually(lambda: api.get("/health")["grandmaster"] in ("gm-2", "gm-3"))
        sleep(5)
        assert api.get("/telemetry")["clocks"]["amp"]["state"] == "holdover"


@pytest.mark.parametrize("lost", ["nothing", "store"])
def test_racks_that_withhold_their_votes_cast_them_once_the_old_voter_has_the_reset(tmp_path, monkeypatch, lost):
    monkeypatch.setenv("CORVANE_VOTERS", "few")
    with plant_from(tmp_path, "handover/plant.tar.xz", lost, "handover/show.toml") as (plant, api, _):
        assert api.routes() == {("amp", 1, "main")}
        eventually(plant.is_playing)
