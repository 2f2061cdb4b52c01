"""A removed node or a lost disk excuses only what went with it. Each test plants a violation beside that."""

import pytest
from forgery import SECOND
from test_check_requests import SHOW, add, night, off
from test_check_steps import assert_caught, receiver_of_another_night
from test_check_versions import APPLY, THEN_REMOVED, trim

ADDED_AGAIN = [APPLY % (5, "gone"), APPLY % (7, "back")]
FILES = THEN_REMOVED | {"back": SHOW}


def mute(at, muted):
    return f'{{ at = "{at}s", do = "set-outputs", node = "amp", output = 1, channels = 1, muted = {muted} }}'


def test_a_node_that_is_added_again_owes_what_is_acknowledged_afterwards(tmp_path):
    assert_caught(receiver_of_another_night(tmp_path, [*ADDED_AGAIN, add(10, "click")], ADDED_AGAIN, **FILES), "click had not begun")


def test_that_node_may_not_keep_the_level_of_the_one_that_was_removed(tmp_path):
    forged = night(tmp_path, trim(3, 1), *ADDED_AGAIN, **FILES)
    forged.remove("amp", forged.find("amp", "level", 7))
    assert_caught(forged, "was at -20 dB")


def test_that_node_has_no_level_while_it_waits_for_its_first_table(tmp_path):
    events = [mute(3, "true"), *ADDED_AGAIN]
    placed = night(tmp_path / "first", *events, **FILES).find("amp", "place", 7)[-1][0]
    cut = f'{{ at = "{placed}ns", for = "4s", do = "cut", node = "amp", traffic = "control" }}'
    forged = night(tmp_path / "second", *events, cut, **FILES)
    [started] = forged.find("amp", "started", 7, 11)
    forged.add("amp", started[0] + SECOND // 2, "level", 0, 0, -2000, 0, started[-1] + 24_000, 480)
    assert_caught(forged, "was at -20 dB")


@pytest.mark.parametrize("lost_at", [3, 6])
def test_a_lost_disk_lets_no_mute_outlast_its_unmute(tmp_path, lost_at):
    forged = night(tmp_path, mute(5, "true"), off(lost_at, 0.5, "amp", ', disk = "empty"'), mute(10, "false"))
    [unmute] = forged.find("amp", "level", 10)
    unmute[0] += SECOND // 2
    unmute[6] += 24_000
    assert_caught(forged, "was muted, unlike its table")


def test_a_new_mute_must_still_be_quick_after_a_lost_store(tmp_path):
    forged = night(tmp_path, off(3, 0.5, "control", ', disk = "empty"'), mute(10, "true"))
    [level] = forged.find("amp", "level", 10)
    level[0] += SECOND // 2
    level[6] += 24_000
    assert_caught(forged, "was not silent")
