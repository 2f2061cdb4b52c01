"""The checker holds requests to their order, their names and their last words. Each test plants one violation."""

import re

import pytest
from forgery import SECOND, Forgery
from product import rehearse
from test_check import assert_names

SHOW = """name = "Small"
latency = "4ms"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "desk", kind = "console", switch = "core" }, { name = ["amp", "wedge"], kind = "amplifier", switch = "core", outputs = 2 }]
stream = [{ name = "mix", from = "desk", channels = 1 }, { name = "click", from = "desk", channels = 1 }, { name = "dj", from = "desk", channels = 1 }]
route = [{ stream = "mix", to = ["amp", "wedge"], output = 1 }]
"""


def night(folder, *events, show=SHOW, **files):
    """An honest night of 14 s, ready to be forged."""
    folder.mkdir(exist_ok=True)
    for name, text in files.items():
        (folder / f"{name}.toml").write_text(text)
    run = rehearse(folder, show, f'duration = "14s"\nevent = [{", ".join(events)}]', "--sim")
    run.assert_holds("play")
    return Forgery(run, folder)


def add(at, stream, more="", node="amp"):
    return f'{{ at = "{at}s", do = "add-route", node = "{node}", output = 1, stream = "{stream}"{more} }}'


def off(at, length, node, more=""):
    return f'{{ at = "{at}s", for = "{length}s", do = "power-off", node = "{node}"{more} }}'


def id_at(forged, at):
    return forged.find("control", "request", at)[0][2]


def rename_request(forged, old, new):
    for witness in "control", "conductor":
        for record in forged.records(witness):
            if record[1] in ("request", "reply", "told") and record[2] == old:
                record[2] = new
    for step in forged.find("amp", "table-step") + forged.find("wedge", "table-step"):
        if step[4] == old:
            step[4] = new


def forget_requests(forged, start, end):
    forged.remove("control", [r for r in forged.records("control") if start <= r[0] / SECOND < end and r[1] != "port"])
    forged.remove("conductor", forged.find("conductor", "told", start, end))


def end_as(forged, request, outcome):
    """The request has one receiver."""
    records = forged.records("control")
    reply = [r for r in records if r[1:3] == ["reply", request]][-1]
    reply[4] = records[records.index(reply) + 1][3] = outcome
    next(r for r in forged.find("conductor", "told") if r[2] == request)[3] = outcome


# ---- Order

AWAY = off(3, 6, "amp")
CUE_FOR_7 = add(4, "dj", ', in = "3s"')


@pytest.mark.parametrize("earlier", [add(5, "click"), add(4.5, "click", ', in = "1s"')], ids=["an edit", "a cue"])
def test_a_cue_that_is_superseded_by_what_came_before_its_time(tmp_path, earlier):
    forged = night(tmp_path, AWAY, CUE_FOR_7, earlier)
    end_as(forged, id_at(forged, 4), "superseded")
    assert_names(forged, ack="superseded, though nothing came after it there")


def test_a_cue_may_be_superseded_by_what_came_after_its_time(tmp_path):
    forged = night(tmp_path, AWAY, CUE_FOR_7, add(8, "click"))
    end_as(forged, id_at(forged, 4), "superseded")
    forged.check().assert_holds("play", "ack")


def test_an_edit_that_waited_beside_a_cue_and_comes_back_over_it(tmp_path):
    forged = night(tmp_path, AWAY, CUE_FOR_7, add(5, "click"), add(12, "click"))
    forget_requests(forged, 12, 13)
    assert_names(forged, play="nobody asked for", ack="nobody asked for")


def test_a_delay_that_never_comes_though_its_sample_is_after_that_of_a_cue(tmp_path):
    delay = '{ at = "5s", do = "delay-route", node = "amp", output = 1, delay_samples = 100, together = true }'
    cue = add(5.01, "click", ', in = "100ms"')
    forged = night(tmp_path / "both", delay, cue)
    forged.records("amp")[:] = night(tmp_path / "cue", cue).records("amp")
    assert_names(forged, play="nobody asked for", ack="click had not begun")


def test_a_cue_falls_due_by_its_receivers_time_though_no_controller_is_left_to_say_so(tmp_path):
    forged = night(tmp_path, add(4, "click", ', in = "1h"'), off(5, 60, "control"),
                   '{ at = "6s", for = "1s", do = "power-off", node = "*", except = "control", clock_error = "2h" }')
    assert forged.find("amp", "played", 8)[-1][4] == 1
    forged.find("control", "reply")[0][6] += 2 * 3600 * 48_000
    assert "nobody asked for" in forged.check().stdout


