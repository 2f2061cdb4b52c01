"""Patch sheets in and out, on a plant that is playing. tests/patch_files has the many ways of saving one."""

import csv
import os
import pty
import subprocess

import pytest
from live import PATIENCE_S, eventually, running, sleep
from patching import add, apis_of, ask, labels, patchable, playing, remove
from product import CORVANE, as_file

pytestmark = pytest.mark.rig

AS_EXCEL_SAVES_IT = """Friday;;;;;;
;;;;;;
Stream;CHANNEL;Receiver;Output;Label;Delay (ms);Notes
keys;1;wedge-1;1;"Åsa; left";2,5;
keys;2;wedge-1;2;=1+1;2,5;loud
;;;;;;
vocal;;wedge-2;4;ボーカル;;
"""
TOWER = """
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = "desk", kind = "console", switch = "core" },
  { name = "guest", kind = "console", switch = "core", voter = false, keeper = false },
  { name = "tower", kind = "amplifier", switch = "core", outputs = 4, delay = "100ms" },
]
stream = [{ name = ["mix", "next"], from = ["desk", "guest"], channels = 1 }]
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


def test_a_devices_new_delay_reaches_the_outputs_whose_delay_a_sheet_has_only_repeated(tmp_path):
    show, sheet = as_file(TOWER, tmp_path / "show.toml"), tmp_path / "sheet.csv"
    with running("up", show) as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        api.acknowledged(add("mix", "tower", 1), add("mix", "tower", 3, delay_samples=4800), add("mix", "tower", 4))
        ask(plant, "route", "export", sheet, "--all")
        api.acknowledged(add("mix", "tower", 4, delay_samples=7))
        ask(plant, "route", "import", sheet)
        api.acknowledged(add("mix", "tower", 2))
        ask(plant, "show", "apply", as_file(TOWER.replace("100ms", "200ms"), show))
        assert [route["delay_samples"] for route in api.get("/routes")["routes"]] == [9600, 9600, 4800, 4800]


@pytest.mark.parametrize("save, load, name", [("route export", "route import", "sheet.csv"), ("backup", "restore", "backup")])
def test_a_file_and_its_preview_go_by_the_route_that_plays_on_under_a_pending_patch(tmp_path, save, load, name):
    of_next, fresh = tmp_path / f"next-{name}", tmp_path / name
    with running("up", as_file(TOWER, tmp_path / "show.toml")) as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        api.acknowledged(add("next", "tower"))
        ask(plant, *save.split(), of_next)
        api.acknowledged(add("mix", "tower"))
        plant.fault("power-off", "node=guest")
        sleep(1)
        waiting = api.patch(add("next", "tower"), wait_ms=0).json["id"]
        eventually(lambda: b"the old route plays on" in api.send("GET", f"/requests/{waiting}").body)

        assert "from mix:1 (100ms) to next:1" in ask(plant, *load.split(), of_next, "--preview")
        ask(plant, *save.split(), fresh)
        assert "from next:1 (100ms) to mix:1 (100ms); this ends a pending change" in ask(plant, *load.split(), fresh, "--preview")
        ask(plant, *load.split(), fresh)
        assert api.routes() == {("tower", 1, "mix")}
        eventually(lambda: playing(plant) == {("tower", 1, "mix")})


def test_a_backup_has_the_route_and_the_gain_that_are_heard_while_both_wait_for_a_sender(tmp_path):
    backup = tmp_path / "backup"
    with running("up", as_file(TOWER, tmp_path / "show.toml")) as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        api.acknowledged(add("mix", "tower"))
        plant.fault("power-off", "node=guest")
        sleep(1)
        waiting = api.patch(add("next", "tower"), wait_ms=0).json["id"]
        eventually(lambda: b"the old route plays on" in api.send("GET", f"/requests/{waiting}").body)
        plant.ask("output", "gain", "tower:1", "6", "--id", "louder", "--wait", 0)
        eventually(lambda: b"the level rises once" in api.send("GET", "/requests/louder").body)

        ask(plant, "backup", backup)
        ask(plant, "restore", backup)
        assert api.routes() == {("tower", 1, "mix")}
        assert {output["gain_db"] for output in api.get("/outputs")["outputs"]} == {0}
