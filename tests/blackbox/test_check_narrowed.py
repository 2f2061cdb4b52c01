"""Allowances that were once too wide. Each planted fault here used to pass, and stands beside the night that still may."""

import pytest
from forgery import SECOND, stamp_at
from test_check_edges import EMPTY, last_word
from test_check_lost_copies import ADDED_AGAIN, FILES, mute
from test_check_requests import SHOW, add, id_at, night, off
from test_check_restores import crew
from test_check_steps import UNASKED, assert_caught
from test_check_versions import APPLY, CLICK


def with_a_version_that_awaits_consent(folder, *earlier):
    """A version removes the click. An emptied store cannot fetch it at first, and meanwhile `earlier` and a patch of the click come."""
    show = SHOW.replace('{ name = "desk", kind = "console",', '{ name = "desk", keeper = false, kind = "console",').replace(
        '{ name = ["amp", "wedge"], kind', '{ name = "amp", keeper = false, kind = "amplifier", switch = "core", outputs = 2 }, { name = "wedge", kind')
    less = show.replace(CLICK, "").replace('to = ["amp", "wedge"]', 'to = "wedge"')
    events = [crew(2, "cut", ', for = "4.5s", node = ["desk", "amp"], traffic = "control"'), APPLY % (3, "less"), APPLY % (5.5, "renamed"),
              crew(6, "cut", ', for = "3s", node = ["gm", "wedge"], traffic = "control"'), off(6, 0.1, "control", EMPTY), *earlier,
              add(8.5, "click").replace("output = 1", "output = 2")]
    return night(folder, *events, show=show, less=less, renamed=less.replace('"dj", from', '"disco", was = "dj", from'))


KEPT_OLD_VERSION = "amp output 1 (mix): ran a route that " + UNASKED


def test_a_request_that_no_table_took_keeps_no_version_waiting(tmp_path):
    forged = with_a_version_that_awaits_consent(tmp_path)
    request = id_at(forged, 8.5)
    forged.remove("amp", [each for each in forged.find("amp", "table-step") if each[4] == request])
    assert_caught(forged, KEPT_OLD_VERSION)


def test_nor_does_a_live_save_if_nothing_ever_played_the_stream_that_the_version_removes(tmp_path):
    forged = with_a_version_that_awaits_consent(tmp_path, crew(8.3, "save-scene", ', scene = "1", node = "amp"'))
    [edit] = forged.find("control", "edit")
    edit[6] = forged.find("control", "named")[0][3] = 0
    assert_caught(forged, KEPT_OLD_VERSION)


