"""An allowance for one rare night covers no other. Each test plants a violation that only resembles that night."""

import pytest
from forgery import SECOND, Forgery
from product import REPOSITORY, rehearse
from test_check_edges import EMPTY, cut, number_of, settle_nowhere
from test_check_exemptions import NEEDLESS, excused
from test_check_lost_copies import mute
from test_check_requests import SHOW, add, end_as, id_at, night, off
from test_check_restores import crew
from test_check_steps import UNASKED, assert_caught
from test_check_versions import APPLY, trim


@pytest.mark.parametrize("names_a_missing_output", [False, True])
def test_a_mute_may_be_dropped_after_a_lost_store_only_if_it_cannot_be_carried_out(tmp_path, names_a_missing_output):
    events = APPLY % (2, "less"), off(4, 0.5, "control", EMPTY), mute(10, "true")
    forged = night(tmp_path, *events, less=SHOW.replace('["amp", "wedge"]', '"amp"'))
    end_as(forged, id_at(forged, 10), "superseded")
    settle_nowhere(forged, 10)
    forged.remove("amp", forged.find("amp", "level", 10) + forged.find("amp", "table-step", 10))
    if names_a_missing_output:
        records, [edit] = forged.records("control"), forged.find("control", "adjust", 10)
        records.insert(records.index(edit), [edit[0], "adjust", 0, 0, 0, "mute", 0, 0, 0, 0])
        forged.check().assert_holds()
    else:
        assert_caught(forged, "was not silent")


@pytest.mark.parametrize(
    "first, later, is_a_cause",
    [
        ("muted = true", "muted = true", False),
        ("muted = true", "muted = false", True),
        ("gain_db = -6", "gain_db = -6", False),
        ("gain_db = -6", "gain_db = -3", True),
        ("muted = false", "restore", False),
        ("muted = true", "restore", True),
    ],
)
def test_a_setting_is_superseded_only_by_another_value(tmp_path, first, later, is_a_cause):
    def setting(at, value):
        return crew(at, "set-outputs", f', node = "amp", output = 1, channels = 1, {value}')

    second = crew(6, "restore") if later == "restore" else setting(6, later)
    forged = night(tmp_path, crew(3, "back-up"), cut(4, 4, "amp", "control"), setting(5, first), second)
    end_as(forged, id_at(forged, 5), "superseded")
    assert (NEEDLESS in forged.check().stdout) != is_a_cause


def test_a_founding_does_not_let_a_rack_switch_on_another_sample(tmp_path):
    forged = night(tmp_path, off(0, 60, "wedge"), off(0, 3, "control"), add(3.2, "click", ', in = "3s"'))
    founded, answer = forged.find("control", "leads")[0], forged.find("control", "reply")[-1]
    assert forged.find("control", "request")[0][0] < founded[0] < answer[0]
    answer[6] += 1
    assert_caught(forged, "switched 1 sample before the rest of its scene")


def test_a_late_start_is_still_caught_if_the_rack_is_renumbered_before_its_senders_run_ends(tmp_path, monkeypatch):
    monkeypatch.delenv("CORVANE_VOTERS", raising=False)
    saved = REPOSITORY / "tests" / "cases" / "once-failed" / "1700300049"
    run = rehearse(tmp_path, saved / "show.toml", saved / "scenario.toml", "--sim", "--seed", saved.name)
    run.assert_holds("gaps")
    forged = Forgery(run, tmp_path)
    assert forged.find("amp-3", "renumbered")[0][0] < forged.find("amp-1", "captured")[1][0]
    forged.remove("amp-3", forged.find("amp-3", "played")[:1])
    forged.find("amp-3", "started")[0][-1] += 48
    assert_caught(forged, "amp-3 output 1 (main): fell silent with no route to report the gap")


@pytest.mark.parametrize("has_sounded", [False, True])
def test_the_route_of_a_blank_table_is_only_late_if_it_made_no_sound(tmp_path, has_sounded):
    forged = night(tmp_path, add(3, "click"), cut(4, 6, "amp", "control"), off(5, 0.3, "amp", EMPTY))
    for ended in forged.find("conductor", "fault-ended", 9.9, 10.1):
        ended[0] = 6 * SECOND
    if has_sounded:
        started = forged.find("amp", "started", 5)[0]
        stamp = forged.find("amp", "stopped", 10)[0][-1] - 48_000
        forged.add("amp", 9 * SECOND, "played", *started[2:6], "intact", 0, 48, stamp, stamp + 192, 1_000_000, 0)
    said = forged.check().stdout
    assert (UNASKED if has_sounded else "was still silent for want of a table") in said, said
    assert has_sounded or UNASKED not in said, said


