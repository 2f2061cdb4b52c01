"""The console shows the truth, and a gesture changes only what it names."""

import pytest
from browser import Keys, chromium
from field_plant import SHOW, field_api, field_plant  # noqa: F401
from live import eventually
from patching import add, ask, remove
from product import as_file
from test_console_handling import BE_PATIENT, NOTE_CHANGES, delays, patch, save
from test_nmos import FOREIGN

# Typing would search for each part of the text on the way.
PASTE = "arguments[0].value = arguments[1]; arguments[0].dispatchEvent(new Event('input'))"

# It reaches the button though the page has shifted, and returns when the page has been drawn again.
CLICK_AT_MS = """
  const click = new MouseEvent("click", { bubbles: true, detail: 1 });
  arguments[0].dispatchEvent(Object.defineProperty(click, "timeStamp", { value: arguments[1] }));
  return new Promise((on) => setTimeout(on));"""


@pytest.fixture
def page(api):
    with chromium() as page:
        page.open(api.address.geturl())
        page.find("main > *")
        page.run(NOTE_CHANGES + BE_PATIENT)
        page.find("main:not(.stale)")
        yield page


def outcome_of(page, change):
    return page.until(lambda: (news := page.texts("#news")[0]).startswith(change) and "pending" not in news and news)


def recall(page):
    page.go("patch")
    page.press("Recall")
    page.press("Recall now")
    return outcome_of(page, "Recall")


def undo(page):
    page.press("Undo")
    return outcome_of(page, "Undo")


def save_a_scene_that_feeds_the_wedge(api, delay_samples=0):
    api.acknowledged(add("main", "wedge", delay_samples=delay_samples))
    save(api, "outdoors")
    api.acknowledged(add("main", "wedge", delay_samples=0))
    api.acknowledged(remove("wedge", channels=2))


@pytest.mark.rig
def test_undo_of_a_recall_takes_back_its_delays(api, page):
    save_a_scene_that_feeds_the_wedge(api, delay_samples=12000)
    assert ": acknowledged" in recall(page)
    assert ": acknowledged" in undo(page)
    api.acknowledged(add("main", "wedge"))
    assert delays(api) == {1: 0, 2: 0}, delays(api)


@pytest.mark.rig
def test_undo_takes_back_a_patch_after_somebody_labels_a_channel(plant, api, page):
    patch(page)
    version = api.get("/health")["show_version"]
    ask(plant, "label", "main:1", "Kick")
    eventually(lambda: api.get("/health")["show_version"] != version)
    said = undo(page)
    assert ": acknowledged" in said, said


@pytest.mark.rig
def test_a_gain_that_was_typed_and_left_does_not_hide_the_real_one(api, page):
    box = "[aria-label='Gain of array:1']"
    page.go("outputs")
    page.type(box, "-20")
    page.find("[aria-label='Find receivers']").click()
    edit = {"receiver": "array", "output": 1, "gain_db": 3, "polarity": "inverted"}
    assert api.send("POST", "/outputs?wait_ms=10000", {"edits": [edit]}).status == 200
    page.find("[aria-label='Invert array:1'][aria-pressed=true]")
    shown = page.find(box).get_attribute("value")
    assert shown == "3" or "not sent" in page.texts("#outputs")[0], shown


@pytest.mark.rig
def test_a_double_click_on_mute_mutes(api, page):
    page.go("outputs")
    page.run(CLICK_AT_MS, page.button("Mute array:1"), 0)
    assert ": acknowledged" in outcome_of(page, "Mute")
    page.run(CLICK_AT_MS, page.find("[aria-label='Mute array:1'][aria-pressed=true]"), 200)
    said = outcome_of(page, "")
    assert said.startswith("Mute"), said


@pytest.mark.rig
def test_outputs_are_found_by_the_name_that_their_row_shows(page):
    page.go("outputs")
    page.shows("#outputs", "array:1")
    page.run(PASTE, page.find("[aria-label='Find receivers']"), "wedge:1")
    said = page.until(lambda: "array:1" not in (text := page.texts("main")[0]) and ("wedge:1" in text or "No receiver" in text) and text)
    assert "wedge:1" in said, said