@pytest.mark.parametrize("first_outcome, is_owed", [("pending", False), ("refused", True)])
def test_an_earlier_try_that_was_refused_does_not_excuse_a_setting_that_it_left_out(tmp_path, first_outcome, is_owed):
    forged = night(tmp_path, mute(4, "true"))
    request, setting = forged.find("control", "request")[0], forged.find("control", "adjust")[0]
    for record in request[1:], setting[1:], ["reply", request[2], 99, first_outcome, "-", "-"]:
        forged.add("control", request[0] - SECOND // 1000, *record)
    setting[4] = 2
    assert ("output 2: request 1 was acknowledged, but it had not been muted" in forged.check().stdout) == is_owed


def test_an_old_disk_may_be_silent_only_if_a_keeper_could_have_told_it(tmp_path):
    patches = add(2, "click"), add(3, "mix"), add(4, "click"), add(5, "dj")
    keepers_cut = crew(12.5, "cut", ', for = "1s", node = ["gm", "wedge"], traffic = "control"')
    forged = night(tmp_path, *patches, off(6, 5, "control"), keepers_cut, off(6.5, 0.5, "amp", ', disk = "older"'),
                   show=SHOW.replace('"console"', '"console", keeper = false'))
    assert "no-table" in [gap[-1] for gap in forged.find("amp", "gap", 8)]
    for record in forged.records("conductor"):
        if record[1] == "link-fault" and record[0] == int(12.5 * SECOND):
            record[0] = 6 * SECOND
        elif record[1] == "fault-ended" and record[0] == int(13.5 * SECOND):
            record[0] = 11 * SECOND
    assert_caught(forged, "owed, but")


@pytest.mark.parametrize("removed, lost_at, is_pending", [("amp", 6, False), ("wedge", 6, True), ("amp", 13, True)])
def test_an_outcome_may_be_unknown_only_if_the_store_has_been_lost_and_its_own_receiver_removed(tmp_path, removed, lost_at, is_pending):
    other = "wedge" if removed == "amp" else "amp"
    less = SHOW.replace('["amp", "wedge"]', f'"{other}"')
    forged = night(tmp_path, add(5, "click"), off(lost_at, 0.1, "control", EMPTY), APPLY % (9, "less"), less=less)
    told = next(each for each in forged.find("conductor", "told") if each[2] == id_at(forged, 5))
    forged.remove("control", last_word(forged, 5))
    told[0], told[3], told[4] = 12 * SECOND, "unavailable", 7 * SECOND
    assert forged.check().report["requests_pending"] == is_pending


def test_a_new_uid_excuses_no_silence_once_the_box_has_started_again(tmp_path):
    forged = night(tmp_path, *ADDED_AGAIN, **FILES)
    forged.lose("amp", 12)
    assert_caught(forged, "1 packet owed, but not played")


def test_a_new_uid_excuses_no_restart_unless_a_version_has_removed_the_node(tmp_path):
    forged = night(tmp_path, APPLY % (7, "renamed"), renamed=SHOW.replace('"dj", from', '"disco", was = "dj", from'))
    [runs] = forged.find("amp", "runs", 7)
    runs[3] += 1
    forged.lose("amp", runs[0] / SECOND)
    assert_caught(forged, "1 packet owed, but not played")


@pytest.mark.parametrize("neighbour", [
    pytest.param(add(6.1, "dj").replace("output = 1", "output = 2"), id="an edit of another output"),
    pytest.param(mute(6.1, "true"), id="a mute"),
    pytest.param(add(6.05, "dj", ", together = true"), id="a later scene"),
    pytest.param(add(5.95, "dj", ", together = true"), id="an earlier scene"),
])
def test_a_scene_is_held_to_its_sample_beside(tmp_path, neighbour):
    forged = night(tmp_path, add(6, "click", ", together = true"), neighbour)
    forged.check().assert_holds("ack")
    last_word(forged, 6)[0][6] += 1
    assert_caught(forged, "switched 1 sample before the rest of its scene")


@pytest.mark.parametrize("file, boots_with", [("other", "other-voters"), ("same", "file")])
def test_only_a_file_with_other_voters_costs_a_box_its_vote(tmp_path, file, boots_with):
    restarts = [off(2, 0.3, node, EMPTY + f', show = "{file}.toml"') for node in ("amp", "wedge")]
    forged = night(tmp_path, off(1.9, 60, "control"), *restarts, show=SHOW, same=SHOW.replace('"dj"', '"guest"'),
                   other=SHOW.replace('"console"', '"console", voter = false'))
    assert {each[3] for each in forged.find("conductor", "boots-with")} == {boots_with}
    forged.say("desk", 2, 14, "holdover")
    assert ("desk: was not locked" in forged.check().stdout) == (file == "same")


def test_a_level_that_a_table_had_for_one_turn_is_held_only_behind_a_source_that_was_lost_in_that_turn(tmp_path):
    trims = [crew(at, "set-outputs", f', node = "amp", output = 1, channels = 1, gain_db = {gain}') for at, gain in ((4, -40), (4.5, 0))]
    forged = night(tmp_path, *trims, add(8, "click"))
    forged.add("amp", forged.find("amp", "stopped", 8)[0][0], "level", 0, 0, -4000, 0, stamp_at(forged.manifest, 8), 0)
    forged.add("amp", int(8.01 * SECOND), "level", 0, 0, 0, 0, stamp_at(forged.manifest, 8.01), 0)
    assert_caught(forged, "was at -40 dB")
