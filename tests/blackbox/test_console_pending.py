"""In the console, what is pending or has failed never looks done, and what is about to be lost is named first."""

from browser import Keys
from console_stage import SHOW, be_patient, set_outputs, stage, stage_api, stage_page, stage_plant  # noqa: F401
from live import eventually, rig_module, sleep
from patching import add, ask, remove
from product import as_file
from test_console_answers import outcome_of, recall, undo
from test_console_handling import IS_IN_SIGHT, TOO_WIDE, save
from test_console_mutes import PLACES_OF_CONTROLS

pytestmark = rig_module("console-pending")

NOTE_PAINTED_WORDS = """
  const real = CanvasRenderingContext2D.prototype.fillText;
  window.painted = [];
  CanvasRenderingContext2D.prototype.fillText = function (...all) { return window.painted.push(all[0]), real.apply(this, all); };"""

NOTE_READS_OF_THE_LOG = """
  const real = window.fetch;
  window.fetch = (url, options) => ((window.hasReadTheLog ||= url.includes("/log?after=")), real(url, options));"""

CROWD_THE_PAGE = """
  const add = (to, words) => document.querySelector(to).appendChild(Object.assign(document.createElement("span"), { textContent: words }));
  const added = [add("#news", "it waits, ".repeat(80)), add("h1", "A long name ".repeat(3)), add("header", "Scene one")];
  const undo = () => added.forEach((it) => it.remove());"""

LOSE_CHANGES = """
  const real = window.fetch;
  window.fetch = (url, options) => (options?.body && !window.isBack ? Promise.reject(new TypeError("gone")) : real(url, options));"""


def sources(api, receiver):
    return [(each["stream"], each["channel"]) for each in api.get(f"/outputs?receiver={receiver}")["outputs"]]


def arm(plant, api, name, *words):
    plant.ask(*words, "--wait", "0", "--id", name)
    eventually(lambda: any(each["id"] == name and each["armed"] for each in api.get("/armed")["changes"]))


def test_changes_that_wait_for_a_dead_rack_are_shown_with_every_view_and_after_a_reload(plant, api, page):
    plant.fault("power-off", "node=wedge-2")
    page.shows(".alarm", "wedge-2 is lost")
    page.choose_crosspoint("main", "wedge-2")
    page.press("Patch to output 3–4")
    page.shows(".patched > .state", "pending")
    page.go("outputs/wedge-2")
    page.button("Mute wedge-2:1")
    places = page.run(PLACES_OF_CONTROLS)
    page.press("Mute wedge-2:1")
    page.shows(".long-wait", "Mute wedge-2:1")
    assert page.run(PLACES_OF_CONTROLS) == places
    page.choose_crosspoint("main", "bar-amp")
    page.press("Patch to output 3–4")
    page.shows("#news", "bar-amp 3–4: acknowledged")
    for _ in "before", "after":
        page.go("overview")
        page.until(lambda: ["wedge-2" in each for each in page.texts(".long-wait")] == [True, True])
        assert not page.texts("#unfinished")
        page.driver.refresh()
        be_patient(page)
    page.find(".long-wait")
    plant.fault("power-on", "node=wedge-2")
    page.until(lambda: not page.texts("#notices > *"))
    api.acknowledged(remove("wedge-2", 3), remove("bar-amp", 3))
    set_outputs(api, "wedge-2", muted=False)


def test_changes_that_no_controller_answers_can_be_given_up_from_any_view(api, page):
    set_outputs(api, "bar-amp", muted=True)
    last = api.get("/log")["last"]
    page.go("outputs/bar-amp")
    page.find("[aria-label='Mute bar-amp:1'][aria-pressed=true]")
    page.run(LOSE_CHANGES)
    page.press("Invert bar-amp:1")
    page.press("Mute bar-amp:1")
    page.go("overview")
    page.until(lambda: len(page.texts(".long-wait button")) == 2)
    page.shows(".long-wait", "“Unmute bar-amp:1” waits: an earlier change")
    page.run("[...document.querySelectorAll('.long-wait button')].forEach((it) => it.click())")
    page.until(lambda: page.run("return onbeforeunload === null"))
    page.run("window.isBack = true")
    sleep(1)
    assert api.get("/log")["last"] == last and not page.texts(".long-wait")
    set_outputs(api, "bar-amp", muted=False)


