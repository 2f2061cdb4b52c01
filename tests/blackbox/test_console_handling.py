"""The console in hurried hands and on a phone: each press does what it says, once, and nothing else."""

import datetime
from urllib.parse import quote

import pytest
from browser import CENTRE, Keys, chromium
from live import eventually, rig_module, running
from patching import Api, add, playing, remove
from product import as_file

pytestmark = rig_module("console-handling")

SHOW = """
name = "A festival with a long name"
time_zone_minutes = 330
switch = [{ name = "core" }]
grandmaster = [{ name = ["gm-main", "gm-backup"], switch = "core", priority1 = [100, 110] }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = "box", kind = "stage-box", switch = "core" },
  { name = "camera", kind = "camera", switch = "core" },
  { name = ["wedge", "field-delay-tower"], kind = "amplifier", switch = "core", outputs = 8 },
  { name = "truck", kind = "console", switch = "core", outputs = 3, first_display = 3, displays = 1 },
]
stream = [
  { name = ["main", "keys"], from = "box", channels = 2 },
  { name = "view", from = "camera", picture = "64x36", rate = 25 },
]
route = [{ stream = "main", to = "field-delay-tower" }]
"""

# Keeps each change that the page sends, so that a test can tell that one was not sent.
NOTE_CHANGES = """
  const real = window.fetch;
  window.sent = [];
  window.fetch = (url, options) => {
    const body = options.body && JSON.parse(options.body);
    if (body && !window.sent.some(({ id }) => id === body.id)) window.sent.push(body);
    return real(url, options);
  };"""

# A host that stalls must not make the page give up a request, or call its data stale and disable its buttons.
BE_PATIENT = """
  const now = performance.now.bind(performance), start = now();
  performance.now = () => start + (now() - start) / 1000;
  AbortController.prototype.abort = () => {};"""

IS_IN_SIGHT = """
  const box = arguments[0].getBoundingClientRect();
  return arguments[0].contains(document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2));"""

TOO_WIDE = """
  return [...document.querySelectorAll("body *:not(.matrix *, .plot *)")]
    .filter((each) => each.getBoundingClientRect().right > innerWidth + 1)
    .map((each) => each.outerHTML.slice(0, 80));"""


@pytest.fixture(scope="module")
def house(tmp_path_factory):
    show = as_file(SHOW, tmp_path_factory.mktemp("house") / "show.toml")
    with running("up", show) as plant, chromium() as page:
        api = Api(plant.status()["controllers"][0]["api"])
        eventually(api.is_settled)
        yield plant, page, api


@pytest.fixture
def plant(house):
    return house[0]


@pytest.fixture
def api(house):
    api = house[2]
    yield api
    api.acknowledged(add("keys", "wedge", delay_samples=0))
    api.acknowledged(remove("wedge", channels=8))
    for name in scenes(api):
        assert api.send("DELETE", f"/scenes/{quote(name)}?wait_ms=10000", {}).status == 200


@pytest.fixture
def page(house, api):
    page = house[1]
    page.resize(1440, 900)
    page.open(api.address.geturl())
    page.find("main > *")
    page.run("localStorage.clear();" + NOTE_CHANGES + BE_PATIENT)
    page.find("main:not(.stale)")
    yield page
    assert not [each["message"] for each in page.driver.get_log("browser") if each["source"] != "network"]


def scenes(api):
    return {scene["name"]: scene["routes"] for scene in api.get("/scenes")["scenes"]}


def save(api, name):
    assert api.send("PUT", f"/scenes/{name}?wait_ms=10000", {}).status == 200


def delays(api):
    """By the wedge's outputs."""
    routes = api.get("/routes?receiver=wedge")["routes"]
    return {route["output"] + i: route["delay_samples"] for route in routes for i in range(route["channels"])}


def patch(page, stream="keys", outputs="1–2"):
    page.choose_crosspoint(stream, "wedge")
    page.press(f"Patch to output {outputs}")
    page.shows("#news", f"Patch {stream} to wedge {outputs}: acknowledged")
    page.shows(".patched > .state", "acknowledged")


def changes_sent(page):
    """Once the page has nothing under way."""
    page.until(lambda: "pending" not in page.texts("#news")[0])
    return len(page.run("return window.sent"))


def test_a_delay_for_one_output_of_a_route_moves_only_that_output(page, api):
    api.acknowledged(add("main", "wedge"))
    page.choose_crosspoint("main", "wedge")
    page.find(".matrix").send_keys("r", "s", *[Keys.DOWN] * 2, *[Keys.RIGHT] * 2)
    page.shows("#crosspoint h3", "main 2 → wedge 2")
    page.find("[aria-label=Unit]").send_keys("metres")
    page.type("[aria-label=Delay]", "10", Keys.ENTER)
    assert changes_sent(page) == 1
    assert page.texts("#news") == ["Delay wedge 2 by 10 metres: acknowledged"]
    assert delays(api) == {1: 0, 2: 1399}


