"""Late steps of tables and stores. Each honest night stands beside the nearest dishonest one."""

import pytest
from forgery import SECOND, Forgery
from product import rehearse
from test_check_edges import EMPTY, answer_at, last_word
from test_check_lost_copies import mute
from test_check_mixed_nights import leave_out_amp
from test_check_rare_nights import WITHOUT_AMP
from test_check_requests import SHOW, add, end_as, forget_requests, id_at, night, off
from test_check_restores import crew
from test_check_steps import UNASKED, assert_caught
from test_check_versions import APPLY, CLICK, WITH_GUEST

AWAY = crew(3, "cut", ', for = "7s", node = "amp", traffic = "control"')


@pytest.mark.parametrize("is_taken_again", [True, False])
def test_a_mute_that_both_copies_have_lost_may_come_early_only_if_it_is_taken_again(tmp_path, is_taken_again):
    forged = night(tmp_path, mute(3, "true"), off(5, 0.5, "amp", EMPTY), off(5, 0.5, "control", EMPTY), mute(11, "true"))
    [took] = [step for step in forged.find("amp", "table-step", 11) if step[2] == "took"]
    if is_taken_again:
        took[4] = id_at(forged, 3)
    forget_requests(forged, 11, 12)
    [level] = forged.find("amp", "level", 11)
    level[0] -= SECOND
    level[6] -= 48_000
    if is_taken_again:
        forged.check().assert_holds("play", "ack", "keep")
    else:
        assert_caught(forged, "was muted, unlike its table")


@pytest.mark.parametrize("leader", ["control", "other"])
def test_a_rack_takes_only_the_try_of_the_store_that_it_has_attached_to(tmp_path, leader):
    show = SHOW.replace('name = "control"', 'name = ["control", "other"]')
    forged = night(tmp_path, off(0.3, 2, "other"), add(9, "click"), show=show)
    forged.add("conductor", 0, "separate-stores")
    request = id_at(forged, 9)
    end_as(forged, request, "superseded")
    forged.add("other", 9 * SECOND - 1, *forged.find("control", "request")[0][1:])
    forged.add("other", 9 * SECOND - 1, "reply", request, 0, "pending", "-", "-")
    [uid] = [node["uid"] for node in forged.manifest["show"]["nodes"] if node["name"] == leader]
    for step in forged.find("amp", "table-step"):
        step[7] = "-"
        if step[2] == "other" and step[4] != 0:
            step[4] = uid
    if leader == "control":
        assert UNASKED not in forged.check().stdout
    else:
        assert_caught(forged, UNASKED)


@pytest.mark.parametrize("drops_its_route", [None, "it", "a pending apply before it", "an acknowledged apply before it"])
def test_a_version_may_wait_behind_a_pending_request_only_if_it_leaves_the_sound_as_it_is(tmp_path, drops_its_route):
    narrow = SHOW.replace("outputs = 2", "outputs = 2, keeper = false")
    wide = narrow.replace('"dj", from = "desk", channels = 1', '"dj", from = "desk", channels = 2')
    last = narrow.replace('to = ["amp", "wedge"]', 'to = "wedge"' if drops_its_route else 'to = ["wedge", "amp"]')
    narrow = narrow if drops_its_route in (None, "it") else last
    waiting = [add(3.2, "dj").replace("output = 1", "output = 2, first_channel = 2"),
               crew(3.4, "delay-route", ', node = "amp", output = 2, delay_samples = 96')]
    events = [AWAY, *waiting, APPLY % (7, "narrow"), APPLY % (7.5, "last"), add(9, "click").replace("output = 1", "output = 2")]
    forged = night(tmp_path, *events, show=wide, narrow=narrow, last=last.replace('"click", from', '"tick", was = "click", from'))
    # The rack was in touch, and ran the last version at once. Only its mailbox stood still.
    forged.remove("conductor", forged.find("conductor", "link-fault") + forged.find("conductor", "fault-ended"))
    forged.find("amp", "runs", 7)[0][0] = round(7.52 * SECOND)
    if drops_its_route in ("it", "an acknowledged apply before it"):
        answer_at(forged, 7.5 if drops_its_route == "it" else 7, 7.6)
        assert_caught(forged, UNASKED)
    else:
        forged.check().assert_holds("play", "ack")


def night_of_a_rebirth(folder, *events, latency="4ms"):
    """The rack is removed and added again while it is away, so it starts again as another node when it returns."""
    forced = APPLY.replace(" }", ", switched_off = true }")
    show, less = (it.replace("4ms", latency) for it in (SHOW, WITHOUT_AMP))
    return night(folder, AWAY, forced % (7, "less"), forced % (8, "same"), *events, show=show, less=less, same=show)


