"""Features that meet in one night. The checker passes each honest night, and catches the nearest dishonest one."""

import pytest
from forgery import SECOND
from test_check_requests import SHOW, add, night
from test_check_steps import UNASKED, assert_caught, receiver_of_another_night
from test_check_versions import APPLY, WITH_GUEST
from test_swarm import assert_all_hold

ONLY_WEDGE = SHOW.replace('to = ["amp", "wedge"]', 'to = "wedge"')


def test_a_failover_may_wait_for_a_thaw_and_for_nothing_else(tmp_path):
    show = WITH_GUEST.replace('stream = "mix",', 'stream = "mix", backup = "dj", delay_samples = 48000,')
    forged = night(tmp_path, '{ at = "5s", for = "500ms", do = "freeze", node = ["amp", "desk"] }', show=show)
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


def test_a_version_may_not_give_way_to_a_patch_that_was_made_before_its_apply(tmp_path):
    asked = [add(4, "mix"), APPLY % (6, "less")]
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


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(560_007_618, id="a-keep-fills-an-output-that-a-recall-had-cleared"),
        pytest.param(560_007_934, id="two-stores-take-one-request-in-the-same-instant"),
        pytest.param(560_007_615, id="a-box-that-is-added-again-goes-by-its-file"),
        pytest.param(560_000_028, id="a-cue-takes-the-middle-out-of-an-applys-route"),
    ],
)
def test_the_checker_raises_no_false_alarm_when(seed):
    assert_all_hold(seed, 1, "--mixed", voters=())
