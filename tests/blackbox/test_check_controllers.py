"""The checker catches a plant that nobody leads, and a controller that gives out or makes a wrong version of the show."""

import pytest
from forgery import SECOND
from test_check_requests import APPLY, SHOW, add, night, off
from test_check_restores import crew
from test_check_steps import WIDER, assert_caught

WITH_STANDBY = SHOW.replace('name = "control"', 'name = ["control", "standby"]')


@pytest.mark.parametrize("controllers", [["control"], ["control", "standby"]], ids=["alone", "with a standby"])
def test_a_plant_that_no_controller_leads_again(tmp_path, controllers):
    restarts = [off(2, 0.5, name) for name in controllers]
    forged = night(tmp_path, *restarts, show=WITH_STANDBY if "standby" in controllers else SHOW)
    for name in controllers:
        forged.remove(name, [each for each in forged.records(name) if each[1] == "leads" and each[0] > 2 * SECOND])
    assert_caught(forged, "no controller: led")


def test_a_backup_of_a_show_that_lacks_an_acknowledged_label(tmp_path):
    cut_off = crew(6, "cut", ', for = "5s", node = "control"')
    forged = night(tmp_path, crew(3, "back-up"), crew(4, "label"), cut_off, off(6, 0.5, "control", ', disk = "older"'))
    [confirmed] = forged.find("control", "confirmed")
    forged.add("control", 10 * SECOND, *confirmed[1:])
    assert_caught(forged, "confirmed a show that lacks request 1")


def test_an_apply_may_not_pass_for_a_restore_and_leave_its_routes_unpatched(tmp_path):
    forged = night(tmp_path, APPLY % (4, "wider"), wider=WIDER)
    at, _, _, show, *_ = forged.find("control", "leads", 4)[0]
    amp = [node["name"] for node in forged.manifest["show"]["nodes"]].index("amp")
    forged.add("control", at, "show-restored", show, amp, 0)
    forged.remove("amp", [each for each in forged.records("amp") if each[1] in ("started", "played", "stats") and each[2] == 1])
    assert_caught(forged, "was not given the new routes of request 1")


def test_a_label_that_nobody_gave(tmp_path):
    forged = night(tmp_path, crew(4, "label"))
    at, _, version, owner, is_output, index, text = forged.find("control", "label")[-1]
    forged.add("control", at, "label", version or forged.find("control", "leads", 4)[0][2], owner, is_output, index + 1, text)
    assert_caught(forged, "has other labels")


@pytest.mark.parametrize("disk, cause", [("kept", "loaded"), ("empty", "restored")])
def test_a_table_that_sounds_right_and_is_not_the_one_that_was_saved(tmp_path, disk, cause):
    forged = night(tmp_path, add(3, "click"), crew(4, "save-scene", ', scene = "a"'), off(6, 0.5, "amp", f', disk = "{disk}"'))
    next(step for step in forged.find("amp", "table-step", 6) if step[2] == cause)[3] += 1
    assert_caught(forged, "a table that no step had made")