def test_an_output_keeps_its_delay_when_it_is_unpatched_and_patched_again(page, api):
    api.acknowledged(add("main", "wedge", delay_samples=12576))
    page.choose_crosspoint("main", "wedge")
    page.press("Unpatch output 1–2")
    page.shows("#news", "Unpatch wedge 1–2: acknowledged")
    page.press("Patch to output 1–2")
    page.shows("#news", "Patch main to wedge 1–2: acknowledged")
    assert delays(api) == {1: 12576, 2: 12576}


def test_a_double_click_on_delete_only_asks(page, api):
    save(api, "encore")
    patch(page)
    page.press_twice("Delete", between=lambda: page.button("Delete now"))
    assert changes_sent(page) == 1 and "encore" in scenes(api)


def test_undo_names_its_target_and_does_not_reach_past_a_deletion(page, api):
    save(api, "encore")
    patch(page)
    page.press("Delete")
    page.press("Delete now")
    page.shows("#news", "Delete encore: acknowledged")
    page.press("Undo")
    page.shows("#news", "Undo “Delete encore”: not sent")
    assert page.find("#undoable").text == "Delete encore"
    assert api.routes("wedge") == {("wedge", 1, "keys")}


def test_a_double_click_unpatches_one_route_though_the_next_moves_under_the_pointer(page, api):
    api.acknowledged(add("keys", "wedge", 1), add("keys", "wedge", 5))
    page.choose_crosspoint("keys", "wedge")
    page.until(lambda: page.texts(".patched > .state") == ["acknowledged"] * 2)
    page.press_twice("Unpatch output 1–2", between=lambda: page.until(lambda: len(page.texts(".patched")) == 1))
    assert changes_sent(page) == 1 and api.routes("wedge") == {("wedge", 5, "keys")}


def test_a_double_click_on_undo_takes_back_one_change(page, api):
    patch(page)
    patch(page, "main", "3–4")
    page.press_twice("Undo", between=lambda: page.shows("#news", "3–4”: acknowledged"))
    assert changes_sent(page) == 3 and api.routes("wedge") == {("wedge", 1, "keys")}


def test_a_declined_undo_stays_the_next_until_it_is_skipped(page, api):
    patch(page)
    patch(page, "main", "3–4")
    api.acknowledged(add("keys", "wedge", 3))
    for _ in range(2):
        page.press("Undo")
        assert changes_sent(page) == 2
        page.shows("#news", "Undo “Patch main to wedge 3–4”: not sent")
    page.press("Skip")
    page.press("Undo")
    page.shows("#news", "Undo “Patch keys to wedge 1–2”: acknowledged")
    assert api.routes("wedge") == {("wedge", 3, "keys")}


def test_saving_under_a_taken_name_asks_in_sight_however_long_the_list(page, api):
    for number in range(1, 14):
        save(api, f"act-{number:02}")
    patch(page)
    page.shows(".scene", "act-13")
    page.type("[aria-label='Scene name']", " act-01  ", Keys.ENTER)
    assert page.run(IS_IN_SIGHT, page.button("Replace now"))
    assert changes_sent(page) == 1 and not page.texts("#news .state.good")
    page.press("Replace now")
    page.shows("#news", "Replace act-01: acknowledged")
    assert len(scenes(api)) == 13 and scenes(api)["act-01"] == 2


def test_a_scene_that_somebody_has_only_just_saved_is_not_replaced_unasked(page, api):
    page.go("patch")
    page.type("[aria-label='Scene name']", "encore")
    save(api, "encore")
    page.press("Save")
    page.button("Replace now")
    assert changes_sent(page) == 0


def test_emergency_is_for_one_change(page):
    page.choose_crosspoint("keys", "wedge")
    page.find(".check input").click()
    page.press("Patch to output 1–2")
    page.shows("#news", "Patch keys")
    page.find(".patched")
    assert not page.find(".check input").is_selected()
    patch(page, "main", "3–4")
    assert [change["emergency"] for change in page.run("return window.sent")] == [True, False]


def test_too_long_a_delay_is_refused_in_its_own_unit_which_is_remembered(page, api):
    patch(page)
    page.find("[aria-label=Unit]").send_keys("metres")
    page.type("[aria-label=Delay]", "3000", Keys.ENTER)
    page.shows("#news", "the longest delay is 2058 metres")
    page.open(api.address.geturl())
    page.choose_crosspoint("main", "field-delay-tower")
    assert page.find("[aria-label=Unit]").get_attribute("value") == "metres"


def test_the_keyboard_is_back_in_the_matrix_after_a_patch(page):
    page.choose_crosspoint("keys", "wedge")
    page.find(".matrix").send_keys(Keys.ENTER)
    page.driver.switch_to.active_element.send_keys(Keys.ENTER)
    page.find(".patched")
    assert page.driver.switch_to.active_element == page.find(".matrix")


