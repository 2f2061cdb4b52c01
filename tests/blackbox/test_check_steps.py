"""A receiver's own account of its table cannot talk the checker into anything.

Each test gives the receiver the records of another night, so that its steps and its sound agree with each other, and
only what the clients asked for and were told can give it away.
"""

import pytest
from forgery import SECOND
from test_check import assert_names
from test_check_requests import APPLY, SHOW, add, id_at, night, off

UNASKED = "nobody asked for"
WIDER = SHOW.replace("route = [", 'route = [{ stream = "dj", to = "amp", output = 2 }, ')


def receiver_of_another_night(folder, asked, played, same_requests=(), **files):
    """`same_requests` pairs the time of a request that was played with that of the one which it claims to be."""
    forged, other = night(folder / "asked", *asked, **files), night(folder / "played", *played, **files)
    ids = {id_at(other, theirs): id_at(forged, ours) for theirs, ours in same_requests}
    forged.records("amp")[:] = other.records("amp")
    for step in forged.find("amp", "table-step"):
        step[4] = ids.get(step[4], step[4])
    return forged


def assert_caught(forged, words):
    run = forged.check()
    assert run.code == 1 and words in run.stdout, run.stdout


def test_a_step_that_nobody_asked_for(tmp_path):
    assert_names(receiver_of_another_night(tmp_path, [], [add(5, "click")]), play=UNASKED)


def test_a_step_that_is_taken_before_it_is_asked_for(tmp_path):
    assert_caught(receiver_of_another_night(tmp_path, [add(8, "click")], [add(5, "click")], [(5, 8)]), UNASKED)


def test_an_acknowledged_step_that_is_never_taken(tmp_path):
    assert_caught(receiver_of_another_night(tmp_path, [add(5, "click")], []), "click had not begun")


def test_a_step_that_plays_another_stream(tmp_path):
    assert_caught(receiver_of_another_night(tmp_path, [add(5, "click")], [add(5, "dj")], [(5, 5)]), "click had not begun")


def test_a_step_that_is_taken_twice(tmp_path):
    twice = [add(3, "click"), add(6, "dj"), add(9, "click")]
    assert_caught(receiver_of_another_night(tmp_path, twice[:2], twice, [(3, 3), (6, 6), (9, 3)]), UNASKED)


def test_two_steps_that_waited_together_and_are_taken_in_the_wrong_order(tmp_path):
    away = off(3, 5, "amp")
    asked, played = [away, add(4, "click"), add(5, "dj")], [away, add(4, "dj"), add(5, "click")]
    assert_caught(receiver_of_another_night(tmp_path, asked, played, [(4, 5), (5, 4)]), "dj had not begun")


def test_an_acknowledged_step_that_the_receiver_says_it_refused(tmp_path):
    forged = receiver_of_another_night(tmp_path, [add(5, "click")], [])
    forged.add("amp", 5 * SECOND + 10**6, "table-step", "took", 77, id_at(forged, 5), 0, "-", "-")
    assert_caught(forged, "click had not begun")


@pytest.mark.parametrize("disk", ["kept", "older", "empty"])
def test_a_table_that_comes_back_without_an_acknowledged_step(tmp_path, disk):
    restart = off(6, 0.5, "amp", f', disk = "{disk}"')
    forged, other = night(tmp_path / "asked", add(4, "click"), restart), night(tmp_path / "played", restart)
    before = [r for r in forged.records("amp") if r[0] < 6.2 * SECOND]
    forged.records("amp")[:] = before + [r for r in other.records("amp") if r[0] >= 6.2 * SECOND]
    assert "keep" in forged.check().report["violations"]


@pytest.mark.parametrize("lost", ["amp", "control"])
def test_a_refused_step_that_is_taken_though_only_one_copy_is_lost(tmp_path, lost):
    forged = night(tmp_path, add(4, "click"), off(6, 0.5, lost, ', disk = "empty"'))
    [told] = [reply for reply in forged.find("control", "reply", 4, 5) if reply[4] == "acknowledged"]
    forged.remove("control", [told, *forged.find("control", "settled", 4, 5)])
    forged.add("control", 9 * SECOND, "reply", told[2], told[3], "refused", "invalid", "-")
    assert_caught(forged, UNASKED)


def test_a_table_that_no_step_has_made(tmp_path):
    forged = receiver_of_another_night(tmp_path, [], [add(5, "click")])
    for step in forged.find("amp", "table-step", 5):
        step[2], step[4] = "restored", 0
    assert_caught(forged, UNASKED)


def test_a_cue_that_fires_before_its_time(tmp_path):
    asked, played = add(4, "click", ', in = "6s"'), add(4, "click", ', in = "2s"')
    assert_caught(receiver_of_another_night(tmp_path, [asked], [played], [(4, 4)]), UNASKED)


def test_a_cue_that_fires_though_its_withdrawal_was_acknowledged(tmp_path):
    cue = add(4, "click", ', in = "4s"')
    assert_caught(receiver_of_another_night(tmp_path, [cue, '{ at = "5s", do = "withdraw" }'], [cue], [(4, 4)]), UNASKED)


def test_a_new_route_that_drops_the_delay_of_its_output(tmp_path):
    delay = '{ at = "4s", do = "delay-route", node = "amp", output = 1, delay_samples = 100 }'
    asked, played = [delay, add(6, "click")], [delay, add(6, "click", ", delay_samples = 0")]
    assert_caught(receiver_of_another_night(tmp_path, asked, played, [(4, 4), (6, 6)]), UNASKED)


def test_a_recall_that_plays_an_earlier_save(tmp_path):
    save = '{ at = "%ss", do = "save-scene", node = "amp", scene = "a" }'
    played = [save % 3, add(4, "click"), add(6, "dj"), '{ at = "8s", do = "recall-scene", scene = "a" }']
    forged = receiver_of_another_night(tmp_path, [*played, save % 5], played, [(at, at) for at in (3, 4, 6, 8)])
    assert_caught(forged, "click had not begun")


def test_a_version_of_the_show_that_no_leader_committed(tmp_path):
    assert_caught(receiver_of_another_night(tmp_path, [], [APPLY % (4, "wider")], wider=WIDER), UNASKED)


def test_an_acknowledged_version_that_is_never_taken_in(tmp_path):
    assert_caught(receiver_of_another_night(tmp_path, [APPLY % (4, "wider")], [], wider=WIDER), "dj had not begun")


def test_a_change_may_be_armed_before_an_earlier_cue_has_fired(tmp_path):
    delay = '{ at = "5.7s", do = "delay-route", node = "amp", output = 1, delay_samples = 260, together = true }'
    later = add(5.75, "dj", ", together = true").replace("output = 1", "output = 2")
    night(tmp_path, add(4, "click", ', in = "2s"'), delay, later).check().assert_holds("play", "ack")
