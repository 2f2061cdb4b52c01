"""Open bugs, each with a row in docs/known-issues.md. Only a test's last check may fail, and it must until the bug is mended."""

import pytest
from browser import Keys, chromium
from guests import API, GEAR
from live import PATIENCE_S, eventually, running, sleep
from pace import at_paces
from patching import add, apis_of, ask, playing, remove
from product import CORVANE, as_file
from test_console_handling import BE_PATIENT, NOTE_CHANGES, delays, patch, save
from test_native_edits import MUSIC, EditedPlant
from test_sound_files import complaint, export
from test_successor_clients import StillOpen, leader_and_standby
from test_what_if import CUT, alarms, named

pytestmark = pytest.mark.xfail(reason="an open bug", strict=True, raises=StillOpen)

SHOW = """
name = "Field"
switch = [{ name = "core", zone = "foh" }, { name = "field", zone = "field", uplink = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = ["box", "guest"], kind = "stage-box", switch = "core" },
  { name = "wedge", kind = "amplifier", switch = "core", outputs = 4, delay_samples = 0 },
  { name = ["array", "sub"], kind = "amplifier", switch = "field" },
]
stream = [{ name = "main", from = "box" }, { name = "keys", from = "guest" }]
route = [{ stream = "main", to = "array" }]
"""

# Typing would search for each part of the text on the way.
PASTE = "arguments[0].value = arguments[1]; arguments[0].dispatchEvent(new Event('input'))"

# It reaches the button though the page has shifted, and returns when the page has been drawn again.
CLICK_AT_MS = """
  const click = new MouseEvent("click", { bubbles: true, detail: 1 });
  arguments[0].dispatchEvent(Object.defineProperty(click, "timeStamp", { value: arguments[1] }));
  return new Promise((on) => setTimeout(on));"""


def once_mended(holds, seen):
    if not holds:
        raise StillOpen(seen)


@pytest.fixture
def plant(tmp_path):
    with running("up", as_file(SHOW, tmp_path / "show.toml"), "--disks", tmp_path / "disks") as plant:
        eventually(apis_of(plant)["control"].is_settled)
        yield plant


@pytest.fixture
def api(plant):
    return apis_of(plant)["control"]


@pytest.fixture
def page(api):
    with chromium() as page:
        page.open(api.address.geturl())
        page.find("main > *")
        page.run(NOTE_CHANGES + BE_PATIENT)
        page.find("main:not(.stale)")
        yield page


def switch_off(plant, node):
    plant.fault("power-off", f"node={node}")
    eventually(lambda: plant.node(node)["power"] == "off")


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
    once_mended(delays(api) == {1: 0, 2: 0}, delays(api))


@pytest.mark.rig
def test_a_devices_new_delay_does_not_supersede_a_pending_patch(plant, api, tmp_path):
    switch_off(plant, "guest")
    assert api.patch(add("keys", "wedge"), id="waits", wait_ms=0).status == 202
    eventually(lambda: playing(plant, "wedge"))
    later = SHOW.replace("delay_samples = 0", "delay_samples = 4800")
    assert api.send("PUT", "/show?wait_ms=0", {"text": later}).status in (200, 202)
    eventually(lambda: delays(api) == {1: 4800, 2: 4800})
    sleep(2)
    plant.fault("power-on", "node=guest")
    reply = api.send("GET", "/requests/waits?wait_ms=10000").json
    eventually(lambda: plant.route_to("wedge")["played"])
    once_mended(reply["outcome"] == "acknowledged", reply)


@at_paces("deadlines")
def test_narrow_activations_that_are_far_ahead_leave_room_for_a_patch(hall):
    gear = GEAR.replace("outputs = 8", 'outputs = 72, link = { rate = "100M" }')
    streams = MUSIC + ', { name = "band-{1..9}", from = "box", channels = 8 }'
    leader, _ = leader_and_standby(EditedPlant(hall, streams, '{ stream = "music", to = "amp" }', gear))
    leader.program.await_that(lambda: "It stands by" in str(leader.get("health")))
    for number in range(1, 9):
        assert leader.schedule(8 * number + 1, 3600, f"band-{number}") == 202
    done = leader.machine.run(CORVANE, "route", "add", "band-9:1", "amp:3", "--wait", "1", "--controller", API)
    said = done.stdout + done.stderr
    once_mended("would carry" not in said, said)


def test_a_constant_rate_mp3_that_does_not_state_its_length_is_taken(tmp_path):
    said = complaint(export(tmp_path / "a.mp3", "-b:a 192k -id3v2_version 0 -write_xing 0"))
    assert said is None or "does not say how long it is" in said
    once_mended(said is None, said)


def test_joined_mp3s_are_refused_since_only_the_first_would_play(tmp_path):
    file = export(tmp_path / "a.mp3")
    assert complaint(file) is None
    file.write_bytes(2 * file.read_bytes())
    once_mended(complaint(file), "it is taken")


