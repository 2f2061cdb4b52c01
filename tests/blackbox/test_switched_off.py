"""Each command that needs most keepers takes the option that its refusal advises."""

import pytest
from live import eventually
from patching import ask, labels, patchable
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
