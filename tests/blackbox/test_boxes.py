"""A box that has only a name and a key appears by itself, and the crew adopts it or makes it a dead box's spare."""

import pytest
from browser import chromium
from live import eventually, now, running
from patching import add, apis_of, patchable, playing, show_file
from product import key_file
from selenium.webdriver.support.ui import Select

pytestmark = pytest.mark.rig


def plug_in(plant, api, box, on_the_cables_of):
    plant.fault("power-off", f"node={on_the_cables_of}", "for=500ms", f"spare={box}")
    eventually(lambda: box in [each["name"] for each in api.get("/boxes")["boxes"]])


def test_a_patch_for_a_dead_box_names_the_command_for_its_spare(tmp_path):
    with patchable(tmp_path, "--also", show_file(tmp_path)) as (plant, api):
        plug_in(plant, api, "spare-1", "wedge-1")
        eventually(lambda: "`corvane box replace NODE SPARE`" in api.patch(add("keys", "wedge-1"), wait_ms=0, id="waits").json.get("reason", ""))


def test_one_command_gives_a_spare_the_dead_boxs_place_routes_and_scenes(tmp_path):
    with patchable(tmp_path, "--also", show_file(tmp_path)) as (plant, api):
        api.acknowledged(add("keys", "wedge-1", 3))
        assert plant.ask("scene", "save", "one").returncode == 0
        api.acknowledged(add("vocal", "wedge-1"))
        routes = api.routes("wedge-1")
        plug_in(plant, api, "spare-1", "wedge-1")
        assert "spare-1  device" in plant.ask("box", "list").stdout

        mistyped = plant.ask("box", "replace", "array", "spare-2")
        assert mistyped.returncode == 2 and "spare-1" in mistyped.stdout + mistyped.stderr
        assert plant.ask("box", "replace", "gm", "spare-1").returncode == 2

        commanded = now()
        assert plant.ask("box", "replace", "wedge-1", "spare-1", "--id", "once").returncode == 0
        eventually(lambda: playing(plant, "wedge-1") == routes)
        assert now() - commanded < 5
        assert plant.ask("box", "replace", "wedge-1", "spare-1", "--id", "once").returncode == 0
        assert [entry["what"] for entry in api.get("/log")["entries"]].count("replace wedge-1 with spare-1") == 1
        assert api.get("/boxes")["boxes"] == []

        assert plant.ask("show", "apply", tmp_path / "show.toml").returncode == 0, "the crew's file does not undo it"
        assert plant.ask("scene", "recall", "one").returncode == 0
        eventually(lambda: playing(plant, "wedge-1") == {("wedge-1", 3, "keys")})
        assert not plant.harmed("array")


def test_a_replacement_that_was_refused_for_its_name_stays_refused_once_a_node_has_that_name(tmp_path):
    with patchable(tmp_path, "--also", show_file(tmp_path)) as (plant, api):
        plug_in(plant, api, "spare-1", "wedge-1")
        plug_in(plant, api, "guest", "wedge-3")
        replace = "box", "replace", "side-fill", "spare-1", "--id", "early"
        assert plant.ask(*replace).returncode == 2
        done = plant.ask("box", "adopt", "guest", "--as", "side-fill", "--kind", "amplifier", "--switch", "core", "--outputs", 2)
        assert done.returncode == 0, done.stdout + done.stderr
        assert plant.ask(*replace).returncode == 2
        assert [box["name"] for box in api.get("/boxes")["boxes"]] == ["spare-1"]


