"""A version of the show meets a waiting swap, a level or a rack that is out of reach.

The checker passes each honest night, and catches the nearest dishonest one.
"""

import pytest
from forgery import SECOND
from test_check_requests import SHOW, id_at, night, off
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


def ended_at(honest, asked_at):
    request = id_at(honest, asked_at)
    return min(reply[0] for reply in honest.find("control", "reply") if reply[2] == request and reply[4] != "pending") / SECOND


def test_a_version_that_takes_the_crews_backup_away_waits_for_the_first_source(tmp_path):
    events = [
        '{ at = "2s", do = "swap-route", node = "amp", output = 1, stream = "dj" }',
        '{ at = "3s", do = "backup-route", node = "amp", output = 1, stream = "click" }',
        '{ at = "4s", for = "5s", do = "cut", node = "wedge", traffic = "audio" }',
        APPLY % (6, "less"),
    ]
    assert ended_at(night(tmp_path, *events, **BACKED_UP | {"show": WITH_GUEST}), 6) > 9


EXCHANGED = SHOW.replace('name = "mix"', 'was = "mix", name = "click" ').replace('name = "click",', 'was = "click", name = "mix",')
THEN_REMOVED = {"exchanged": EXCHANGED.replace('stream = "mix"', 'stream = "click"'), "gone": SHOW.replace('["amp", "wedge"]', '"wedge"')}
OUT_OF_REACH = ['{ at = "3s", for = "7s", do = "cut", node = "amp", traffic = "control" }', APPLY % (5, "exchanged")]


def test_a_version_that_reuses_a_name_still_waits_for_a_rack_that_the_next_one_removes(tmp_path):
    assert ended_at(night(tmp_path, *OUT_OF_REACH, APPLY % (7, "gone"), **THEN_REMOVED), 5) > 10


def test_unless_the_crew_then_says_that_the_rack_is_off(tmp_path):
    forged = night(tmp_path, *OUT_OF_REACH, APPLY.replace("}", ", switched_off = true }") % (7, "gone"), **THEN_REMOVED)
    assert ended_at(forged, 5) < 8


@pytest.mark.parametrize("when", ["in its first sound", "once they have the show"])
def test_a_file_that_has_lost_a_was_excuses_no_wrong_content(tmp_path, when):
    renamed = SHOW.replace('name = "mix"', 'name = "main", was = "mix"').replace('stream = "mix"', 'stream = "main"')
    lost = SHOW.replace("stream = [", 'stream = [{ name = "main", from = "desk", channels = 1 }, ')
    restarts = [off(4, 0.5, node, ', disk = "empty", show = "lost.toml"') for node in ("gm", "desk", "amp", "wedge")]
    forged = night(tmp_path, APPLY % (3, "renamed"), off(4, 5, "control"), *restarts, renamed=renamed, lost=lost)
    assert forged.find("conductor", "show-mistake")
    forged.find("amp", "played", 5 if "first" in when else 10)[0][6] = "wrong"
    assert_caught(forged, "wrong content")


def test_a_backup_is_not_owed_only_while_its_rack_can_have_no_table(tmp_path):
    frozen = '{ at = "3s", for = "6s", do = "freeze", node = "control" }'
    show = WITH_GUEST.replace('stream = "mix",', 'stream = "dj", backup = "mix",').replace('to = ["amp", "wedge"]', 'to = "amp"')
    forged = night(tmp_path, frozen, off(3, 10, "wedge"), off(3.5, 0.5, "amp", ', disk = "empty"'), show=show)
    forged.remove("conductor", [each for each in forged.records("conductor") if {"freeze", "fault-ended"} & set(each)])
    assert forged.check().report["avoidable_gaps"] > 3000


@pytest.mark.parametrize("less", [NARROW, THEN_REMOVED["gone"]], ids=["the output", "its node"])
def test_a_muted_tail_stays_silent_though_an_output_is_removed_and_added_again(tmp_path, less):
    show = ON_SECOND.replace("output = 2", 'output = 2, delay = "2s"')
    mute = '{ at = "3s", do = "set-outputs", node = "amp", output = 2, channels = 1, muted = true }'
    honest = night(tmp_path, mute, APPLY % (6, "less"), APPLY % (6.5, "more"), show=show, less=less, more=SHOW)
    unmuted = [level[0] for level in honest.find("amp", "level", 4) if level[2:4] == [1, 0]]
    assert 8 < unmuted[0] / SECOND < 8.5