def test_an_armed_patch_says_that_a_lock_will_stop_it(plant, api, page):
    arm(plant, api, "later", "route", "add", "main", "bar-amp:1", "--at", "+1h")
    page.go("patch")
    page.shows("#armed", "Armed at bar-amp")
    set_outputs(api, "bar-amp", output=1, locked=True)
    page.shows("#armed", "It will not switch in full: output 1 of bar-amp is locked")
    assert "but output 1 of bar-amp is locked" in plant.ask("armed", "list").stdout
    set_outputs(api, "bar-amp", locked=False)
    page.until(lambda: "locked" not in page.texts("#armed")[0])
    ask(plant, "armed", "withdraw", "later")


def test_an_armed_patch_that_a_lock_stopped_says_why_with_every_view(plant, api, page):
    page.run(NOTE_READS_OF_THE_LOG)
    page.until(lambda: page.run("return window.hasReadTheLog"))
    arm(plant, api, "soon", "route", "add", "main", "bar-amp:1", "--at", "+12s")
    set_outputs(api, "bar-amp", output=1, locked=True)
    page.shows(".failed-changes", "output 1 of bar-amp is locked", 30)
    page.press("Dismiss")
    page.go("alarms")
    page.shows("#show-log", "superseded, bar-amp: output 1 of bar-amp is locked")
    set_outputs(api, "bar-amp", locked=False)


def test_undo_of_a_recall_takes_back_all_but_the_locked_outputs(api, page):
    save(api, "early")
    api.acknowledged(add("main", "bar-amp"), add("bar", "wedge-1"))
    before = sources(api, "*")
    set_outputs(api, "bar-amp", output=1, locked=True)
    assert ": acknowledged" in recall(page) and sources(api, "bar-amp")[:2] == [("main", 1), ("bar", 2)]
    assert undo(page) == "Undo “Recall early”: acknowledged" and sources(api, "*") == before

    assert ": acknowledged" in recall(page)
    set_outputs(api, "wedge-1", output=2, locked=True)
    assert "but for the locked wedge-1:2: acknowledged" in undo(page)
    assert sources(api, "wedge-1")[:2] == [("bar", 1), ("main", 2)] and sources(api, "bar-amp")[:2] == [("main", 1), ("main", 2)]
    set_outputs(api, "*", locked=False)
    api.acknowledged(add("bar", "bar-amp"), add("main", "wedge-1"))
    assert api.send("DELETE", "/scenes/early?wait_ms=10000", {}).status == 200


def test_the_consent_to_an_apply_is_beside_the_routes_that_will_go(api, page, tmp_path):
    api.acknowledged(*(add("lead-vocal", "desk", n) for n in range(4, 9)), add("bar", "wedge-1", 3))
    page.go("show")
    smaller = SHOW.replace('["main", "bar"]', '"main"').replace('  { stream = "bar", to = "bar-amp" },\n', "")
    page.find("[accept='.toml']").send_keys(str(as_file(smaller, tmp_path / "smaller.toml")))
    page.shows(".decision", "Yes, remove those 2 routes")
    assert page.run("return document.querySelector('.decision').previousElementSibling.contains(document.querySelector('#removals'))")
    assert "lead-vocal" in page.texts("#live-differences")[0] and not page.find("#live-differences").is_displayed()
    api.acknowledged(remove("desk", 4, channels=5), remove("wedge-1", 3))


