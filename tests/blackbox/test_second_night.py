"""A night that starts on the disks of an earlier one is judged by the patch and the scenes that those hold."""

import shutil

import pytest
from forgery import Forgery
from live import PATIENCE_S, RIG, eventually, running
from patching import show_file
from product import Run, as_file, key_file, rehearse

pytestmark = [pytest.mark.rig, pytest.mark.xdist_group("second-night")]


def night(folder, name, *commands, store="sqlite", show=None, rig=RIG):
    options = "--key", key_file(folder), "--disks", folder / "disks", "--out", folder / name, "--store", store
    with running("up", show or show_file(folder), *options, rig=rig) as plant:
        eventually(lambda: plant.status()["running_s"] > 5)
        for command in commands:
            assert plant.ask(*command.split(), "--wait", PATIENCE_S).returncode == 0
        done = plant.status()["running_s"]
        eventually(lambda: plant.status()["running_s"] > done + 1)
        return Run(folder / name, *plant.interrupt(), "")


@pytest.fixture(scope="module")
def saturday(tmp_path_factory):
    folder = tmp_path_factory.mktemp("nights")
    patches = "route add vocal wedge-2", "scene save support", "route remove wedge-2", "route add keys wedge-1", "route delay array:1 3ms"
    night(folder, "friday", *patches).assert_holds("play", "ack")
    return night(folder, "saturday", "route swap main wedge-1:1", "scene recall support")


def test_yesterdays_patch_and_scenes_break_no_promise(saturday):
    assert saturday.code == 0, saturday.stdout
    saturday.assert_holds("play", "gaps", "ack")


def play_another_channel(evidence):
    for kept in evidence.find("conductor", "kept-route"):
        kept[5] += 1


def lose_a_route(evidence):
    records = evidence.records("conductor")
    at = records.index(evidence.find("conductor", "kept-route")[0])
    records.insert(at, [0, "kept-route", 7, 1, records[at][4], 0, 0])


@pytest.mark.parametrize("plant, said", [(play_another_channel, "nobody asked for"), (lose_a_route, "output 8")])
def test_a_device_that_does_not_play_what_its_disk_held_breaks_play(saturday, tmp_path, plant, said):
    plant(evidence := Forgery(saturday, tmp_path))
    run = evidence.check()
    assert "play" in run.report["violations"] and said in run.stdout, run.stdout


@pytest.mark.parametrize("store", ["sqlite", "etcd"])
def test_a_device_that_has_lost_its_disk_is_held_to_the_stores_table(tmp_path, store):
    night(tmp_path, "friday", "route add vocal wedge-2", "route remove array:1", store=store)
    for name in "wedge-2", "array":
        (tmp_path / "disks" / f"{name}.disk").unlink()
    saturday = night(tmp_path, "saturday", store=store)
    assert saturday.code == 0, saturday.stdout
    lose_a_route(evidence := Forgery(saturday, tmp_path))
    assert "output 8" in evidence.check().stdout


@pytest.fixture(scope="module")
def armed_night(tmp_path_factory):
    """The night before has armed the removal of the array's route, for an hour later."""
    folder = tmp_path_factory.mktemp("armed")
    with running("up", show_file(folder), "--key", key_file(folder), "--disks", folder / "disks") as plant:
        eventually(lambda: plant.status()["running_s"] > 5)
        plant.ask("route", "remove", "array", "--at", "+3600s", "--wait", 0.2)
        eventually(lambda: "array" in plant.ask("armed", "list").stdout)
        done = plant.status()["running_s"]
        eventually(lambda: plant.status()["running_s"] > done + 1)
        plant.interrupt()
    return night(folder, "saturday")


def test_a_route_is_owed_until_its_kept_removal_falls_due(armed_night, tmp_path):
    assert armed_night.code == 0, armed_night.stdout
    evidence = Forgery(armed_night, tmp_path)
    evidence.remove("array", [it for it in evidence.records("array") if it[1] in ("started", "stopped", "played", "gap", "stats", "arriving")])
    run = evidence.check()
    assert "play" in run.report["violations"] and "array output 1" in run.stdout, run.stdout


def bring_the_cue_forward(evidence):
    cue = next(it for it in evidence.find("conductor", "kept-table") if it[4] != "-")
    cue[4] = evidence.find("array", "played")[0][9]


def test_a_kept_removal_that_never_switches_breaks_play(armed_night, tmp_path):
    bring_the_cue_forward(evidence := Forgery(armed_night, tmp_path))
    run = evidence.check()
    assert "play" in run.report["violations"] and "nobody asked for" in run.stdout, run.stdout


