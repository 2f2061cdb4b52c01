"""Open bugs, each with a row in docs/known-issues.md. Only a test's last check may fail, and it must until the bug is mended."""

import pytest
from field_plant import SHOW, field_api, field_plant, switch_off  # noqa: F401
from guests import API, GEAR
from live import eventually, sleep
from pace import at_paces
from patching import add, playing
from product import CORVANE
from test_console_handling import delays
from test_native_edits import MUSIC, EditedPlant
from test_successor_clients import StillOpen, leader_and_standby

pytestmark = pytest.mark.xfail(reason="an open bug", strict=True, raises=StillOpen)


def once_mended(holds, seen):
    if not holds:
        raise StillOpen(seen)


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
