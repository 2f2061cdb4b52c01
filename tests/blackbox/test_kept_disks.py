"""The same `--disks` bring tonight's patch back tomorrow, wherever they lie and whatever the nodes are called by then."""

import pytest
from live import PATIENCE_S, eventually, running, sleep
from patching import Api, playing, show_file
from product import Run, as_file, corvane

pytestmark = pytest.mark.rig


def night(show, options, *commands):
    """Returns what plays at its end, and the log."""
    with running("up", show, *options) as plant:
        eventually(Api(plant.status()["controllers"][0]["api"]).is_settled)
        for command in commands:
            done = plant.ask(*command, "--wait", PATIENCE_S)
            assert done.returncode == 0, done.stdout + done.stderr
        kept = playing(plant), plant.ask("log").stdout
        plant.interrupt()
        return kept


def test_disks_that_lie_in_the_runs_folder_are_not_cleared_away_with_it(tmp_path):
    show, out = show_file(tmp_path), ("--out", tmp_path / "gig")
    options = *out, "--disks", tmp_path / "gig" / "disks"
    night(show, options, ("route", "add", "keys", "wedge-1"))
    forgetful = corvane("rehearse", show, as_file('duration = "1s"', tmp_path / "night.toml"), "--sim", *out)
    routes, _ = night(show, options)
    assert ("wedge-1", 1, "keys") in routes
    assert forgetful.returncode == 2 and "were kept by --disks" in forgetful.stderr


def test_nor_are_disks_that_a_run_with_no_folder_kept_there(tmp_path):
    show, brief = show_file(tmp_path), as_file('duration = "1s"', tmp_path / "night.toml")
    rehearse = lambda: corvane("rehearse", show, brief, "--sim", "--out", tmp_path / "gig")
    rehearse()
    night(show, ("--disks", tmp_path / "gig" / "disks"))
    assert rehearse().returncode == 2 and (tmp_path / "gig" / "disks" / "control.db").exists()


def test_a_rename_moves_neither_the_crews_files_nor_the_store_that_it_names(tmp_path):
    old, disks = show_file(tmp_path), tmp_path / "disks"
    options = "--disks", disks, "--store", disks / "control.db"
    new = as_file(old.read_text().replace('["control"]', '"desk", was = "control"'), tmp_path / "new.toml")
    disks.mkdir()
    night(old, options, ("show", "apply", new, "--who", "anna"))
    notes = as_file("notes", disks / "control.txt")
    _, log = night(new, options)
    assert "anna" in log and notes.exists()


def test_tonights_file_plays_tomorrow_though_it_has_added_a_standby(tmp_path):
    old, disks = show_file(tmp_path), ("--disks", tmp_path / "disks")
    new = as_file(old.read_text().replace('["control"]', '["control", "standby"]'), tmp_path / "new.toml")
    night(old, disks, ("show", "apply", new), ("route", "add", "keys", "wedge-1"))
    with running("up", new, *disks) as plant:
        eventually(lambda: "2 acknowledged" in plant.ask("route", "list").stdout)


def test_a_box_with_no_disk_goes_by_its_file_after_a_night_that_named_another(tmp_path):
    show, out, disks = show_file(tmp_path), tmp_path / "out", tmp_path / "disks"
    as_file(show.read_text(), tmp_path / "later.toml")

    def rehearse(event):
        scenario = as_file(f'duration = "6s"\nevent = [{{ {event} }}]', tmp_path / "night.toml")
        corvane("rehearse", show, scenario, "--lockstep", "--out", out, "--disks", disks)
        return (out / "evidence" / "nodes" / "array.txt").read_text()

    rehearse('at = "3s", do = "apply-show", file = "later.toml"')
    (disks / "array.disk").unlink()
    said = rehearse('at = "0s", do = "power-off", node = "control"')
    assert " no-table" in said and "wrong-stream" not in said


def test_renamed_nodes_keep_their_disks_under_the_new_file_and_under_the_old(tmp_path):
    old, options = show_file(tmp_path), ("--disks", tmp_path / "disks")
    text = old.read_text().replace('["control"]', '"desk", was = "control"').replace('"thin"', '"slim", was = "thin"')
    new = as_file(text, tmp_path / "new.toml")
    night(old, options, ("show", "apply", new), ("route", "add", "vocal", "slim", "--who", "anna"))
    (tmp_path / "disks" / ".nodes").unlink(missing_ok=True)  # as an earlier build leaves them
    for show, name in (new, "slim"), (old, "thin"):
        routes, log = night(show, options)
        assert (name, 1, "vocal") in routes and "anna" in log


def renumbered(folder, was):
    racks = f'{{ name = ["amp-2", "amp-3"], {was} kind = "amplifier", switch = "core", outputs = 2 }},'
    return as_file(show_file(folder).read_text().replace("device = [", "device = [" + racks), folder / f"{len(was)}.toml")


