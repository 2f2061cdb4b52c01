"""Features that meet in one night. The checker passes each honest night, and catches the nearest dishonest one."""

import pytest
from forgery import SECOND
from test_check_edges import EMPTY, answer_at, last_word, number_of
from test_check_requests import RENAMED, SHOW, SWAPPED, add, first_name_of, id_at, night, off, rename_request
from test_check_restores import crew
from test_check_steps import UNASKED, WIDER, assert_caught, receiver_of_another_night
from test_check_versions import APPLY, WAITING_SWAP, WITH_GUEST
from test_swarm import assert_all_hold

ONLY_WEDGE = SHOW.replace('to = ["amp", "wedge"]', 'to = "wedge"')


def test_a_failover_may_wait_for_a_thaw_and_for_nothing_else(tmp_path):
    show = WITH_GUEST.replace('stream = "mix",', 'stream = "mix", backup = "dj", delay_samples = 48000,')
    forged = night(tmp_path, '{ at = "5s", for = "500ms", do = "freeze", node = ["amp", "desk"] }', show=show)
    for word in "stopped", "started":  # the rack judges by arrivals, and does not need the wait
        forged.find("amp", word, 5.5, 5.6)[0][-1] += 476 * 48
    forged.check().assert_holds("play")
    for ended in forged.find("conductor", "fault-ended", 5, 6):
        ended[0] -= SECOND // 20
    assert_caught(forged, "should have been selected")


def test_an_applys_removal_may_reach_the_networks_in_turn_but_must_reach_both(tmp_path):
    cuts = ['{ at = "4s", for = "2s", do = "cut", link = "amp.red" }', '{ at = "5.9s", for = "4s", do = "cut", link = "amp.blue" }']
    forged = night(tmp_path, *cuts, APPLY % (5, "less"), less=ONLY_WEDGE)
    assert [reply for reply in forged.find("control", "reply", 5, 9) if reply[4] == "acknowledged"]
    forged.check().assert_holds("ack")
    forged.find("conductor", "link-fault", 5.8, 6)[0][0] = round(4.5 * SECOND)
    assert_caught(forged, "its removal could not reach both networks")


@pytest.mark.parametrize("when", ["", ', in = "1.9s"'], ids=["at once", "for a time just before it"])
def test_a_version_may_not_give_way_to_a_patch_that_was_made_before_its_apply(tmp_path, when):
    asked = [add(4, "mix", when), APPLY % (6, "less")]
    forged, other = night(tmp_path / "asked", *asked, less=ONLY_WEDGE), night(tmp_path / "played", asked[0])
    words = ("table-step", "runs")
    forged.records("amp")[:] = [r for r in forged.records("amp") if r[1] in words] + [r for r in other.records("amp") if r[1] not in words]
    [taken] = [step for step in forged.find("amp", "table-step", 6) if step[2] == "took-show"]
    taken[5] = 0
    taken.append(1)
    assert_caught(forged, UNASKED)


def test_an_output_that_a_request_leaves_its_own_delay_may_not_take_another(tmp_path):
    late = SHOW.replace("outputs = 2", "outputs = 2, delay_samples = 100")
    asked, played = [add(6, "click"), APPLY % (6, "late")], [add(6, "click", ", delay_samples = 7"), APPLY % (6, "late")]
    assert_caught(receiver_of_another_night(tmp_path, asked, played, [(6, 6)], late=late), "click had not begun")


def leave_out_amp(forged, asked_at):
    left_out = [id(each) for each in last_word(forged, asked_at)[1:] if each[2] == number_of(forged, "amp")]
    forged.records("control")[:] = [each for each in forged.records("control") if id(each) not in left_out]


@pytest.mark.parametrize("patch", [add(5.2, "click"), add(4, "click", ', in = "1h"').replace("output = 1", "output = 2")],
                         ids=["another output is patched", "that output has a distant cue"])
def test_an_apply_must_wait_for_the_route_that_it_adds_though(tmp_path, patch):
    forged = night(tmp_path, crew(3, "cut", ', for = "7s", link = "amp.blue", traffic = "audio"'), patch, APPLY % (5, "wider"), wider=WIDER)
    leave_out_amp(forged, 5)
    answer_at(forged, 5, 6)
    assert_caught(forged, "dj could not reach it on both networks")


@pytest.mark.parametrize("first, between", [("wedge", []), ("*", [crew(6, "set-outputs", ', node = "amp", gain_db = 0')])],
                         ids=["that its first try did not name", "a second time"])