@pytest.mark.rig
def test_what_if_considers_a_change_that_is_armed(plant, api):
    assert api.patch(add("keys", "wedge"), at="2027-01-15T08:30:00Z", wait_ms=0).status == 202
    eventually(lambda: [change["armed"] for change in api.get("/armed")["changes"]] == [["wedge"]])
    eventually(lambda: named(plant, "power-off", "node=box").get("silent") == ["array"])
    said = ask(plant, "what-if", "power-off", "node=guest")
    once_mended("keys" in said or "armed" in said, said)


@pytest.mark.rig
def test_an_alarm_is_shelved_for_minutes_as_the_help_shows(plant):
    eventually(lambda: "no-backup" in alarms(plant))
    done = plant.ask("alarm", "shelve", "no-backup", "--for", "30min", "--wait", PATIENCE_S)
    assert done.returncode == 0 or "30min" in done.stderr
    once_mended(done.returncode == 0, done.stderr)


@pytest.mark.rig
def test_undo_takes_back_a_patch_after_somebody_labels_a_channel(plant, api, page):
    patch(page)
    version = api.get("/health")["show_version"]
    ask(plant, "label", "main:1", "Kick")
    eventually(lambda: api.get("/health")["show_version"] != version)
    said = undo(page)
    once_mended(": acknowledged" in said, said)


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
    once_mended(shown == "3" or "not sent" in page.texts("#outputs")[0], shown)


@pytest.mark.rig
def test_a_double_click_on_mute_mutes(api, page):
    page.go("outputs")
    page.run(CLICK_AT_MS, page.button("Mute array:1"), 0)
    assert ": acknowledged" in outcome_of(page, "Mute")
    page.run(CLICK_AT_MS, page.find("[aria-label='Mute array:1'][aria-pressed=true]"), 200)
    said = outcome_of(page, "")
    once_mended(said.startswith("Mute"), said)


@pytest.mark.rig
def test_outputs_are_found_by_the_name_that_their_row_shows(page):
    page.go("outputs")
    page.shows("#outputs", "array:1")
    page.run(PASTE, page.find("[aria-label='Find receivers']"), "wedge:1")
    said = page.until(lambda: "array:1" not in (text := page.texts("main")[0]) and ("wedge:1" in text or "No receiver" in text) and text)
    once_mended("wedge:1" in said, said)


@pytest.mark.rig
def test_a_recall_in_the_console_tells_of_the_locked_output_that_it_left(api, page):
    save_a_scene_that_feeds_the_wedge(api)
    assert api.send("POST", "/outputs?wait_ms=10000", {"edits": [{"receiver": "wedge", "locked": True}]}).status == 200
    said = recall(page)
    assert ": acknowledged" in said and not api.routes("wedge")
    once_mended("lock" in said, said)


@pytest.mark.rig
def test_a_scene_is_not_named_once_its_recall_is_undone(api, page):
    save_a_scene_that_feeds_the_wedge(api)
    assert ": acknowledged" in recall(page)
    page.shows("#active-scene", "outdoors")
    assert ": acknowledged" in undo(page)
    eventually(lambda: sum(api.get("/health")["routes"].values()) == 1)
    scene = api.get("/health").get("scene")
    once_mended(not scene, scene)


@pytest.mark.rig
def test_a_scene_named_with_two_dots_is_saved_or_plainly_refused(page):
    page.go("patch")
    page.type("[aria-label='Scene name']", "..", Keys.ENTER)
    said = outcome_of(page, "Save")
    once_mended(": acknowledged" in said or "name" in said, said)


@pytest.mark.rig
def test_a_preview_does_not_both_leave_and_remove_a_route(plant, api, tmp_path):
    api.acknowledged(add("keys", "wedge"))
    without = as_file(SHOW.replace(', { name = "keys", from = "guest" }', ""), tmp_path / "without.toml")
    done = plant.ask("show", "diff", without, "--wait", PATIENCE_S)
    said = done.stdout + done.stderr
    assert "It would remove 1 route" in said
    once_mended("leaves alone" not in said, said)


def logged(api, kind):
    return [entry["key"] for entry in api.get("/show-log?last=1000")["entries"] if entry["kind"] == kind]


@pytest.mark.rig
def test_the_show_log_does_not_call_a_cut_over_while_it_lasts(plant, api):
    plant.fault("cut", "link=field-blue.up", "carrier_down=true")
    eventually(lambda: CUT in logged(api, "alarm"))
    plant.fault("cut", "link=field-red.up", "carrier_down=true")
    eventually(lambda: "zone-down field" in logged(api, "alarm"))
    sleep(6)  # An alarm is over once it has not been found for 5 s.
    once_mended(CUT not in logged(api, "cleared"), logged(api, "cleared"))


@pytest.mark.rig
def test_the_show_log_has_the_end_of_an_alarm_that_cleared_while_the_controller_was_off(plant, api, tmp_path):
    key = "node-lost array"
    switch_off(plant, "array")
    eventually(lambda: any(key in log.read_text() for log in (tmp_path / "disks").rglob("*.jsonl")))
    switch_off(plant, "control")
    plant.fault("power-on", "node=array")
    eventually(plant.is_playing)
    plant.fault("power-on", "node=control")
    eventually(api.is_settled)
    sleep(6)
    assert key in logged(api, "alarm") and key not in alarms(plant)
    once_mended(key in logged(api, "cleared"), logged(api, "cleared"))