def test_racks_that_were_renumbered_play_tomorrow_though_the_file_has_lost_its_was_lines(tmp_path):
    whole, tidied, disks = renumbered(tmp_path, 'was = ["amp-1", "amp-2"],'), renumbered(tmp_path, ""), ("--disks", tmp_path / "disks")
    night(whole, disks, ("route", "add", "keys", "amp-2"), ("route", "add", "keys", "amp-3"))
    with running("up", tidied, *disks) as plant:
        eventually(plant.is_playing)
        sleep(6)
        assert "3 routes, 3 acknowledged" in plant.ask("route", "list").stdout


def test_so_do_racks_that_once_ran_under_their_first_names(tmp_path):
    whole, tidied, disks = renumbered(tmp_path, 'was = ["amp-1", "amp-2"],'), renumbered(tmp_path, ""), ("--disks", tmp_path / "disks")
    first = as_file(tidied.read_text().replace('["amp-2", "amp-3"]', '["amp-1", "amp-2"]'), tmp_path / "first.toml")
    night(first, disks, ("route", "add", "keys", "amp-1"), ("route", "add", "keys", "amp-2"), ("show", "apply", whole))
    night(whole, disks)
    with running("up", tidied, *disks) as plant:
        eventually(plant.is_playing)
        sleep(6)
        assert "3 routes, 3 acknowledged" in plant.ask("route", "list").stdout


def test_nodes_that_swap_their_names_keep_their_own_disks(tmp_path):
    show, disks = show_file(tmp_path), tmp_path / "disks"
    text = show.read_text().replace('["array", "wedge-{1..3}"]', '["array", "a", "b"]')
    pair = '{ name = "a", was = "b", kind = "amplifier", switch = "core" }, { name = "b", was = "a", kind = "amplifier", switch = "core" },'
    swapped = text.replace('["array", "a", "b"]', '"array"').replace("device = [", "device = [" + pair)
    brief = as_file('duration = "10ms"', tmp_path / "night.toml")
    run = lambda text: corvane("rehearse", as_file(text, show), brief, "--lockstep", "--out", tmp_path / "out", "--disks", disks)
    run(text)
    for name in "ab":
        as_file(name, disks / f"{name}.disk.note")
    for _ in range(2):
        assert run(swapped).returncode != 2
        assert [(disks / f"{name}.disk.note").read_text().strip() for name in "ab"] == ["b", "a"]
    assert run(text).returncode != 2
    assert [(disks / f"{name}.disk.note").read_text().strip() for name in "ab"] == ["a", "b"]


def test_a_rack_that_was_renamed_twice_to_a_removed_racks_name_plays_tomorrow(tmp_path):
    show, disks = show_file(tmp_path), ("--disks", tmp_path / "disks")
    rack = lambda names: show.read_text().replace("device = [", f'device = [{{ {names}, kind = "amplifier", switch = "core", outputs = 2 }},')
    first = as_file(rack('name = ["side", "gone"]'), tmp_path / "first.toml")
    second = as_file(rack('name = "fill", was = "side"'), tmp_path / "second.toml")
    third = as_file(rack('name = "gone", was = "fill"'), tmp_path / "third.toml")
    night(first, disks, ("route", "add", "keys", "side"), ("show", "apply", second), ("show", "apply", third))
    with running("up", third, *disks) as plant:
        eventually(plant.is_playing)
        sleep(6)
        assert "unconfirmed" not in plant.ask("route", "list").stdout


@pytest.mark.parametrize("edit", ["drop", "reorder"])
def test_tonights_file_plays_tomorrow_though_its_nodes_are_in_other_positions(tmp_path, edit):
    show, disks = show_file(tmp_path), ("--disks", tmp_path / "disks")
    text, rack = show.read_text(), '{ name = "rack", kind = "amplifier", switch = "core" },'
    first = as_file(text.replace("device = [", "device = [" + rack), tmp_path / "first.toml")
    as_file(text if edit == "drop" else text.replace('"10M" } },', '"10M" } },' + rack), show)
    night(first, disks, ("show", "apply", show), ("route", "add", "keys", "wedge-1"))
    for _ in range(2):
        with running("up", show, *disks, "--out", tmp_path / "out") as plant:
            eventually(plant.is_playing)
            assert ("wedge-1", 1, "keys") in playing(plant)
            eventually(lambda: plant.status()["running_s"] > 6)
            eventually(lambda: "PROTECTED: 2 routes protected" in (said := plant.ask("status").stdout) and " is cut" not in said)
            Run(tmp_path / "out", *plant.interrupt(), "").assert_holds("play")


def test_only_the_cable_that_is_cut_is_named_tomorrow_though_a_rack_has_been_dropped(tmp_path):
    show, disks = show_file(tmp_path), ("--disks", tmp_path / "disks")
    text = show.read_text().replace("device = [", 'device = [{ name = "rack", kind = "amplifier", switch = "core" },')
    night(as_file(text, tmp_path / "first.toml"), disks, ("show", "apply", show))
    with running("up", show, *disks) as plant:
        eventually(plant.is_playing)
        sleep(3)
        plant.fault("cut", "link=array.red")
        eventually(lambda: "Cable array.red is cut" in plant.ask("status").stdout)
        sleep(3)
        assert plant.ask("status").stdout.count(" is cut") == 1