def test_an_adopted_box_can_be_patched(tmp_path):
    with patchable(tmp_path, "--also", show_file(tmp_path)) as (plant, api):
        plug_in(plant, api, "guest", "wedge-3")
        lost = plant.ask("box", "adopt", "guest", "--kind", "amplifier", "--switch", "cor")
        assert lost.returncode == 2 and 'no red switch is named "cor-red"' in lost.stdout + lost.stderr
        done = plant.ask("box", "adopt", "guest", "--as", "side-fill", "--kind", "amplifier", "--switch", "core", "--outputs", 2, "--id", "new")
        assert done.returncode == 0, done.stdout + done.stderr
        other = plant.ask("box", "adopt", "guest", "--as", "side-fill", "--kind", "amplifier", "--switch", "core", "--outputs", 8, "--id", "new")
        assert other.returncode == 2 and "its id has been used" in other.stderr
        api.acknowledged(add("keys", "side-fill"))
        assert api.get("/boxes")["boxes"] == []
        assert not plant.harmed("array")


@pytest.mark.parametrize("command", [("replace", "wedge-1", "guest"), ("adopt", "guest", "--kind", "amplifier", "--switch", "core", "--outputs", 2)], ids=lambda it: it[0])
def test_a_box_gets_its_place_while_most_racks_are_off_if_the_crew_says_so(tmp_path, command):
    with patchable(tmp_path, "--also", show_file(tmp_path)) as (plant, api):
        for rack in ["array", "wedge-2", "wedge-3", "thin"]:
            plant.fault("power-off", f"node={rack}")
        plug_in(plant, api, "guest", "wedge-1")
        done = plant.ask("box", *command, "--switched-off", "*")
        assert done.returncode == 0, done.stdout + done.stderr
        api.acknowledged(add("keys", command[1]))


def test_an_apply_that_waits_for_racks_says_what_to_do_and_that_works(tmp_path):
    show, swapped = show_file(tmp_path), tmp_path / "swapped.toml"
    swapped.write_text(show.read_text().replace('"vocal", "keys", "drums"]', '"keys", "vocal", "drums"], was = ["main", "vocal", "keys", "drums"]'))
    with patchable(tmp_path, "--also", show) as (plant, api):
        plant.fault("power-off", "node=wedge-3")
        first = {"id": "first", "text": swapped.read_text()}
        eventually(lambda: "--switched-off" in api.send("PUT", "/show?wait_ms=0", first).json["reason"])
        assert plant.ask("show", "apply", swapped, "--switched-off", "*").returncode == 0
        eventually(lambda: api.get("/requests/first")["outcome"] == "acknowledged")


def test_the_console_asks_before_a_spare_stops_a_running_box(tmp_path):
    with patchable(tmp_path, "--also", show_file(tmp_path)) as (plant, api), chromium() as page:
        page.open(api.address.geturl() + "#devices")
        plug_in(plant, api, "spare-1", "wedge-3")
        Select(page.find("[aria-label='In place of']:enabled")).select_by_value("box")
        page.press("Stop and replace it")
        page.shows(".confirmation", "box is running, and 1 route will stop with it at once. spare-1 must be plugged into core-red and core-blue")
        page.press("Cancel")
        assert api.get("/log")["entries"] == []


def test_the_console_lists_new_boxes_and_replaces_and_adopts(tmp_path):
    with patchable(tmp_path, "--also", show_file(tmp_path)) as (plant, api), chromium() as page:
        page.open(api.address.geturl())
        page.go("devices")
        plug_in(plant, api, "spare-1", "array")
        Select(page.find("[aria-label='In place of']")).select_by_value("array")
        page.shows("#boxes option", "array (not heard)")
        page.press("Replace")
        page.shows("#boxes", "Replace array with spare-1: acknowledged")
        eventually(lambda: playing(plant, "array") == {("array", 1, "main")})

        plug_in(plant, api, "guest", "wedge-3")
        page.until(lambda: page.texts("#boxes td.strong") == ["guest"])
        Select(page.find("[aria-label='As a new']")).select_by_value("console")
        Select(page.find("[aria-label='On switch']")).select_by_value("core")
        page.press("Adopt")
        page.shows("#boxes", "Adopt guest: acknowledged")
        page.shows("#devices", "guest")


