"""During a fault and after it, the console names the right cause and hides nothing."""

from browser import Keys
from console_stage import stage, stage_api, stage_page, stage_plant  # noqa: F401
from live import eventually, rig_module, sleep

pytestmark = rig_module("console-alarms")

NOTE_VERDICTS = """
  window.verdicts = new Set();
  new MutationObserver(() => window.verdicts.add(document.querySelector("#verdict").textContent))
    .observe(document.querySelector(".banner"), { subtree: true, childList: true, characterData: true });"""

BLOCK_TELEMETRY = """
  const real = window.fetch;
  window.isBlocked = true;
  window.fetch = (url, options) => (window.isBlocked && url.endsWith("/telemetry") ? Promise.reject(new TypeError("blocked")) : real(url, options));"""


def test_a_controller_that_was_cut_off_goes_from_unknown_to_protected(plant, api, page):
    page.run(NOTE_VERDICTS)
    plant.fault("cut", "node=control", "carrier_down=true", "for=4s")
    sleep(5)
    page.shows("#last-alarm", "control hears nothing")
    page.shows("#verdict", "Protected")
    assert set(page.run("return [...window.verdicts]")) <= {"Unknown", "Protected"}
    assert [each["verdict"] for each in api.get("/show-log")["entries"] if each["kind"] == "verdict"][-2:] == ["unknown", "protected"]


def test_a_storm_of_one_streams_gaps_hides_no_other_gap(plant, api, page):
    plant.fault("cut", "node=box-vocals", "traffic=media", "for=2s")
    eventually(lambda: "Gaps from box-vocals" in str([api.get("/health")["alarms"], api.get("/telemetry")["cleared"]]))
    plant.fault("loss", "node=box-drums", "traffic=media", "share=0.2", "for=7s")
    page.go("devices/desk")
    page.shows("#gaps", "of the streams that had most")
    assert any("lead-vocal" in row and "box-drums" not in row for row in page.texts("#gaps tr"))
    page.go("alarms")
    page.shows("#lately-over", "Gaps from box-drums", 30)
    assert "Gaps from box-vocals" in page.texts("#lately-over")[0]


def test_the_page_is_grey_while_its_clocks_are_old_though_the_verdict_is_fresh(api, page):
    page.open(api.address.geturl() + "#clocks")
    page.shows(".leads", "gm-main")
    page.run(BLOCK_TELEMETRY)
    page.until(lambda: page.texts("#partly-stale") and page.texts("main.stale") and page.texts("#verdict") == ["Protected"])
    page.run("window.isBlocked = false")
    page.find("main:not(.stale)")


def cut_blue_for_good(plant, page):
    """The tests from here on share this fault."""
    plant.fault("cut", "link=field-blue.up", "carrier_down=true")
    page.shows(".banner p", "Cable field-blue.up is cut")
    sleep(3)


def test_no_key_on_the_choice_of_time_shelves_an_alarm(plant, api, page):
    cut_blue_for_good(plant, page)
    page.go("alarms")
    page.find(".alarm select:enabled").send_keys(Keys.DOWN, "1", Keys.UP)
    page.find(".alarm button").send_keys("1")
    page.find("main.overview")
    sleep(1)
    assert [alarm.get("shelved") for alarm in api.get("/health")["alarms"]] == [None]


def test_a_dead_rack_leads_the_verdict_beside_a_cut_cable_and_its_page_has_the_outage(plant, page):
    cut_blue_for_good(plant, page)
    plant.fault("power-off", "node=wedge-2")
    page.shows(".banner p", "wedge-2 is lost (and 1 other fault). 1 route failing")
    sleep(2)
    page.shows(".alarm.unprotected", "Only red now carries 1 route to wedge-1")
    assert "red at fault" not in page.texts("main")[0]
    plant.fault("power-on", "node=wedge-2")
    page.go("devices/wedge-2")
    page.shows("#outage", "It was not heard for about")
    page.shows("#gaps", "the device was not heard")


def test_routes_beyond_two_breaks_are_out_of_sight_and_not_said_to_fail(plant, page):
    cut_blue_for_good(plant, page)
    plant.fault("power-off", "node=core-red")
    page.shows(".banner p", "1 route failing, 1 out of sight")
    page.shows(".alarm", "1 route to wedge-2 cannot be seen, and may be playing")
    assert "1 of the failing routes cannot be seen" in plant.ask("status").stdout
    assert "power" not in page.texts("main")[0]
    plant.fault("power-on", "node=core-red")


def test_a_zone_with_both_uplinks_pulled_may_be_unplugged_and_its_known_cut_stays(plant, page):
    cut_blue_for_good(plant, page)
    plant.fault("cut", "link=field-red.up", "carrier_down=true")
    page.shows(".chip", "wedge-1: no power, or unplugged")
    page.shows(".alarm", "Zone field has lost power, or is unplugged")
    page.shows(".alarm:not(.clearing)", "Cable field-blue.up is cut")
    page.go("map")
    page.type("[type=search]", "field-blue.up")
    page.until(lambda: page.texts("#trees .rack > b") == ["field"])
