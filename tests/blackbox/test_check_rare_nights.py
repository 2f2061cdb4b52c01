"""Rare nights that the checker must pass, each beside the nearest dishonest one."""

import pytest
from forgery import SECOND
from test_check_requests import SHOW, add, night, off
from test_check_restores import crew
from test_check_steps import UNASKED, WIDER, assert_caught, receiver_of_another_night
from test_check_versions import APPLY
from test_swarm import assert_all_hold

WITHOUT_AMP = SHOW.replace('["amp", "wedge"]', '"wedge"')
ADDED_AGAIN = [APPLY % (3, "less"), APPLY % (5, "same")]


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(553_000_199, id="a-rack-beyond-a-fork-misses-a-change-of-latency"),
        pytest.param(580_000_377, id="the-controller-times-a-change-of-latency-by-another-time"),
        pytest.param(581_001_276, id="a-box-with-a-long-latency-is-released"),
        pytest.param(582_000_143, id="an-old-disk-has-the-scenes-of-a-rack-that-was-added-again"),
        pytest.param(570_000_188, id="a-founding-restarts-a-route-while-a-scene-waits"),
        pytest.param(640_002_287, id="a-retried-mute-names-an-output-that-is-gone"),
        pytest.param(640_002_490, id="a-rack-that-has-left-the-show-takes-a-gain"),
        pytest.param(640_006_400, id="a-restore-lifts-a-mute-that-is-still-pending"),
    ],
)
def test_the_checker_raises_no_false_alarm_when(seed):
    assert_all_hold(seed, 1, "--mixed", voters=())


def test_a_gap_before_a_freeze_must_still_be_reported(tmp_path):
    forged = night(tmp_path, crew(4, "cut", ', for = "50ms", link = "amp.*", traffic = "audio"'), crew(4.5, "freeze", ', for = "4s", node = "amp"'))
    forged.check().assert_holds("gaps")
    forged.remove("amp", forged.find("amp", "gap")[:1])
    assert_caught(forged, "never reported as a gap")


def test_a_rack_that_is_added_again_under_its_own_name_is_owed_its_routes(tmp_path):
    forged = night(tmp_path, *ADDED_AGAIN, less=WITHOUT_AMP, same=WIDER)
    forged.remove("amp", forged.find("amp", "started", 5) + forged.find("amp", "played", 5))
    assert_caught(forged, "the route was not running")


def test_it_is_owed_the_scenes_that_are_saved_afterwards(tmp_path):
    saved = [*ADDED_AGAIN, crew(7, "save-scene", ', scene = "act"'), add(8, "click")]
    asked = [*saved, crew(10, "recall-scene", ', scene = "act"')]
    assert_caught(receiver_of_another_night(tmp_path, asked, saved, [(7, 7), (8, 8)], less=WITHOUT_AMP, same=SHOW), UNASKED)


def test_a_rack_that_is_removed_must_report_a_silence_before_its_last_latency(tmp_path):
    forged = receiver_of_another_night(tmp_path, [APPLY % (8, "less")], [APPLY % (7.9, "less")], less=WITHOUT_AMP)
    assert_caught(forged, "fell silent with no route to report the gap")


@pytest.mark.parametrize("is_told", [False, True], ids=["missed it", "was told"])
def test_only_a_rack_that_missed_its_own_latency_may_follow_the_shows(tmp_path, is_told):
    slower = SHOW.replace("4ms", "6ms")
    own = slower.replace('{ name = ["amp", "wedge"],', '{ name = "amp", kind = "amplifier", switch = "core", outputs = 2, latency = "4ms" }, { name = "wedge",')
    events = crew(3, "cut", ', for = "6s", node = "amp", traffic = "control"'), crew(6, "apply-show", ', file = "own.toml", switched_off = true')
    forged = night(tmp_path, *events, own=own)
    assert [it[2] for it in forged.find("amp", "latency", 6)] == [6_000_000, 4_000_000]
    if is_told:
        for ended in forged.find("conductor", "fault-ended", 8.9, 9.1):
            ended[0] = 4 * SECOND
        assert_caught(forged, "played mix at a latency of 6")


def test_an_apply_that_leaves_a_patch_which_its_store_had_lost_may_not_be_acknowledged(tmp_path):
    away = crew(5, "cut", ', for = "5s", node = "amp", traffic = "control"')
    events = add(3, "click"), away, off(5, 0.1, "control", ', disk = "empty"'), APPLY % (8.5, "other")
    show = SHOW.replace("outputs = 2", "outputs = 2, keeper = false")  # or the leader's first apply would wait for it
    forged = night(tmp_path, *events, show=show, other=show.replace('stream = "mix"', 'stream = "dj"'))
    answer = forged.find("control", "reply")[-1]
    assert answer[4] == "superseded"
    answer[4] = "acknowledged"
    assert_caught(forged, "request 1 was acknowledged, but output 1 still had an earlier route")


@pytest.mark.parametrize("first", ["4ms", "6ms"], ids=["before the show's changes", "as the show's changes"])
def test_a_rack_that_is_given_a_latency_of_its_own_must_be_heard(tmp_path, first):
    own = SHOW.replace('{ name = ["amp", "wedge"],', '{ name = "amp", kind = "amplifier", switch = "core", outputs = 2, latency = "4ms" }, { name = "wedge",')
    events = crew(3, "cut", ', for = "9s", node = "amp", traffic = "control"'), APPLY % (6, "first"), APPLY % (8, "second")
    forged = night(tmp_path, *events, first=own.replace("4ms", first, 1), second=own.replace("4ms", "6ms", 1))
    assert forged.find("conductor", "told")[0][3] == "refused"
    assert {it[10] - it[9] for it in forged.find("amp", "played")} == {192}