def test_a_retry_whose_outcome_leaves_out_a_rack_may_not_set_the_gain_of_one(tmp_path, first, between):
    tries = [crew(at, "set-outputs", f', role = "amplifier", node = "{node}", gain_db = -20') for at, node in ((4, first), (11, "*"))]
    forged = night(tmp_path, *tries, *between, off(8, 0.1, "control", EMPTY))
    leave_out_amp(forged, 11)
    rename_request(forged, id_at(forged, 11), id_at(forged, 4))
    assert_caught(forged, "amp output 1: was at -20 dB")


def test_a_box_that_only_says_that_it_has_a_new_uid_may_not_go_back_to_its_file(tmp_path):
    asked = [add(3, "click"), APPLY % (6, "wider")]
    forged = receiver_of_another_night(tmp_path, asked, [*asked, add(8, "mix")], [(3, 3), (6, 6)], wider=WIDER)
    forged.remove("amp", forged.find("amp", "table-step", 6))
    for runs in forged.find("amp", "runs", 6):
        runs[3] += 1
    assert_caught(forged, "amp output 1 (mix): ran a route that nobody asked for")


def test_a_second_store_does_not_bring_back_the_names_of_a_file_that_was_founded_before_a_rename(tmp_path):
    forged = night(tmp_path, APPLY % (4, "swapped"), add(9, "click"), swapped=SWAPPED)
    forged.add("conductor", 0, "separate-stores")
    forged.check().assert_holds("play", "ack")
    forged.find("control", "named")[0][3] = first_name_of(forged, 1)
    assert_caught(forged, UNASKED)


@pytest.mark.parametrize("who, side", [("control", "fork"), ("other", "fork"), ("control", "ancestor"), ("control", "descendant")])
def test_a_leader_may_read_a_name_as_before_a_rename_only_if_it_is_itself_beyond_a_fork(tmp_path, who, side):
    show, renamed = (it.replace('name = "control"', 'name = ["control", "other"]') for it in (SHOW, RENAMED))
    forged = night(tmp_path, off(0.3, 2, "other"), APPLY % (4, "renamed"), add(9, "click"), show=show, renamed=renamed)
    first, last = (it[2:] for it in forged.find("control", "leads"))
    versions = {"fork": [77, *first[1:]], "ancestor": first, "descendant": [78, *last[1:]]}
    forged.add(who, 3 * SECOND, "leads", *versions["fork"])
    forged.add("control", 3 * SECOND + 1, "leads", *first)
    forged.add(who, 9 * SECOND - 1, "leads", *versions[side])
    forged.add(who, 9 * SECOND - 1, "descends", 78, last[0])
    forged.find("control", "named")[0][3] = first_name_of(forged, 1)
    run = forged.check()
    assert run.code in (0, 1), run.stderr
    assert ("under a name that the show no longer had" in run.stdout) == ((who, side) != ("control", "fork")), run.stdout


def test_an_apply_that_drops_the_files_route_does_not_end_the_crews_under_a_swap(tmp_path):
    one_leg = crew(2.5, "cut", ', for = "9s", link = "desk.blue", traffic = "audio"')
    forged = night(tmp_path, one_leg, add(3, "click"), *WAITING_SWAP, APPLY % (6, "bare"), show=WITH_GUEST,
                   bare=WITH_GUEST.replace('to = ["amp", "wedge"]', 'to = "wedge"'))
    answer_at(forged, 6, 6.5)
    forged.check().assert_holds("play")
    [click] = forged.find("amp", "started", 3, 4)
    forged.remove("amp", [click, *forged.find("amp", "stopped", 3, 4)])
    for played in forged.find("amp", "played"):
        played[4] = 0 if played[4] == click[4] else played[4]
    assert_caught(forged, "amp output 1 (mix): ran a route that nobody asked for")


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(560_007_618, id="a-keep-fills-an-output-that-a-recall-had-cleared"),
        pytest.param(560_007_615, id="a-box-that-is-added-again-goes-by-its-file"),
        pytest.param(580_002_319, id="a-route-of-an-unforeseen-stream-ends-before-it-begins"),
    ],
)
def test_the_checker_raises_no_false_alarm_when(seed):
    assert_all_hold(seed, 1, "--mixed", voters=())


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(560_007_934, id="two-stores-take-one-request-in-the-same-instant"),
        pytest.param(560_000_028, id="a-cue-takes-the-middle-out-of-an-applys-route"),
    ],
)
def test_nor_with_two_stores_when(seed):
    assert_all_hold(seed, 1, "--mixed", "--two-stores", voters=())


def test_a_change_of_latency_is_judged_by_the_retry_that_made_it():
    assert_all_hold(570_002_276, 1, *"--edits --own-latencies --armed --unseen-delays --outputs --restores".split(), voters=())
