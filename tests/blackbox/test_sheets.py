"""Patch sheets in and out, on a plant that is playing. tests/patch_files has the many ways of saving one."""

import csv
import os
import pty
import subprocess

import pytest
from live import PATIENCE_S, eventually
from patching import add, ask, labels, patchable, playing, remove
from product import CORVANE

pytestmark = pytest.mark.rig

AS_EXCEL_SAVES_IT = """Friday;;;;;;
;;;;;;
Stream;CHANNEL;Receiver;Output;Label;Delay (ms);Notes
keys;1;wedge-1;1;"Åsa; left";2,5;
keys;2;wedge-1;2;=1+1;2,5;loud
;;;;;;
vocal;;wedge-2;4;ボーカル;;
"""
ARRAY = ("array", 1, "main")
IMPORTED = {ARRAY, ("wedge-1", 1, "keys"), ("wedge-2", 4, "vocal")}


def test_a_sheet_is_previewed_imported_as_one_change_and_exported_again(tmp_path):
    sheet, exported = tmp_path / "friday.csv", tmp_path / "out.CSV"
    sheet.write_text(AS_EXCEL_SAVES_IT, "utf-16", newline="\r\n")
    with patchable(tmp_path) as (plant, api):
        preview = ask(plant, "route", "import", sheet, "--preview")
        assert "makes 6 changes" in preview and "from silence to keys:2 (2.5ms)" in preview and '"Notes"' in preview
        assert api.routes() == {ARRAY} and labels(api) == {}

        assert "at 2 receivers, switching at" in ask(plant, "route", "import", sheet)
        eventually(lambda: playing(plant) == IMPORTED)
        ask(plant, "label", "keys:1", "1-2")
        wanted = api.get("/routes"), labels(api)
        assert wanted[1] == {"keys:1": "1-2", "wedge-1:1": "Åsa; left", "wedge-1:2": "=1+1", "wedge-2:4": "ボーカル"}

        ask(plant, "route", "export", exported)
        rows = list(csv.DictReader(exported.open(encoding="utf-8-sig")))
        assert [(row["label"], row["channel label"]) for row in rows[2:4]] == [("Åsa; left", "'1-2"), ("'=1+1", "")]
        api.acknowledged(remove("wedge-2", 4), add("drums", "wedge-1", 2, channels=1, delay_samples=7))
        ask(plant, "label", "keys:1", "other")
        ask(plant, "route", "import", exported)
        assert (api.get("/routes"), labels(api)) == wanted

        api.acknowledged(add("vocal", "wedge-3"))
        assert "makes no change" in ask(plant, "route", "import", exported, "--preview")
        ask(plant, "route", "import", exported, "--replace")
        assert api.routes() == IMPORTED and not plant.harmed("array")


def test_a_sheet_that_is_refused_or_declined_changes_no_route_and_no_label(tmp_path):
    sheet = tmp_path / "sheet.csv"
    good = "receiver,output,stream,channel,label\nwedge-1,1,vocal,1,new\n\n"
    with patchable(tmp_path) as (plant, api):
        ask(plant, "output", "lock", "array:1")
        for row, words in (
            ("wedge-2,9,vocal,1,", "sheet.csv: row 4: wedge-2 has no output 9"),
            ("array,1,vocal,1,", "row 4: output 1 of array is locked"),
            ("thin,1,drums,1,", "thin.red"),
        ):
            sheet.write_text(good + row)
            for more in ((), ("--json",)):
                assert words in ask(plant, "route", "import", sheet, *more, code=2)

        sheet.write_text(good + "array,1,main,1,")
        for typed, code in ((b"\n", 2), (b"y\n", 0)):
            assert api.routes() == {ARRAY} and labels(api) == {}
            keyboard, terminal = pty.openpty()
            os.write(keyboard, typed)
            command = [CORVANE, "route", "import", sheet, "--plant", str(plant.launcher.pid), "--wait", str(PATIENCE_S)]
            assert subprocess.run(command, stdin=terminal, stdout=terminal).returncode == code
            os.close(keyboard), os.close(terminal)
        assert labels(api) == {"wedge-1:1": "new"}


def test_a_refused_sheet_stays_refused_under_its_id_when_the_cause_and_the_store_have_gone(tmp_path):
    sheet = tmp_path / "sheet.csv"
    sheet.write_text("receiver,output,stream,channel,label\narray,1,vocal,1,new\n")
    with patchable(tmp_path) as (plant, api):
        ask(plant, "output", "lock", "array")
        assert "is locked" in ask(plant, "route", "import", sheet, "--id", "once", code=2)
        ask(plant, "output", "unlock", "array")
        plant.fault("power-off", "node=control")
        plant.fault("power-on", "node=control", "disk=empty")
        assert "refused" in ask(plant, "route", "import", sheet, "--id", "once", code=2)
        eventually(api.is_settled)
        assert api.routes() == {ARRAY} and labels(api) == {}
