"""A rack that was away catches up with all that it missed, in the order in which that happened."""

from product import rehearse
from test_check_requests import SHOW, add, id_at, night, off
from test_check_versions import APPLY

WITH_STANDBY = SHOW.replace('name = "control"', 'name = ["control", "standby"]')
AMP_ON_DJ = SHOW.replace('to = ["amp", "wedge"]', 'to = "wedge", output = 1 }, { stream = "dj", to = "amp"')
WITHOUT_TIME = [off(4, 0.2, "amp"), '{ at = "4s", for = "5s", do = "cut", node = "amp", traffic = "timing" }']


def test_a_new_leader_gives_the_key_to_a_rack_that_missed_the_retirement_of_its_own(tmp_path):
    events = [
        '{ at = "3s", for = "11s", do = "cut", node = "amp", traffic = "control" }',
        '{ at = "4s", do = "change-keys" }',
        '{ at = "6s", do = "retire-keys" }',
        off(0.3, 2, "standby"),
        '{ at = "8s", do = "power-off", node = "control" }',
        add(16, "click"),
    ]
    run = rehearse(tmp_path, WITH_STANDBY, f'duration = "24s"\nevent = [{", ".join(events)}]', "--sim")
    assert run.report["requests_acknowledged"] == 1 and run.report["all_locked_at_end"], run.stdout


def test_an_apply_replaces_an_armed_patch_whose_time_had_passed_while_the_rack_had_no_show_time(tmp_path):
    forged = night(tmp_path, add(3, "click", ', in = "2s"'), *WITHOUT_TIME, APPLY % (7, "dj"), dj=AMP_ON_DJ)
    assert forged.find("amp", "started", 9)[-1][4] == 2
    assert [told[3] for told in forged.find("conductor", "told") if told[2] == id_at(forged, 7)] == ["acknowledged"]


def test_an_armed_patch_whose_time_came_after_the_apply_stands(tmp_path):
    forged = night(tmp_path, add(3, "click", ', in = "5s"'), *WITHOUT_TIME, APPLY % (7, "dj"), dj=AMP_ON_DJ)
    assert forged.find("amp", "started", 9)[-1][4] == 1
