"""Commands that are sent again under their ids, after the controller has lost its store."""

import json

import pytest
from live import eventually
from patching import add, ask, labels, patchable, playing, show_file
from product import as_file

pytestmark = pytest.mark.rig


def without_thin(folder):
    lines = show_file(folder).read_text().splitlines()
    return as_file("\n".join(line for line in lines if '"thin"' not in line), folder / "fewer.toml")


def lose_the_store(plant, api):
    plant.fault("power-off", "node=control")
    plant.fault("power-on", "node=control", "disk=empty")
    eventually(lambda: labels(api) is not None)


def test_a_rack_that_was_removed_and_added_again_still_knows_how_its_requests_ended(tmp_path):
    with patchable(tmp_path) as (plant, api):
        patch, delay = ("route", "add", "vocal", "thin:1", "--id", "first"), ("route", "delay", "thin:2", "1ms", "--id", "second")
        ask(plant, *patch)
        ask(plant, *delay, code=2)
        ask(plant, "show", "apply", without_thin(tmp_path), "--remove-routes")
        ask(plant, "show", "apply", show_file(tmp_path))
        api.acknowledged(add("keys", "thin"))
        lose_the_store(plant, api)
        assert "acknowledged" in ask(plant, *patch)
        assert "refused" in ask(plant, *delay, code=2)
        assert playing(plant, "thin") == {("thin", 1, "keys"), ("thin", 2, "keys")}
        ask(plant, "route", "add", "vocal", "thin:1", "--id", "third")


def test_a_request_of_several_racks_keeps_its_outcome_though_one_was_removed_and_added_again(tmp_path):
    with patchable(tmp_path) as (plant, api):
        edits = add("vocal", "thin"), add("vocal", "wedge-1")
        assert api.patch(*edits, id="both").json["outcome"] == "acknowledged"
        ask(plant, "show", "apply", without_thin(tmp_path), "--remove-routes")
        ask(plant, "show", "apply", show_file(tmp_path))
        lose_the_store(plant, api)
        eventually(api.is_settled)
        eventually(lambda: api.patch(*edits, id="both").json["outcome"] == "acknowledged")
        assert playing(plant, "thin") == set()


def test_a_command_stops_waiting_if_only_a_removed_rack_that_is_off_knows_its_outcome(tmp_path):
    with patchable(tmp_path) as (plant, api):
        patch = "route", "add", "vocal", "thin:1", "--id", "first"
        ask(plant, *patch)
        ask(plant, "show", "apply", without_thin(tmp_path), "--remove-routes")
        plant.fault("power-off", "node=thin")
        lose_the_store(plant, api)
        told = json.loads(plant.ask(*patch, "--json", "--wait", 3600).stdout)
        assert told["outcome"] == "unavailable" and "cannot be known" in told["error"]


def test_the_retry_of_a_sheet_waits_for_the_rack_that_has_its_receipt(tmp_path):
    with patchable(tmp_path) as (plant, api):
        ask(plant, "label", "wedge-1:1", "Support")
        sheet = as_file("receiver,output,stream,channel,label\nwedge-1,1,vocal,1,Support\n", tmp_path / "patch.csv")
        words = "route", "import", sheet, "--yes", "--id", "sheet"
        ask(plant, *words)
        ask(plant, "label", "wedge-1:1", "Headliner")
        plant.fault("power-off", "node=wedge-1")
        lose_the_store(plant, api)
        assert plant.ask(*words, "--wait", 2).returncode == 1
        plant.fault("power-on", "node=wedge-1")
        ask(plant, *words)
        assert labels(api) == {"wedge-1:1": "Headliner"}