@pytest.mark.parametrize("split_at, is_split_first", [(4.1, True), (5, False)])
def test_an_armed_removal_leaves_the_rest_of_its_route_only_if_that_was_split_before_its_time(tmp_path, split_at, is_split_first):
    def wide_night(folder, at):
        folder.mkdir()
        removal = '{ at = "4s", do = "remove-route", node = "amp", output = 1, in = "400ms" }'
        run = rehearse(folder, SHOW.replace("channels = 1", "channels = 2", 1), f'duration = "8s"\nevent = [{removal}, {add(at, "click")}]', "--sim")
        run.assert_holds("play", "ack")
        return Forgery(run, folder)

    forged = wide_night(tmp_path / "asked", split_at)
    forged.records("amp")[:] = wide_night(tmp_path / "played", 4.1).records("amp")
    assert bool(re.search("amp output 2 .* nobody asked for", forged.check().stdout)) != is_split_first


# ---- Retries and last words


@pytest.mark.parametrize("first_names_it", [True, False])
def test_only_the_first_acknowledgement_of_a_withdrawal_says_who_was_late(tmp_path, first_names_it):
    forged = night(tmp_path, add(3, "click", ', in = "3s"'), '{ at = "4s", for = "4s", do = "cut", node = "amp" }',
                   '{ at = "5s", do = "withdraw" }', off(10, 0.1, "control", ', disk = "empty"'))
    asked = forged.find("control", "request", 4)[0]
    records = forged.records("control")
    last_word = [r for r in records if r[1:3] == ["reply", asked[2]]][-1]
    settled = records[records.index(last_word) + 1]
    assert settled[1:] == ["settled", settled[2], "acknowledged", 1]
    for record in asked, [0, "reply", asked[2], 1, "pending", "-", "-"], [0, "reply", asked[2], 1, "acknowledged", "-", "-"]:
        forged.add("control", 12 * SECOND, *record[1:])
    forged.add("control", 12 * SECOND, *settled[1:4], int(not first_names_it))
    settled[4] = int(first_names_it)
    assert ("nobody asked for" in forged.check().stdout) != first_names_it


@pytest.mark.parametrize("disk, at", [("kept", 9), ("empty", 4), ("empty", 9)])
def test_an_acknowledged_patch_runs_again_only_if_its_receiver_has_lost_its_disk_with_the_store(tmp_path, disk, at):
    forged = night(tmp_path, add(3, "click"), off(at, 0.1, "amp", f', disk = "{disk}"'), add(8, "dj"),
                   off(9, 0.1, "control", ', disk = "empty"'), add(12, "click"))
    rename_request(forged, id_at(forged, 12), id_at(forged, 3))
    assert ("nobody asked for" in forged.check().stdout) == ((disk, at) != ("empty", 9))


def test_a_late_copy_of_a_recall_that_switches_a_receiver_which_has_joined_the_scene_since(tmp_path):
    forged = night(tmp_path, '{ at = "3s", do = "save-scene", node = "amp", scene = "a" }',
                   '{ at = "4s", do = "recall-scene", scene = "a" }',
                   '{ at = "5s", do = "save-scene", node = ["amp", "wedge"], scene = "a" }', add(6, "click", node="wedge"),
                   off(8, 0.1, "control", ', disk = "empty"'), '{ at = "11s", do = "recall-scene", scene = "a" }')
    rename_request(forged, id_at(forged, 11), id_at(forged, 4))
    assert_names(forged, play="wedge output 1 .* nobody asked for", keep="nobody asked for")


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_an_acknowledgement_is_taken_back_only_if_a_device_has_lost_its_disk_as_well_as_the_store(tmp_path, disk):
    forged = night(tmp_path, add(3, "click"), off(4, 0.1, "amp", f', disk = "{disk}"'), off(9, 0.1, "control", ', disk = "empty"'))
    forged.add("control", 12 * SECOND, "reply", id_at(forged, 3), 1, "superseded", "-", "-")
    assert ("was acknowledged, and then that it had failed" in forged.check().stdout) == (disk == "kept")


def test_an_acknowledgement_of_a_stream_that_one_network_cannot_have_been_asked_for(tmp_path):
    forged = night(tmp_path, add(5, "click"))
    link = [each["name"] for each in forged.manifest["show"]["links"]].index("amp.blue")
    forged.add("conductor", 4 * SECOND, "link-fault", 9999, link, "up", 2, "cut", 0)
    forged.add("conductor", 6 * SECOND, "fault-ended", 9999)
    assert_names(forged, ack="could not have joined click on both networks")


@pytest.mark.parametrize("ceased", [False, True], ids=["never came", "came only earlier"])
def test_an_acknowledgement_of_a_stream_that_came_in_on_one_network_only(tmp_path, ceased):
    forged = night(tmp_path, *([add(3, "click"), add(4, "dj")] if ceased else []), add(8, "click"))
    forged.remove("amp", [r for r in forged.find("amp", "arriving", 8) if r[2:4] == [1, 1]])
    assert_names(forged, ack="click had not come in on both networks")