def test_a_box_of_another_show_may_play_only_what_that_shows_controller_was_asked_for(tmp_path):
    restarts = [off(3, 0.5, node, EMPTY + ', show = "other.toml"') for node in ("control", "gm", "desk", "amp", "wedge")]
    forged = night(tmp_path, *restarts, add(9, "click"), other=SHOW.replace("Small", "Other"))
    assert "another-show" in excused(forged.check())
    forged.find("control", "edit", 9)[0][6] += 1
    forged.remove("control", forged.find("control", "named", 9))
    assert_caught(forged, UNASKED)


@pytest.mark.parametrize("had_fallen_due", [True, False])
def test_a_retry_may_be_acknowledged_after_show_time_went_back_only_if_its_time_had_come(tmp_path, had_fallen_due):
    earlier = ', clock_error = "-3600s"'
    others = crew(6, "power-off", ', for = "0.3s", node = ["gm", "desk", "wedge", "core-*"]' + EMPTY + earlier)
    forged = night(tmp_path, add(4, "click", ', in = "1.5s"'), off(4.3, 2.5, "control", EMPTY), others, off(6, 1, "amp", earlier))
    assert forged.find("control", "request", 6)[0][6] > 3000 * SECOND
    if not had_fallen_due:
        for reply in forged.find("control", "reply"):
            reply[6] = reply[6] if reply[6] == "-" else reply[6] + 48_000
    assert ("its time had not come" in forged.check().stdout) != had_fallen_due


@pytest.mark.parametrize("is_from_before", [True, False])
def test_a_disk_with_the_settings_of_a_reset_excuses_silence_only_if_its_table_is_from_before(tmp_path, is_from_before):
    events = crew(4, "reset-show", ', file = "same.toml"'), off(5, 5, "control"), *(cut(5, 5, keeper, "control") for keeper in ("gm", "wedge"))
    show = SHOW.replace('"console"', '"console", keeper = false')
    forged = night(tmp_path, add(2, "mix"), add(2.1, "mix"), add(2.2, "mix"), *events, off(5, 0.5, "amp", ', disk = "older"'), show=show, same=show)
    assert "wrong-stream" in [gap[-1] for gap in forged.find("amp", "gap", 6, 10)]
    after_the_reset, on_the_disk, again = forged.find("amp", "runs", 4)
    on_the_disk[2:] = after_the_reset[2:]
    forged.remove("amp", [again])
    if not is_from_before:
        forged.find("amp", "table-step", 5)[0][3] = forged.find("amp", "table-step", 4, 5)[-1][3]
    said = forged.check().stdout
    assert ("No promise broke" if is_from_before else "owed, but not played") in said, said


@pytest.mark.parametrize("added, is_owed", [([], True), (["wedge"], True), (["amp"], False), (["amp", "desk"], False)])
def test_a_lock_is_owed_only_with_most_of_the_voters_that_a_stored_show_had_first(tmp_path, added, is_owed):
    forged = night(tmp_path, APPLY % (1.5, "same"), off(2, 60, "wedge"), same=SHOW.replace('"dj"', '"guest"'))
    forged.say("amp", 3, 14, "holdover")
    for node in added:
        forged.add("conductor", 0, "added-voter", 0, number_of(forged, node))
    assert ("amp: was not locked" in forged.check().stdout) == is_owed


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_rack_that_starts_owes_its_level_from_its_first_sound(tmp_path, disk):
    forged = night(tmp_path, trim(3, 1), off(5, 0.5, "amp", f', disk = "{disk}"'))
    first, [level] = forged.find("amp", "played", 5)[0], forged.find("amp", "level", 5)
    level[0], level[6] = forged.find("amp", "started", 5)[0][0] + 10_000_000, first[9] + 480
    assert_caught(forged, "was at 0 dB")


def test_an_old_disk_may_not_sound_where_a_keeper_could_have_warned_it(tmp_path):
    away = [cut(6, 5, keeper, "control") for keeper in ("gm", "desk", "wedge")]
    patches = add(2, "click"), add(3, "mix"), add(4, "click"), add(5, "dj")  # whichever older table returns, it lacks dj
    forged = night(tmp_path, *patches, off(6.5, 4.5, "control"), *away, off(6, 0.5, "amp", ', disk = "older"'))
    cuts = forged.find("conductor", "link-fault")
    forged.remove("conductor", cuts + [each for each in forged.find("conductor", "fault-ended") if each[2] in {it[2] for it in cuts}])
    assert_caught(forged, UNASKED)
