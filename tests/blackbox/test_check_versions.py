"""A version of the show meets a waiting swap or a level.

The checker passes each honest night, and catches the nearest dishonest one.
"""

from test_check_requests import SHOW, night, off
from test_check_steps import UNASKED, assert_caught, receiver_of_another_night

APPLY = '{ at = "%ss", do = "apply-show", file = "%s.toml", remove_routes = true }'
CLICK = '{ name = "click", from = "desk", channels = 1 }, '
WITH_GUEST = SHOW.replace('name = "dj", from = "desk"', 'name = "dj", from = "wedge"')
BACKED_UP = {"show": WITH_GUEST.replace('stream = "mix",', 'stream = "mix", backup = "click",'), "less": WITH_GUEST.replace(CLICK, "")}
WAITING_SWAP = [off(3, 8, "wedge"), '{ at = "4s", do = "swap-route", node = "amp", output = 1, stream = "dj" }']
ON_SECOND = SHOW.replace("output = 1", "output = 2")
NARROW = SHOW.replace("outputs = 2", "outputs = 1")


def trim(at, output):
    return f'{{ at = "{at}s", do = "set-outputs", node = "amp", output = {output}, channels = 1, gain_db = -20 }}'


def test_a_route_that_plays_on_under_a_swap_loses_its_backup_only_to_a_version(tmp_path):
    assert_caught(receiver_of_another_night(tmp_path, WAITING_SWAP, [*WAITING_SWAP, APPLY % (6, "less")], **BACKED_UP), UNASKED)


def test_that_version_needs_the_crews_consent(tmp_path):
    backup = '{ at = "2.5s", do = "backup-route", node = "amp", output = 1, stream = "click" }'
    forged = night(tmp_path, backup, *WAITING_SWAP, APPLY.replace("true", "false") % (6, "less"), **BACKED_UP | {"show": WITH_GUEST})
    assert "would-remove" in forged.find("control", "reply", 6, 7)[-1]


def test_an_output_that_a_version_removes_keeps_its_level_until_its_route_stops(tmp_path):
    forged = night(tmp_path, trim(4, 2), APPLY % (6, "narrow"), show=ON_SECOND, narrow=NARROW.replace('stream = "mix"', 'stream = "dj"'))
    [taken] = [step for step in forged.find("amp", "table-step", 6) if step[2] == "took-show"]
    [stopped] = forged.find("amp", "stopped", 6)
    forged.add("amp", (taken[0] + stopped[0]) // 2, "level", 1, 0, 0, 0, stopped[3], 0)
    assert_caught(forged, "was at 0 dB")
