"""What earlier builds stored is read by this one, or else refused with the reason and left as it is (tests/samples)."""

import contextlib
import re
import shutil
import sqlite3

import pytest
from live import eventually, running
from patching import apis_of, labels, playing
from product import REPOSITORY, rehearse
from test_limits import records

SAMPLES = REPOSITORY / "tests" / "samples"
SCHEMAS = sorted([*SAMPLES.glob("format-4/*.proto"), *SAMPLES.glob("unfinished/*.proto")])
SAVED = {("amp", 1, "main"), ("amp", 3, "vocal")}


def plant_on(folder, *samples):
    for sample in samples:
        shutil.copy(SAMPLES / sample, folder)
    return running("up", SAMPLES / "show.toml", "--disks", folder)


def records_in(store):
    with contextlib.closing(sqlite3.connect(store)) as database:
        return database.execute("SELECT * FROM record ORDER BY key").fetchall()


def numbered(schema):
    """The label, type and name of each field or enum value, by its message and number. `reserved` ones are None."""
    found = {}
    for owner, body in re.findall(r"^(?:message|enum) (\w+) \{\n(.*?)^\}", re.sub(r"//.*", "", schema), re.M | re.S):
        found |= {(owner, number): what.split() for what, number in re.findall(r"([\w. ]+)= (\d+)", body)}
        found |= {(owner, number): None for each in re.findall(r"reserved (.*);", body) for number in re.findall(r"\d+", each)}
    return found


@pytest.mark.parametrize("recorded", SCHEMAS, ids=lambda path: f"{path.parent.name}/{path.name}")
def test_no_field_of_a_recorded_schema_has_been_changed_or_its_number_reused(recorded):
    text = (REPOSITORY / "src" / recorded.name.replace("-", "/")).read_text()
    if (moved := "control.mapped.AddressPerLeg") in text:  # it was the show's own, and is still held to its numbers
        message = re.search(r"^message AddressPerLeg .*?^\}", (REPOSITORY / "src/control/schema.proto").read_text(), re.M | re.S)
        text = text.replace(moved, "AddressPerLeg") + message[0]
    present = numbered(text)
    for place, field in numbered(recorded.read_text()).items():
        assert present.get(place, "gone") in (field, None), place


@pytest.mark.rig
@pytest.mark.parametrize("sample", ["amp.disk", "control.db"])
def test_either_recorded_copy_alone_brings_back_the_routes_and_the_scene(tmp_path, sample):
    with plant_on(tmp_path, f"format-3/{sample}") as plant:
        api = apis_of(plant)["control"]
        eventually(lambda: api.is_settled() and playing(plant) == SAVED)
        assert {(r["receiver"], r["output"], r["stream"]) for r in api.get("/scenes/house")["routes"]} == SAVED


@pytest.mark.rig
def test_a_patch_that_waited_in_the_store_for_its_apply_is_dropped_and_logged(tmp_path):
    def waiting():
        return [key for key, *_ in records_in(tmp_path / "control.db") if "waiting-patch/" in str(key)]

    shutil.copy(SAMPLES / "half-done-sheet/control.db", tmp_path)
    assert waiting()
    with plant_on(tmp_path) as plant:
        api = apis_of(plant)["control"]
        eventually(lambda: api.is_settled() and labels(api) == {"amp:3": "Drummer"})
        assert api.routes() == {("amp", 1, "main")}
        again = {"id": "sheet", "text": (SAMPLES / "half-done-sheet/sheet.csv").read_text()}
        eventually(lambda: api.send("POST", "/sheet", again).status == 200)
        assert api.routes() == SAVED
        said = "".join(map(str, plant.interrupt()))
    assert "left request sheet half done" in said and not waiting()


@pytest.mark.rig
def test_a_positional_store_is_refused_with_the_reason_and_left_as_it_is(tmp_path):
    with plant_on(tmp_path, "format-2/control.db") as plant:
        api = apis_of(plant)["control"]
        eventually(lambda: "stored format 2" in (api.get("/controller")["trouble"] or ""))
        eventually(lambda: playing(plant) == {("amp", 1, "main")})
    shutil.copy(SAMPLES / "format-2/control.db", tmp_path / "before.db")
    assert records_in(tmp_path / "control.db") == records_in(tmp_path / "before.db")


@pytest.mark.rig
@pytest.mark.parametrize("sample, words", [("format-2/amp.disk", "stored format 2"), ("format-3/amp.disk", "second copy")])
def test_a_refused_disk_or_a_flipped_bit_raises_an_alarm(tmp_path, sample, words):
    disk = bytearray((SAMPLES / sample).read_bytes())
    disk[20] ^= "format-3" in sample
    (tmp_path / "amp.disk").write_bytes(disk)
    with plant_on(tmp_path) as plant:
        api = apis_of(plant)["control"]
        [alarm] = eventually(lambda: [each for each in api.get("/health")["alarms"] if each["cause"] == "disk"])
        assert alarm["nodes"] == ["amp"] and words in alarm["advice"]
        eventually(lambda: playing(plant) == (SAVED if "format-3" in sample else {("amp", 1, "main")}))
    assert "format-3" in sample or (tmp_path / "amp.disk").read_bytes() == disk


@pytest.mark.rig
@pytest.mark.parametrize("disks, plays", [(["amp.disk"], True), (["amp.disk", "gm.disk"], False)])
def test_a_recorded_keeper_silences_a_rack_whose_recorded_disk_lacks_a_mute(tmp_path, disks, plays):
    (tmp_path / "disks").mkdir()
    for disk in disks:
        shutil.copy(SAMPLES / "keeper-record" / disk, tmp_path / "disks")
    night = 'duration = "4s"\nevent = [{ at = "0s", do = "power-off", node = "control" }]'
    run = rehearse(tmp_path, (SAMPLES / "show.toml").read_text(), night, "--lockstep", "--disks", tmp_path / "disks")
    assert bool(records(run, "amp", "played")) == plays
    assert any(gap[-1] == "no-table" for gap in records(run, "amp", "gap")) != plays
