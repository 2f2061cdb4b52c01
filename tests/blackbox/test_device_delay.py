"""An apply that changes a device's delay, beside the crew's requests."""

import pytest
from field_plant import SHOW, field_api, field_plant, switch_off  # noqa: F401
from live import eventually, sleep
from patching import add, playing, remove
from test_console_handling import delays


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
    eventually(lambda: api.send("GET", "/requests/waits?wait_ms=0").json["outcome"] != "pending")
    reply = api.send("GET", "/requests/waits").json
    eventually(lambda: plant.route_to("wedge")["played"])
    assert reply["outcome"] == "acknowledged", reply


@pytest.mark.rig
def test_a_route_that_a_file_adds_has_the_delay_that_it_names_though_that_is_the_devices(api):
    assert api.patch(add("keys", "wedge", delay_samples=240)).status == 200
    assert api.patch(remove("wedge")).status == 200
    later = SHOW.replace("route = [", 'route = [{ stream = "main", to = "wedge", delay_samples = 0 }, ')
    assert api.send("PUT", "/show?wait_ms=20000", {"text": later}).status == 200
    assert delays(api) == {1: 0, 2: 0}


@pytest.mark.rig
def test_a_delay_that_a_file_begins_to_name_is_listed_and_set_once(api):
    def file(keys):
        return {"text": SHOW.replace("route = [", 'route = [{ stream = "main", to = "wedge"%s }, ' % keys)}

    def apply_over_the_crews_delay(keys):
        api.acknowledged(add("main", "wedge", delay_samples=240))
        changes = api.send("POST", "/show/diff", file(keys)).json["changes"]
        assert api.send("PUT", "/show?wait_ms=20000", file(keys)).status == 200
        return [it["detail"] for it in changes if it["kind"] == "output"], delays(api)

    assert apply_over_the_crews_delay("") == ([], {1: 240, 2: 240})
    assert apply_over_the_crews_delay(", delay_samples = 0") == (["delay from 5ms to 0ms"] * 2, {1: 0, 2: 0})
    assert apply_over_the_crews_delay(", delay_samples = 0") == ([], {1: 240, 2: 240})
    assert apply_over_the_crews_delay("") == ([], {1: 240, 2: 240})