def test_a_box_that_starts_again_as_another_node_plays_out_and_may_wait_for_its_table_while_it_is_cut_off(tmp_path):
    reborn = night_of_a_rebirth(tmp_path / "first", latency="200ms").find("amp", "place")[0][0] + 1000
    cut = f'{{ at = "{reborn}ns", for = "3s", do = "cut", node = "amp", traffic = "control" }}'
    forged = night_of_a_rebirth(tmp_path / "second", cut, latency="200ms")
    for ended in forged.find("conductor", "fault-ended", 12):
        ended[0] = reborn + 1
    assert_caught(forged, "the route was not running")


def test_a_box_that_starts_again_as_another_node_must_report_a_silence_before_its_last_latency(tmp_path):
    forged = night_of_a_rebirth(tmp_path)
    forged.check().assert_holds("gaps")
    [stop] = forged.find("amp", "stopped", 10)
    [last_run] = [run for run in forged.find("amp", "played") if run[9] + run[8] == stop[3]]
    stop[3] -= 48 * 20
    last_run[8] -= 48 * 20
    assert_caught(forged, "fell silent with no route to report the gap")


@pytest.mark.parametrize("asked_at, is_excused", [(6.9, True), (7.1, False)])
def test_a_store_may_found_its_file_beside_the_plants_show_only_while_the_crew_waits_for_a_reset(tmp_path, asked_at, is_excused):
    forged = night(tmp_path, crew(8, "reset-show", ', file = "same.toml"'), same=SHOW)
    first = forged.find("control", "leads")[0][2:]
    forged.add("control", 7 * SECOND, "leads", 77, *first[1:])
    forged.add("control", 7 * SECOND + 1, "leads", *first)
    [told] = forged.find("conductor", "told")
    told[4] = told[0] - round(asked_at * SECOND)
    assert ("made its file the show" not in forged.check().stdout) == is_excused


def test_a_late_copy_of_a_reset_excuses_no_founding_after_the_crew_had_its_answer(tmp_path):
    forged = night(tmp_path, crew(5, "reset-show", ', file = "same.toml"'), same=SHOW)
    leads = forged.find("control", "leads")[-1][2:]
    forged.add("control", 9 * SECOND, "leads", 77, *forged.find("control", "leads")[0][3:])
    forged.add("control", 9 * SECOND + 1, "leads", *leads)
    for record in forged.find("control", "request")[0][1:], ["reply", id_at(forged, 5), 0, "pending", "-", "-"]:
        forged.add("control", 11 * SECOND, *record)
    assert_caught(forged, "made its file the show")


@pytest.mark.parametrize("asked_at, is_owed", [(7 * SECOND, False), (8 * SECOND + 1, True)], ids=["an earlier try", "its last try"])
def test_a_restore_owes_only_the_labels_of_its_last_try(tmp_path, asked_at, is_owed):
    forged = night(tmp_path, crew(3, "label"), crew(4, "back-up"), crew(5, "label"), crew(8, "restore"))
    [edit] = [it for it in forged.find("control", "request", 8) if it[3].startswith("apply")]
    asked_at += edit[0] - 8 * SECOND
    for record in edit[1:], ["restores"], ["label", 0, 999, 1, 0, 5], ["reply", edit[2], 0, "pending", "-", "-"]:
        forged.add("control", asked_at, *record)
    assert ("has other labels" in forged.check().stdout) == is_owed


def test_a_level_may_wait_for_a_delayed_route_that_was_replaced_as_show_time_came_and_no_longer(tmp_path):
    show = WITH_GUEST.replace('"mix", to = ["amp", "wedge"], output = 1', '"dj", to = "amp", output = 1, delay_samples = 48000')
    events = [crew(0, "cut", ', for = "6s", node = "amp", traffic = "timing"'), add(3, "mix", ', in = "1h"').replace("output = 1", "output = 2"),
              off(3, 9, "wedge"), add(4, "click", ", delay_samples = 0"), crew(4.5, "set-outputs", ', node = "amp", output = 1, gain_db = 6')]
    forged = night(tmp_path, *events, show=show)
    [rise] = forged.find("amp", "level")
    assert rise[0] > forged.find("amp", "started")[0][0] + SECOND // 2
    # A route that is replaced within its first millisecond leaves no record.
    forged.remove("amp", [forged.find("amp", word)[0] for word in ("started", "stopped", "gap")])
    assert "unlike its table" not in forged.check().stdout
    rise[0] += SECOND
    rise[6] += 48_000
    assert_caught(forged, "was at 0 dB, unlike its table")


@pytest.mark.parametrize("later", [[], [crew(8, "apply-show", ', file = "other.toml", switched_off = true')]], ids=["itself", "a later apply"])
def test_a_reset_waits_for_a_rack_even_if_that_is_named_as_off_by(tmp_path, later):
    show = SHOW.replace("outputs = 2", "outputs = 2, keeper = false")
    reset = crew(7, "reset-show", ', file = "other.toml"' + ("" if later else ", switched_off = true"))
    forged = night(tmp_path, off(3, 7, "amp"), reset, *later, show=show, other=show.replace('stream = "mix", to', 'stream = "dj", to'))
    forged.check().assert_holds("ack")
    assert last_word(forged, 7)[0][0] > 10 * SECOND
    answer_at(forged, 7, 9)
    assert_caught(forged, "dj had not begun on output 1")


