"""The console hides no mute and misleads about none, and says which outputs a gap was on."""

import pytest
from browser import chromium
from live import eventually, running
from patching import Api
from product import CLUB
from test_console_handling import BE_PATIENT
from test_console_mutes import PUT_OFF

pytestmark = [pytest.mark.rig, pytest.mark.xdist_group("console-truth")]
at_both_widths = pytest.mark.parametrize("width", [390, 1280])

IS_UNCOVERED = """
  const box = arguments[0].getBoundingClientRect();
  return [box.top + 2, box.bottom - 2].every((y) => arguments[0].contains(document.elementFromPoint(box.x + box.width / 2, y)));"""


@pytest.fixture(scope="module")
def club(tmp_path_factory):
    with running("up", CLUB, "--disks", tmp_path_factory.mktemp("club")) as plant, chromium() as page:
        api = Api(plant.status()["controllers"][0]["api"])
        eventually(api.is_settled)
        yield plant, api, page


@pytest.fixture
def api(club):
    set_mute(club[1], "*", muted=False)
    return club[1]


@pytest.fixture
def page(club, api):
    page = club[2]
    page.resize(1280, 800)
    page.open(api.address.geturl())
    page.find("main > *")
    page.run(BE_PATIENT)
    page.until(lambda: not page.texts(".banner .mutes"))
    return page


def set_mute(api, receiver, muted=True, **place):
    answer = api.send("POST", "/outputs?wait_ms=10000", {"edits": [{"receiver": receiver, "muted": muted, **place}]})
    assert answer.json["outcome"] == "acknowledged"


def outputs(api, chosen):
    return {(each["receiver"], each["output"]) for each in api.get("/outputs")["outputs"] if chosen(each)}


def muted(api):
    return outputs(api, lambda each: each["muted"])


def search(page, words):
    page.go("outputs")
    page.type("[aria-label='Find receivers']", words)


def mute_these(page):
    page.press("Mute these")
    page.press("Mute now")
    page.shows("#news", ": acknowledged")


@at_both_widths
def test_the_question_is_in_sight_however_far_the_list_is_scrolled(page, api, width):
    page.resize(width, 500)
    search(page, "box-keys")
    page.until(lambda: len(page.texts("#outputs tr")) == 8)
    page.press("Invert box-keys:1")
    page.shows("#news", ": acknowledged")
    assert page.run("return (document.querySelector('main').scrollTop = 200, document.querySelector('main').scrollTop)") > 100
    page.run("arguments[0].click()", page.button("Mute these"))
    assert page.run(IS_UNCOVERED, page.find(".confirmation p")) and page.run(IS_UNCOVERED, page.button("Mute now"))
    assert "acknowledged" not in page.texts("#news")[0]
    page.press("Mute now")
    eventually(lambda: muted(api) == {("box-keys", n) for n in range(1, 9)})


def test_a_streams_name_mutes_the_outputs_that_play_it_and_not_the_box_that_sends_it(page, api):
    search(page, "drums")
    mute_these(page)
    assert muted(api) == outputs(api, lambda each: each["stream"] == "drums") and len(muted(api)) == 16
    assert len(page.texts("#outputs tr")) == 16
    page.press("Receivers with that name")
    page.until(lambda: page.texts("#outputs td:first-child") == [f"box-drums:{n}" for n in range(1, 9)])


def test_a_zones_name_mutes_the_whole_zone(page, api):
    search(page, "stage")
    mute_these(page)
    on_stage = {each["name"] for each in api.get("/show")["devices"] if each["zone"] == "stage"}
    wanted = outputs(api, lambda each: each["receiver"] in on_stage and each["kind"] == "audio")
    assert muted(api) == wanted and ("wedge-1", 1) in wanted


def test_a_reload_that_drops_a_mute_says_so_until_that_is_dismissed(page, api):
    search(page, "bar-amp")
    page.run(PUT_OFF, '"muted":true', api.get("/log")["ticket"])
    page.press("Mute bar-amp:1")
    page.shows("#news", "it will be sent again")
    assert page.run("return !dispatchEvent(new Event('beforeunload', { cancelable: true }))")
    for _ in range(2):
        page.driver.refresh()
        page.shows("#unfinished", "Mute bar-amp:1")
    page.press("Dismiss")
    search(page, "bar-amp")
    page.press("Mute bar-amp:1")
    page.shows("#news", ": acknowledged")
    page.driver.refresh()
    page.find("main > *")
    assert not page.texts("#unfinished")


@at_both_widths
def test_a_racks_page_the_patch_and_the_overview_say_what_is_muted(page, api, width):
    page.resize(width, 800)
    top = page.find("main").rect["y"]
    set_mute(api, "field-array", output=2)
    page.shows(".banner .mutes", "1 output muted")
    assert page.find("main").rect["y"] == top
    page.shows(".zone h2", "1 output muted")
    page.shows(".zone .chip", "field-array1 muted")
    page.go("devices/field-array")
    page.shows("#routes", "2 muted")
    set_mute(api, "*")
    page.shows("#mutes", "all muted")
    page.shows("#routes .is-muted", "muted")
    page.choose_crosspoint("main", "field-array")
    page.shows("#crosspoint", "muted")
    page.go("overview")
    page.until(lambda: "well" not in "".join(each for each in page.texts(".zone h2") if not each.startswith("machine-room")))
    assert page.run("return document.documentElement.scrollWidth") == width


def test_what_is_muted_can_be_listed_and_every_output_can_be_reached(page, api):
    set_mute(api, "field-delay", output=2)
    page.find(".banner .mutes").click()
    page.until(lambda: page.texts("#outputs td:first-child") == ["field-delay:2"])
    page.press("Only muted")
    total = api.get("/outputs")["total"]
    page.press(f"Show more: {total - 64} outputs left")
    page.until(lambda: len(page.texts("#outputs tr")) == total)


def test_a_gap_names_all_its_outputs_and_leads_to_its_alarm(club, page):
    page.go("devices/field-array")
    club[0].fault("cut", "link=field-*.up", "for=2s")
    page.shows("#gaps [data-heading=output]", "1–2", 60)
    title = page.until(lambda: page.texts("#gaps a[href='#alarms']"))[0]
    page.go("alarms")
    page.shows("main", title)