def test_a_device_whose_disk_is_older_than_the_store_breaks_no_promise(tmp_path):
    night(tmp_path, "thursday", "route add drums:1 wedge-2")
    old = (disk := tmp_path / "disks" / "wedge-2.disk").read_bytes()
    night(tmp_path, "friday", "route swap vocal wedge-2:1")
    disk.write_bytes(old)
    saturday = night(tmp_path, "saturday")
    assert saturday.code == 0, saturday.stdout

    # The two tables change places, so the device seems to end up on its old disk's.
    evidence = Forgery(saturday, tmp_path)
    records = evidence.records("conductor")
    at = next(at for at, each in enumerate(records) if each[1] == "kept-table" and each[5] == 1)
    assert [each[1] for each in records[at - 1 : at + 2]] == ["kept-route", "kept-table", "kept-route"]
    records[at - 1], records[at + 1] = records[at + 1], records[at - 1]
    assert "nobody asked for" in evidence.check().stdout


def test_an_older_disks_routes_may_play_until_a_controller_is_heard_and_no_others(tmp_path):
    night(tmp_path, "thursday", "route add drums:1 wedge-2")
    old = (disk := tmp_path / "disks" / "wedge-2.disk").read_bytes()
    night(tmp_path, "friday", "route swap vocal wedge-2:1")
    disk.write_bytes(old)
    late = 'duration = "14s"\nevent = [{ at = "0s", for = "9s", do = "cut", node = "wedge-2", traffic = "control" }]'
    saturday = rehearse(tmp_path, show_file(tmp_path), late, "--lockstep", "--key", key_file(tmp_path), "--disks", tmp_path / "disks")
    assert saturday.code == 0, saturday.stdout

    evidence = Forgery(saturday, tmp_path)
    evidence.find("wedge-2", "started", 0, 9)[0][6] += 48
    assert "nobody asked for" in evidence.check().stdout


@pytest.mark.parametrize("store", ["kept", "lost"])
def test_a_night_is_judged_by_the_show_that_was_applied_the_night_before(tmp_path, store):
    slower = as_file('latency = "8ms"\n' + show_file(tmp_path).read_text(), tmp_path / "slower.toml")
    night(tmp_path, "friday", f"show apply {slower}")
    for file in (tmp_path / "disks").glob("control.db*") if store == "lost" else ():
        file.unlink()
    saturday = night(tmp_path, "saturday", "route add keys wedge-1")
    assert saturday.code == 0, saturday.stdout

    evidence = Forgery(saturday, tmp_path)
    for witness in "conductor", "control":
        evidence.find(witness, "show-latency")[0][3] += 10**6
    assert "took a latency that no show has" in evidence.check().stdout


@pytest.mark.parametrize("store", ["kept", "lost"])
def test_a_night_is_not_judged_by_the_latency_on_one_disk_from_an_earlier_plant(tmp_path, store):
    first = show_file(tmp_path).read_text()
    night(tmp_path, "thursday", f"""show apply {as_file('latency = "8ms"' + first, tmp_path / "slower.toml")}""")
    old = (disk := tmp_path / "disks" / "array.disk").read_bytes()
    shutil.rmtree(tmp_path / "disks")
    newer = as_file(first.replace("stream = [", 'stream = [{ name = "new", from = "box", channels = 1 }, '), tmp_path / "newer.toml")
    night(tmp_path, "friday", "route add vocal wedge-1", show=newer)
    disk.write_bytes(old)
    for file in (tmp_path / "disks").glob("control.db*") if store == "lost" else ():
        file.unlink()
    saturday = night(tmp_path, "saturday", "route add vocal wedge-2", show=newer)
    assert saturday.code == 0, saturday.stdout

    # A device that took that latency, and kept it.
    evidence = Forgery(saturday, tmp_path)
    evidence.add("wedge-1", evidence.find("wedge-1", "boot")[0][0] + 1, "latency", 8 * 10**6, 0, 0)
    for played in evidence.find("wedge-1", "played"):
        played[10] += 4 * 48
    assert "at a latency of 8.00 ms, when the show's was 4.00 ms" in evidence.check().stdout


@pytest.mark.parametrize("store", ["kept", "lost"])
def test_a_night_in_lockstep_is_not_judged_by_the_latency_of_a_rehearsal_on_the_wall_clock(tmp_path, store):
    wider = as_file(show_file(tmp_path).read_text().replace("channels = [2, 1,", "channels = [2, 2,"), tmp_path / "wider.toml")
    night(tmp_path, "friday", f"show apply {wider} --latency-ms 300", rig=("--latency-ms", "300"))
    for file in (tmp_path / "disks").glob("control.db*") if store == "lost" else ():
        file.unlink()
    saturday = night(tmp_path, "saturday", "route add keys wedge-1", rig=("--lockstep",))
    assert saturday.code == 0, saturday.stdout
