"""The console lets the crew name a box that a change waits for as switched off, or give the change up."""

from contextlib import contextmanager

import pytest
from browser import Keys, chromium
from live import eventually, running
from patching import apis_of, ask, labels, show_file
from product import as_file, key_file
from test_console_files import FITS
from test_console_handling import BE_PATIENT

pytestmark = pytest.mark.rig


@contextmanager
def console_without(folder, box, size=(1440, 900), label=None):
    """The controller has not heard `box` since it started. The backup is from before the `label`."""
    show = show_file(folder)
    keepers = '{ name = "keeper-{1..3}", kind = "stage-box", switch = "core", keeper = true, voter = false },'
    show.write_text(show.read_text().replace("device = [", "device = [" + keepers))
    with running("up", show, "--disks", folder / "disks", "--key", key_file(folder)) as plant, chromium(*size) as page:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        backup = as_file(api.send("GET", "/backup").body.decode(), folder / "room.backup")
        if label:
            ask(plant, "label", "main:1", label)
        plant.fault("power-off", f"node={{control,{box}}}")
        eventually(lambda: all(plant.node(it)["power"] == "off" for it in ("control", box)))
        plant.fault("power-on", "node=control")
        page.until(lambda: plant.ask("output", "mute", "thin:1", "--wait", 1).returncode == 0, 120)
        eventually(lambda: set(api.get("/health")["unheard"]) <= {box})
        eventually(lambda: api.send("POST", "/show/diff", {"file": "show.toml", "text": show.read_text()}).status == 200)
        page.open(api.address.geturl())
        page.find("main > *")
        page.run(BE_PATIENT)
        yield api, page, show, backup


def say_it_is_off(page, box):
    page.press(f"{box} is switched off")
    page.driver.switch_to.alert.accept()


@pytest.mark.parametrize("size", [(1440, 900), (390, 844)], ids=["desk", "phone"])
def test_a_label_goes_on_once_the_crew_says_that_the_keeper_is_off(tmp_path, size):
    with console_without(tmp_path, "keeper-3", size) as (api, page, _, _):
        page.go("devices/box")
        page.type("[aria-label='main channel 1']", "Left", Keys.ENTER)
        page.shows(".long-wait", "keeper-3 keeps the show")
        page.press("keeper-3 is switched off")
        page.driver.switch_to.alert.dismiss()
        assert page.run(FITS) and page.run("return document.body.scrollWidth <= innerWidth") and labels(api) == {}
        say_it_is_off(page, "keeper-3")
        page.shows("#labels [role=status]", "Label main channel 1: acknowledged")
        assert labels(api) == {"main:1": "Left"}
        page.until(lambda: not page.texts(".long-wait"))


def test_an_apply_removes_a_dead_rack_once_the_crew_says_that_it_is_off(tmp_path):
    with console_without(tmp_path, "wedge-3") as (api, page, show, _):
        page.go("show")
        smaller = as_file(show.read_text().replace("wedge-{1..3}", "wedge-{1..2}"), tmp_path / "smaller.toml")
        page.find("[accept='.toml']").send_keys(str(smaller))
        page.shows("#differences", "wedge-3")
        page.press("Apply now")
        say_it_is_off(page, "wedge-3")
        page.press("Remove those routes unseen")
        page.shows("#news", "Apply smaller.toml: acknowledged")
        assert "wedge-3" not in [device["name"] for device in api.get("/show")["devices"]]


def test_a_change_that_is_given_up_is_not_made_and_a_restore_goes_on_without_the_keeper(tmp_path):
    with console_without(tmp_path, "keeper-3", label="Left") as (api, page, _, backup):
        page.go("devices/box")
        page.type("[aria-label='main channel 2']", "Right", Keys.ENTER)
        page.press("Give up")
        page.shows("#labels [role=status]", "Label main channel 2: not acknowledged, given up")

        page.go("show")
        page.find("#backup [type=file]").send_keys(str(backup))
        page.shows("#backup td", "Left")
        page.press("Restore now")
        say_it_is_off(page, "keeper-3")
        page.shows("#backup", "backup: acknowledged")
        assert labels(api) == {}
