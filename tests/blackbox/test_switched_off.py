"""Each command that needs most keepers takes the option that its refusal advises."""

import pytest
from live import eventually, running
from patching import add, apis_of, ask, labels, patchable, show_file
from product import as_file

pytestmark = pytest.mark.rig


def test_labels_streams_and_sheets_go_on_without_keepers_that_are_named_as_off(tmp_path):
    sheet = as_file("receiver,output,stream,channel,label\nwedge-3,1,,,Drummer\n", tmp_path / "patch.csv")
    with patchable(tmp_path) as (plant, api):
        off = ("--switched-off", "*")
        # A rehearsal makes no takes, but only its controller can say so.
        assert "refused" in ask(plant, "record", "stop", *off, code=2)
        plant.fault("power-off", "node={array,thin,box,wedge-1,wedge-2}")
        eventually(lambda: api.get("/routes")["routes"][0]["standing"] == "unconfirmed")
        ask(plant, "label", "main:1", "Left", *off)
        ask(plant, "stream", "add", "dj", "--from", "wedge-3", *off)
        ask(plant, "stream", "remove", "dj", *off)
        ask(plant, "route", "import", sheet, *off)
        assert labels(api) == {"main:1": "Left", "wedge-3:1": "Drummer"}


def test_a_restore_that_is_run_again_goes_on_without_a_removed_rack_that_is_named_as_off(tmp_path):
    hired = '{ name = "hired", kind = "amplifier", switch = "core", outputs = 2, voter = false, keeper = false },\n  { name = "thin"'
    wider = as_file(show_file(tmp_path).read_text().replace('{ name = "thin"', hired), tmp_path / "wider.toml")
    with patchable(tmp_path) as (plant, _):
        ask(plant, "backup", tmp_path / "backup")
    with running("up", wider) as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        api.acknowledged(add("main", "hired"))
        plant.fault("power-off", "node=hired")
        eventually(lambda: api.get("/routes?receiver=hired")["routes"][0]["standing"] == "unconfirmed")

        def restore(*words):
            done = plant.ask("restore", tmp_path / "backup", "--wait", 1, *words)
            return (done.returncode == 0 or "it may play on" in done.stdout + done.stderr) and done

        assert eventually(lambda: restore("--id", "first")).returncode != 0
        again = eventually(lambda: restore("--id", "again", "--switched-off", "hired"))
        assert again.returncode == 0, again
