"""Forecasts, previews and the show log say what is so."""

import pytest
from field_plant import SHOW, field_api, field_plant, switch_off  # noqa: F401
from live import PATIENCE_S, eventually, sleep
from patching import add, ask
from product import as_file
from test_what_if import CUT, alarms, named


@pytest.mark.rig
def test_what_if_considers_a_change_that_is_armed(plant, api):
    eventually(lambda: named(plant, "power-off", "node=box").get("silent") == ["array"])
    assert api.patch(add("keys", "wedge"), at="2027-01-15T08:30:00Z", wait_ms=0).status == 202
    eventually(lambda: [change["armed"] for change in api.get("/armed")["changes"]] == [["wedge"]])
    said = ask(plant, "what-if", "power-off", "node=guest")
    assert "might go silent" in said and "after an armed change, the sender stops" in said, said


@pytest.mark.rig
def test_an_alarm_is_shelved_for_minutes_as_the_help_shows(plant):
    eventually(lambda: "no-backup" in alarms(plant))
    done = plant.ask("alarm", "shelve", "no-backup", "--for", "30min", "--wait", PATIENCE_S)
    assert done.returncode == 0 or "30min" in done.stderr
    assert done.returncode == 0, done.stderr


@pytest.mark.rig
def test_a_preview_does_not_both_leave_and_remove_a_route(plant, api, tmp_path):
    api.acknowledged(add("keys", "wedge"))
    without = as_file(SHOW.replace(', { name = "keys", from = "guest" }', ""), tmp_path / "without.toml")
    done = plant.ask("show", "diff", without, "--wait", PATIENCE_S)
    said = done.stdout + done.stderr
    assert "It would remove 1 route" in said
    assert "leaves alone" not in said, said


def logged(api, kind):
    return [entry["key"] for entry in api.get("/show-log?last=1000")["entries"] if entry["kind"] == kind]


@pytest.mark.rig
def test_the_show_log_does_not_call_a_cut_over_while_it_lasts(plant, api):
    plant.fault("cut", "link=field-blue.up", "carrier_down=true")
    eventually(lambda: CUT in logged(api, "alarm"))
    plant.fault("cut", "link=field-red.up", "carrier_down=true")
    eventually(lambda: "zone-down field" in logged(api, "alarm"))
    sleep(6)  # An alarm is over once it has not been found for 5 s.
    assert CUT not in logged(api, "cleared"), logged(api, "cleared")
    assert CUT in logged(api, "hidden")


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
    eventually(lambda: key in logged(api, "cleared"))
    assert key in logged(api, "alarm") and key not in alarms(plant)