@pytest.mark.rig
def test_a_recall_in_the_console_tells_of_the_locked_output_that_it_left(api, page):
    save_a_scene_that_feeds_the_wedge(api)
    assert api.send("POST", "/outputs?wait_ms=10000", {"edits": [{"receiver": "wedge", "locked": True}]}).status == 200
    said = recall(page)
    assert ": acknowledged" in said and not api.routes("wedge")
    assert "lock" in said, said


@pytest.mark.rig
def test_a_scene_is_not_named_once_its_recall_is_undone(api, page):
    save_a_scene_that_feeds_the_wedge(api)
    assert ": acknowledged" in recall(page)
    page.shows("#active-scene", "outdoors")
    assert ": acknowledged" in undo(page)
    eventually(lambda: sum(api.get("/health")["routes"].values()) == 1)
    scene = api.get("/health").get("scene")
    assert not scene, scene


@pytest.mark.rig
def test_a_scene_named_with_two_dots_is_saved_or_plainly_refused(page):
    page.go("patch")
    page.type("[aria-label='Scene name']", "..", Keys.ENTER)
    said = outcome_of(page, "Save")
    assert ": acknowledged" in said or "name" in said, said


@pytest.mark.rig
def test_undo_declines_once_two_streams_have_swapped_names(plant, api, page, tmp_path):
    page.go("patch")
    page.choose_crosspoint("main", "array")
    page.press("Unpatch output 1–2")
    assert ": acknowledged" in outcome_of(page, "Unpatch")
    swapped = SHOW.replace('"main", from', '"keys", was = "main", from').replace('"keys", from', '"main", was = "keys", from')
    ask(plant, "show", "apply", as_file(swapped.replace('stream = "main"', 'stream = "keys"'), tmp_path / "swapped.toml"))
    assert "other names" in undo(page)
    assert not api.routes("array")


@pytest.mark.rig
def test_mute_these_mutes_only_the_outputs_that_a_label_found(plant, api, page):
    ask(plant, "label", "wedge:3", "Drum fill")
    page.go("outputs")
    page.run(PASTE, page.find("[aria-label='Find receivers']"), "DRUM")
    page.until(lambda: len(page.texts("#outputs tr")) == 1)
    page.press("Mute these")
    page.press("Mute now")
    assert ": acknowledged" in outcome_of(page, "Mute")
    assert [(each["receiver"], each["output"]) for each in api.get("/outputs")["outputs"] if each["muted"]] == [("wedge", 3)]


@pytest.mark.rig
@pytest.mark.parametrize("by", ["an apply", "the crew"])
def test_undo_of_an_unpatch_spares_a_delay_that_has_been_set_since(plant, api, page, tmp_path, by):
    page.go("patch")
    page.choose_crosspoint("main", "array")
    page.press("Unpatch output 1–2")
    assert ": acknowledged" in outcome_of(page, "Unpatch")
    if by == "an apply":
        ask(plant, "show", "apply", as_file(SHOW.replace('switch = "field" }', 'switch = "field", delay = "100ms" }'), tmp_path / "far.toml"))
    else:
        api.acknowledged(add("main", "array", delay_samples=4800))
        api.acknowledged(remove("array"))
    assert "not sent" in undo(page)
    assert [each["delay_samples"] for each in api.get("/outputs?receiver=array")["outputs"][:2]] == [4800, 4800]


@pytest.mark.rig
def test_undo_takes_back_the_delay_of_another_makers_stream(api, page):
    api.patch(add("visitor", "wedge", sdp=FOREIGN), wait_ms=0)
    page.go("patch")
    page.choose_crosspoint("visitor", "wedge")
    page.type("[aria-label=Delay]", "10", Keys.ENTER)
    eventually(lambda: set(delays(api).values()) == {480})
    page.press("Undo")
    eventually(lambda: set(delays(api).values()) == {0})
    assert api.routes("wedge") == {("wedge", 1, "visitor")}


@pytest.mark.rig
def test_the_time_of_day_follows_a_new_timescale(api, page):
    assert api.get("/health")["time_of_day_offset_s"] == api.get("/show")["time_of_day_offset_s"]
    page.run("""
      const real = window.fetch, news = { time: "2030-01-01T01:02:00Z", time_of_day_offset_s: 3 };
      window.fetch = async (url, options) => {
        const response = await real(url, options);
        return url.endsWith("/health") ? new Response(JSON.stringify({ ...(await response.json()), ...news })) : response;
      };""")
    page.shows("header time", "01:02:03")
