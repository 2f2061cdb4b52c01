"""The checker catches a label that is lost, and a restore that is not carried out."""

import pytest
from test_check_requests import SHOW, add, night
from test_check_steps import assert_caught, receiver_of_another_night


def crew(at, verb, more=""):
    return f'{{ at = "{at}s", do = "{verb}"{more} }}'


@pytest.mark.parametrize("start, end", [(4, 5), (7, 8)], ids=["never set", "lost later"])
def test_a_version_of_the_show_that_lacks_an_acknowledged_label(tmp_path, start, end):
    forged = night(tmp_path, *(crew(at, "label") for at in (4, 4.3, 4.6, 7)))
    for label in forged.find("control", "label", start, end):
        if label[2] != 0:
            forged.records("control").remove(label)
    assert_caught(forged, "has other labels")


def test_a_restore_that_does_not_bring_a_route_back(tmp_path):
    asked = [add(3, "click"), crew(4, "back-up"), add(5, "dj"), crew(8, "restore")]
    played = [add(3, "click"), add(5, "dj"), crew(6, "back-up"), crew(8, "restore")]
    assert_caught(receiver_of_another_night(tmp_path, asked, played, [(5, 5)]), "click had not begun")


def test_a_restore_that_does_not_bring_a_scene_back(tmp_path):
    scene = ', scene = "one"'
    first = [add(3, "click"), crew(3.5, "save-scene", scene), add(4, "dj")]
    last = [crew(8, "restore"), crew(10, "recall-scene", scene)]
    asked = [*first, crew(5, "back-up"), crew(6, "save-scene", scene), *last]
    played = [*first, crew(6, "save-scene", scene), crew(7, "back-up"), *last]
    assert_caught(receiver_of_another_night(tmp_path, asked, played, [(6, 6)]), "click had not begun")


def test_a_restore_that_does_not_lift_an_earlier_mute(tmp_path):
    forged = night(tmp_path, crew(4, "back-up"), crew(5, "set-outputs", ', node = "amp", output = 1, muted = true'), crew(8, "restore"))
    for level in forged.find("amp", "level", 8, 10):
        forged.records("amp").remove(level)
    assert_caught(forged, "was muted, unlike its table")


def test_a_restore_takes_a_backup_source_away_though_a_version_of_the_show_comes_before_its_sample(tmp_path):
    source = crew(5, "backup-route", ', node = "amp", stream = "dj"')
    night(tmp_path, crew(4, "back-up"), source, crew(8, "restore"), crew(8.05, "label"))


def test_an_output_that_sounds_a_restored_stream_before_its_gain_has_fallen(tmp_path):
    def gain(at, db):
        return crew(at, "set-outputs", f', node = "amp", output = 1, gain_db = {db}')

    events = gain(3, -20), crew(4, "back-up"), crew(5, "apply-show", ', file = "moved.toml"'), gain(7, 0), crew(9, "restore")
    forged = night(tmp_path, *events, moved=SHOW.replace('"mix", from = "desk"', '"mix", from = "wedge"'))
    levels = forged.find("amp", "level", 9)
    assert [level[3:5] for level in levels] == [[0, -2000]]
    levels[0][3:5] = 0, 0
    assert_caught(forged, "unlike its table")