def test_a_preview_names_the_armed_change_that_it_would_drop(plant, api, page, tmp_path):
    backup = as_file(api.send("GET", "/backup").body.decode(), tmp_path / "early.backup")
    ask(plant, "stream", "add", "guest", "--from", "box-drums")
    arm(plant, api, "guest", "route", "add", "guest", "bar-amp:1", "--at", "+1h")
    page.go("show")
    page.find("[accept='.toml']").send_keys(str(as_file(SHOW, tmp_path / "show.toml")))
    page.shows("#removals", "an armed change")
    page.find("#backup [type=file]").send_keys(str(backup))
    page.shows("#backup", "armed")
    page.press("Restore now")
    page.shows("#backup", "backup: acknowledged")
    eventually(lambda: not api.get("/armed")["changes"])
    assert sources(api, "bar-amp")[:2] == [("bar", 1), ("bar", 2)]


def test_an_import_in_the_console_replaces_nothing_that_its_sheet_leaves_out(api, page, tmp_path):
    before = api.routes()
    header = api.send("GET", "/sheet").body.decode("utf-8-sig").splitlines()[0]
    page.go("show")
    page.find("#sheet [type=file]").send_keys(str(as_file(header + "\nwedge-1,4,lead-vocal,1\n", tmp_path / "one.csv")))
    page.press("Import now")
    page.shows("#sheet", "csv: acknowledged")
    assert api.routes() == before | {("wedge-1", 4, "lead-vocal")}
    api.acknowledged(remove("wedge-1", 4))


def test_the_matrix_the_map_and_the_list_of_devices_mark_a_muted_rack(api, page):
    page.run(NOTE_PAINTED_WORDS)
    page.choose_crosspoint("bar", "bar-amp")
    assert "mute" not in page.run("return window.painted")
    set_outputs(api, "bar-amp", output=2, muted=True)
    page.until(lambda: "mute" in page.run("return window.painted"))
    page.find(".matrix").send_keys("R")
    page.until(lambda: "2 ← bar 2" in page.run("return window.painted"))
    for place, part, words in ("map", ".chip", "bar-amp1 muted"), ("devices", "#devices a", "bar-amp1 muted"), ("devices/bar-amp", "#mutes", "output 2 muted"):
        page.go(place)
        page.shows(part, words)
    set_outputs(api, "bar-amp", muted=False)


def test_a_refused_label_stays_in_its_field_with_its_reason_in_sight(page):
    page.resize(1440, 400)
    page.go("devices/desk")
    page.type("[aria-label='desk output 1']", "x" * 300, Keys.ENTER)
    page.shows("#labels [role=status]", "not acknowledged")
    assert page.find("[aria-invalid=true]").get_attribute("value") == "x" * 300
    assert page.run(IS_IN_SIGHT, page.find("#labels [role=status]"))


def test_a_part_of_a_streams_name_offers_the_outputs_that_play_it(page):
    page.go("outputs")
    for words, listed in ("vocal", ["desk:1"]), ("wedge-1", [f"wedge-1:{n}" for n in range(1, 5)]), ("lead vocal", ["desk:1"]):
        page.type("[aria-label='Find receivers']", words)
        page.until(lambda listed=listed: page.texts("#outputs td:first-child") == listed)
    page.press("Mute these")
    page.shows(".confirmation", "every output that plays lead-vocal")


def test_a_long_reply_or_a_new_count_in_the_header_moves_no_control(page):
    for width in 1000, 1200, 1440:
        page.resize(width, 800)
        for view in "outputs/desk", "patch":
            page.go(view)
            page.find("#outputs tr, .scene")
            places = page.run(PLACES_OF_CONTROLS)
            assert page.run(CROWD_THE_PAGE + PLACES_OF_CONTROLS.replace("return", "const places =") + "return undo(), places") == places


def test_a_phone_on_its_side_has_every_button_and_each_view_begins_at_its_top(page):
    page.resize(720, 360)
    page.go("outputs/desk")
    page.press("Watch desk:8")
    assert ": acknowledged" in outcome_of(page, "Watch")
    assert page.run(TOO_WIDE) == [] and page.run("return document.querySelector('main').scrollTop") > 0
    page.find("[aria-label='Watch desk:8'][aria-pressed=true]")
    page.press("Watch desk:8")
    assert ": acknowledged" in outcome_of(page, "Unwatch")
    page.go("overview")
    assert page.run("return document.querySelector('main').scrollTop") == 0