def test_video_is_offered_only_to_displays_and_audio_only_to_the_other_outputs(page):
    for stream, receiver, offer in (("view", "wedge", []), ("view", "truck", ["3"]), ("keys", "truck", ["1–2"])):
        page.choose_crosspoint(stream, receiver)
        assert page.texts("button.act") == [f"Patch to output {outputs}" for outputs in offer]


def test_a_phone_patches_by_touch_sets_a_delay_and_saves_a_scene(plant, page, api):
    page.resize(390, 720)
    page.go("patch")
    page.type("[aria-label='Find receivers']", "wedge")
    page.type("[aria-label='Find streams']", "keys")
    matrix = page.find(".matrix")
    width, height = matrix.size["width"], matrix.size["height"]
    assert height > 200 and page.find("[aria-label='Find streams']").size["width"] > 150
    # The second row and column, after the names and the zone's own cell.
    x, y = page.run(CENTRE, matrix)
    page.click_at(x - 0.1 * width + 48, y - 0.08 * height + 48)
    page.press("Patch to output 1–2")
    page.shows("#news", "Patch keys to wedge 1–2: acknowledged")
    assert playing(plant, "wedge") == {("wedge", 1, "keys")}

    page.shows(".patched > .state", "acknowledged")
    assert page.find("[aria-label=Delay]").size["width"] > 80
    page.type("[aria-label=Delay]", "10")
    page.press("Set delay")
    page.shows("#news", "by 10 ms: acknowledged")
    assert delays(api) == {1: 480, 2: 480}
    page.type("[aria-label='Scene name']", "encore", Keys.ENTER)
    page.shows("#news", "Save encore: acknowledged")
    assert page.run(IS_IN_SIGHT, page.find("#news"))
    page.press("Recall")
    assert page.run(IS_IN_SIGHT, page.button("Recall now"))
    assert page.run(TOO_WIDE) == []


def test_every_view_fits_a_phone_also_during_a_fault(plant, page):
    page.resize(390, 720)
    plant.fault("cut", "node=field-delay-tower", "traffic=media")
    page.shows("#verdict", "Failing")
    views = {"devices/field-delay-tower": "#gaps", "overview": ".zone", "alarms": "#show-log td", "patch": ".matrix"}
    views |= {"clocks": ".tree", "devices": "#devices", "show": "#running", "rehearsal": "table"}
    for place, part in views.items():
        page.go(place)
        page.find(part)
        assert page.run(TOO_WIDE) == [], place


def test_times_of_day_are_utc_and_the_shows_time_zone(page, api):
    assert api.patch(add("keys", "wedge"), at="2027-01-15T20:00:37Z", id="late", wait_ms=0).status == 202
    page.go("patch")
    page.shows("#armed", "01:30:00")
    page.until(lambda: page.texts("header time")[0].startswith("13:"))
    logged = datetime.datetime.fromisoformat(api.get("/log")["entries"][-1]["time"][:19])
    page.go("alarms")
    page.shows("#show-log td", f"{logged + datetime.timedelta(minutes=330, seconds=-37):%T}")
    assert api.send("DELETE", "/armed/late?wait_ms=10000", {}).status == 200


def test_a_killed_grandmaster_is_never_shown_leading_an_island(plant, page):
    page.go("clocks")
    page.shows(".leads", "gm-main")
    page.run(
        """new MutationObserver(() => (window.island ||= document.body.textContent.includes("Leads an island")))
             .observe(document.body, { subtree: true, childList: true, characterData: true });"""
    )
    plant.fault("power-off", "node=gm-main")
    page.shows(".leads", "gm-backup")
    page.shows(".tree", "lost")
    assert not page.run("return window.island")


def test_the_show_log_has_the_latest_first_though_show_time_began_again(house, tmp_path):
    page, show = house[1], as_file(SHOW, tmp_path / "show.toml")
    with running("up", show, "--disks", tmp_path / "disks") as plant:
        api = Api(plant.status()["controllers"][0]["api"])
        eventually(api.is_settled)
        api.acknowledged(add("keys", "wedge"))
        log = next((tmp_path / "disks").rglob("*.jsonl"))
        eventually(lambda: '"acknowledged"' in log.read_text() and '"powered-up"' in log.read_text())
        plant.interrupt()
    log.write_text(log.read_text().replace("T08:", "T23:"))  # as if that night had been long

    with running("up", show, "--disks", tmp_path / "disks") as plant:
        api = Api(plant.status()["controllers"][0]["api"])
        eventually(api.is_settled)
        api.acknowledged(add("main", "wedge"))
        page.open(api.address.geturl() + "#alarms")

        def is_above_the_first_night():
            rows = "\n".join(page.texts("#show-log tr"))
            return 0 <= rows.find("add main") < rows.find("\n04:")

        page.until(is_above_the_first_night)