# ---- Applies

APPLY = '{ at = "%ss", do = "apply-show", file = "%s.toml" }'
RENAMED = SHOW.replace('name = "click"', 'name = "old-click", was = "click"')
SWAPPED = SHOW.replace('name = "dj"', 'name = "click", was = "dj"').replace('name = "click"', 'name = "dj", was = "click"', 1)
LOST_STORE = off(6, 0.1, "control", ', disk = "empty"')


def first_name_of(forged, stream):
    return next(r[4] for r in forged.find("control", "show-name") if r[2:4] == [0, stream])


def test_a_patch_whose_stream_was_looked_up_in_the_show_before_a_rename(tmp_path):
    forged = night(tmp_path, APPLY % (4, "swapped"), LOST_STORE, add(9, "click"), swapped=SWAPPED)
    forged.find("control", "named")[0][3] = first_name_of(forged, 1)
    assert_names(forged, play=r"\(click\): ran a route that nobody asked for", ack="dj had not begun")


def test_a_new_request_that_is_acknowledged_under_a_name_which_the_show_no_longer_has(tmp_path):
    forged = night(tmp_path, APPLY % (4, "renamed"), add(9, "click"), renamed=RENAMED)
    forged.find("control", "named")[0][3] = first_name_of(forged, 1)
    assert_names(forged, play="nobody asked for", ack="under a name that the show no longer had")


def test_an_old_store_that_answers_a_late_copy_of_an_apply_takes_no_name_back(tmp_path):
    first = SHOW.replace('name = "dj"', 'name = "guest", was = "dj"').replace('stream = "dj"', 'stream = "guest"')
    second = first.replace('name = "click"', 'name = "old-click", was = "click"')
    lost = off(7, 0.1, "control", ', disk = "empty"')
    forged = night(tmp_path, APPLY % (4, "first"), APPLY % (5.5, "second"), lost, add(9, "click"), first=first, second=second)
    request = forged.find("control", "request")[0]
    forged.add("control", 8 * SECOND, *request[1:])
    forged.add("control", 8 * SECOND, "reply", request[2], 77, "acknowledged", "-", "-")
    assert (run := forged.check()).code == 0, run.stdout

    forged.find("control", "named")[0][3] = first_name_of(forged, 1)
    assert_names(forged, play="nobody asked for", ack="under a name that the show no longer had")


def test_an_apply_with_no_answer_is_not_taken_for_lost_while_its_controller_lives(tmp_path):
    more = SHOW.replace("route = [", 'route = [{ stream = "dj", to = "amp", output = 2 }, ')
    forged = night(tmp_path / "both", APPLY % (4, "more"), APPLY % (9, "show"), more=more)
    forged.records("amp")[:] = night(tmp_path / "one", APPLY % (4, "more"), more=more).records("amp")
    forged.remove("control", forged.find("control", "reply", 4, 5)[1:] + forged.find("control", "settled", 4, 5))
    forged.remove("conductor", forged.find("conductor", "told", 4, 5))
    assert "(dj): ran a route that nobody asked for" in forged.check().stdout


@pytest.mark.parametrize("disk", ["kept", "older"])
def test_an_apply_need_not_wait_to_remove_a_route_of_the_crews_only_if_the_store_may_not_know_of_it(tmp_path, disk):
    forged = night(tmp_path, add(3, "dj").replace("output = 1", "output = 2"), off(4, 7, "amp"), off(5, 0.1, "control"),
                   '{ at = "8s", do = "apply-show", file = "narrow.toml", remove_routes = true, switched_off = true }',
                   narrow=SHOW.replace("outputs = 2", "outputs = 1"))
    pending = forged.find("control", "reply", 8)[0]
    forged.add("control", 9 * SECOND, *pending[1:4], "acknowledged", "-", "-")
    forged.find("conductor", "node-fault", 5.1, 5.2)[0][5] = disk
    assert ("its removal could not reach both networks" in forged.check().stdout) == (disk == "kept")


def test_a_controller_that_is_killed_in_the_instant_of_its_power_up_gets_a_verdict(tmp_path):
    forged = night(tmp_path, off(5, 0.1, "control", ', disk = "empty", show = "renamed.toml"'), off(5.5, 0.2, "control"), renamed=RENAMED)
    [off_again] = forged.find("conductor", "node-fault", 5.5, 5.6)
    forged.add("conductor", round(5.6 * SECOND), "node-fault", 9998, off_again[3], "power-on", "kept", 0)
    forged.add("conductor", round(5.6 * SECOND), "node-fault", 9999, off_again[3], "power-off")
    forged.check().assert_holds("play")