@pytest.mark.parametrize("outcome, may_have_taken_it", [("superseded", True), ("acknowledged", False)])
def test_a_rack_that_an_outcome_does_not_list_may_have_taken_the_first_try_to_be_accepted(tmp_path, outcome, may_have_taken_it):
    forged = night(tmp_path, crew(8, "set-outputs", ', role = "amplifier", node = "*", gain_db = -20'))
    leave_out_amp(forged, 8)
    last_word(forged, 8)[0][4] = forged.find("conductor", "told")[0][3] = outcome
    for record in forged.find("control", "request")[0][1:], ["reply", id_at(forged, 8), 0, "pending", "-", "-"]:
        forged.add("control", 5 * SECOND, *record)
    assert ("amp output 1: was at -20 dB" not in forged.check().stdout) == may_have_taken_it


@pytest.mark.parametrize("when, reply, is_owed", [
    ("before the rack took it", [7, "pending"], False), ("before the rack took it", [0, "refused"], True),
    ("after the rack took it", [7, "pending"], True), ("after its answer", [7, "pending"], True)])
def test_a_mute_is_not_owed_on_an_output_that_a_later_try_left_out_if_that_came(tmp_path, when, reply, is_owed):
    forged = night(tmp_path, mute(8, "true").replace("channels = 1", "channels = 2"))
    forged.remove("amp", [level for level in forged.find("amp", "level", 8) if level[2] == 1])
    [took] = [step[0] for step in forged.find("amp", "table-step", 8) if step[2] == "took"]
    tried_at = {"before the rack took it": 8 * SECOND + 1, "after the rack took it": took + 1, "after its answer": 9 * SECOND}[when]
    request, adjust = (forged.find("control", word)[0][1:] for word in ("request", "adjust"))
    for record in request, [*adjust[:3], 1, *adjust[4:]], ["reply", request[1], *reply, "-", "-"]:
        forged.add("control", tried_at, *record)
    assert ("had not been muted" in forged.check().stdout) == is_owed


@pytest.mark.parametrize("seed", range(1, 9))  # The seed decides how old the store is.
def test_only_the_old_route_whose_stream_was_removed_may_be_silent_under_a_waiting_swap(tmp_path, seed):
    guest = '{ name = "guest", from = "wedge", channels = 1 }, '
    less = SHOW.replace("stream = [", 'stream = [{ name = "side", from = "wedge", channels = 2 }, ').replace('"4ms"', '"250ms"')
    (tmp_path / "less.toml").write_text(less)
    events = [add(2, "guest").replace("output = 1", "output = 2"), crew(4, "freeze", ', for = "7s", node = "wedge"'),
              add(5, "side", ", channels = 2"), APPLY % (5.5, "less"), off(6.5, 0.3, "control", ', disk = "older"')]
    show = less.replace("stream = [", "stream = [" + guest)
    run = rehearse(tmp_path, show, f'duration = "14s"\nevent = [{", ".join(events)}]', "--sim", "--seed", str(seed))
    run.assert_holds("play", "gaps")
    forged = Forgery(run, tmp_path)
    [removed, replaced] = forged.find("amp", "stopped")
    replaced[0], replaced[3] = removed[0], removed[3]
    assert_caught(forged, "amp output 1 (mix): fell silent with no route")


@pytest.mark.parametrize("asks_for", ["the removed stream", "another"])
def test_an_emptied_store_may_take_a_later_version_for_a_fork_only_if_it_has_been_asked_for(tmp_path, asks_for):
    show = SHOW.replace('{ name = "desk", kind = "console",', '{ name = "desk", keeper = false, kind = "console",').replace(
        '{ name = ["amp", "wedge"], kind', '{ name = "amp", keeper = false, kind = "amplifier", switch = "core", outputs = 2 }, { name = "wedge", kind')
    less = show.replace(CLICK, "").replace('to = ["amp", "wedge"]', 'to = "wedge"')
    events = [crew(2, "cut", ', for = "4.5s", node = ["desk", "amp"], traffic = "control"'), APPLY % (3, "less"), APPLY % (5.5, "renamed"),
              crew(6, "cut", ', for = "3s", node = ["gm", "wedge"], traffic = "control"'), off(6, 0.1, "control", EMPTY),
              add(8.5, "click").replace("output = 1", "output = 2")]
    forged = night(tmp_path, *events, show=show, less=less, renamed=less.replace('"dj", from', '"disco", was = "dj", from'))
    if asks_for == "the removed stream":
        return forged.check().assert_holds("play", "ack")
    [edit] = forged.find("control", "edit")
    edit[6] = 0
    forged.find("control", "named")[0][3] = 0
    assert_caught(forged, "amp output 1 (mix): ran a route that " + UNASKED)
