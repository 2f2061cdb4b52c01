"""Open bugs, each with a row in docs/known-issues.md. Only a test's last check may fail, and it must until the bug is mended."""

import pytest
from guests import API, GEAR
from pace import at_paces
from product import CORVANE
from test_native_edits import MUSIC, EditedPlant
from test_successor_clients import StillOpen, leader_and_standby

pytestmark = pytest.mark.xfail(reason="an open bug", strict=True, raises=StillOpen)


def once_mended(holds, seen):
    if not holds:
        raise StillOpen(seen)


@at_paces("deadlines")
def test_narrow_activations_that_are_far_ahead_leave_room_for_a_patch(hall):
    gear = GEAR.replace("outputs = 8", 'outputs = 72, link = { rate = "100M" }')
    streams = MUSIC + ', { name = "band-{1..9}", from = "box", channels = 8 }'
    leader, _ = leader_and_standby(EditedPlant(hall, streams, '{ stream = "music", to = "amp" }', gear))
    leader.program.await_that(lambda: "A second controller is running" in str(leader.get("health")))
    for number in range(1, 9):
        assert leader.schedule(8 * number + 1, 3600, f"band-{number}") == 202
    done = leader.machine.run(CORVANE, "route", "add", "band-9:1", "amp:3", "--wait", "1", "--controller", API)
    said = done.stdout + done.stderr
    once_mended("would carry" not in said, said)