def test_the_console_says_what_to_do_when_a_removal_waits_for_a_dead_receiver_and_that_works(tmp_path):
    show = show_file(tmp_path)
    less = tmp_path / "less.toml"
    less.write_text(show.read_text().replace("wedge-{1..3}", "wedge-{1..2}"))
    with patchable(tmp_path, "--also", show) as (plant, api), chromium() as page:
        api.acknowledged(add("keys", "wedge-3"))
        plant.fault("power-off", "node=wedge-3")
        page.open(api.address.geturl())
        page.go("show")
        page.find("[type=file]").send_keys(str(less))
        page.find("[type=checkbox]").click()
        page.press("Apply now")
        page.shows("#news", "if it is off, run `corvane show apply FILE --switched-off wedge-3`")
        assert plant.ask("show", "apply", less, "--switched-off", "wedge-3").returncode == 0
        page.shows("#news", "Apply less.toml: acknowledged")


def test_a_spare_is_still_in_its_place_tomorrow_by_the_same_disks_or_by_an_export(tmp_path):
    with patchable(tmp_path, "--also", show_file(tmp_path)) as (plant, api):
        api.acknowledged(add("keys", "wedge-1"))
        plug_in(plant, api, "spare-1", "wedge-1")
        assert plant.ask("box", "replace", "wedge-1", "spare-1", "--wait", 300).returncode == 0
        eventually(api.is_settled)
        assert plant.ask("route", "export", tmp_path / "export.toml").returncode == 0
        plant.interrupt()
    tomorrow = (tmp_path / "show.toml", "--also", tmp_path / "show.toml", "--disks", tmp_path / "disks", "--key", key_file(tmp_path))
    for night in (tomorrow, (tmp_path / "export.toml",)):
        with running("up", *night) as plant:
            api = apis_of(plant)["control"]
            eventually(api.is_settled)
            assert playing(plant, "wedge-1") == {("wedge-1", 1, "keys")}
            assert api.send("POST", "/orders", {"order": "accept-cable", "node": "wedge-1"}).status == 200


def test_a_spare_on_another_nodes_cables_takes_its_own_orders_and_is_in_its_place_tomorrow(tmp_path):
    def order(node):
        return api.send("POST", "/orders", {"order": "accept-cable", "node": node}).status

    with patchable(tmp_path, "--also", show_file(tmp_path)) as (plant, api):
        api.acknowledged(add("keys", "wedge-1"))
        plant.fault("power-off", "node=wedge-1")
        plug_in(plant, api, "spare-1", "wedge-2")
        assert plant.ask("box", "replace", "wedge-1", "spare-1", "--wait", 300).returncode == 0
        eventually(lambda: "1 acknowledged" in plant.ask("route", "list", "wedge-1").stdout)
        assert (order("wedge-1"), order("wedge-2")) == (200, 202)
        plant.interrupt()
    with running("up", tmp_path / "show.toml", "--also", tmp_path / "show.toml", "--disks", tmp_path / "disks", "--key", key_file(tmp_path)) as plant:
        api = apis_of(plant)["control"]
        eventually(lambda: "1 acknowledged" in plant.ask("route", "list", "wedge-1").stdout)
        assert order("wedge-1") == 200


def test_a_night_with_a_spare_on_another_nodes_cables_breaks_no_promise(tmp_path):
    with patchable(tmp_path, "--also", show_file(tmp_path), "--out", tmp_path / "night") as (plant, api):
        api.acknowledged(add("keys", "wedge-1"))
        plant.fault("power-off", "node=wedge-1")
        plug_in(plant, api, "spare-1", "wedge-2")
        assert plant.ask("box", "replace", "wedge-1", "spare-1", "--wait", 300).returncode == 0
        eventually(lambda: "1 acknowledged" in plant.ask("route", "list", "wedge-1").stdout)
        code, said = plant.interrupt()
    assert code == 0, said
