"""The checker can fail: each test plants one violation in a real run's evidence, and `check` must name it."""

import json
import re
import shutil
import subprocess
import sys

import pytest
from forgery import SECOND, Forgery, stamp_at
from product import CLUB, PLANT_PROMISES, REPOSITORY, as_file, corvane, rehearse

SCENARIO = """
duration = "45s"
event = [
  { at = "6s", for = "30ms", do = "cut", node = "bar-amp", traffic = "media" },
  { at = "8s", for = "3s", do = "cut", link = "field-array.red", traffic = "media" },
  { at = "8s", for = "3s", do = "delay", link = "field-array.blue", traffic = "media", by = "2ms" },
  { at = "10s", for = "1s", do = "delay", link = "field-blue.up", traffic = "media", by = "300us" },
  { at = "12s", for = "500ms", do = "power-off", node = "wedge-2" },
  { at = "12s", for = "1s", do = "freeze", node = "wedge-3" },
  { at = "15s", do = "power-off", node = "gm-main" },
  { at = "19s", for = "4s", do = "cut", node = "wedge-1" },
  { at = "27s", do = "cut", link = "field-*.up" },
]
"""


@pytest.fixture(scope="module")
def honest(tmp_path_factory):
    return rehearse(tmp_path_factory.mktemp("honest"), CLUB, SCENARIO, "--sim", "--latency-ms", 3.5)


@pytest.fixture
def forged(honest, tmp_path):
    return Forgery(honest, tmp_path)


def assert_names(forged, **complaints):
    """Exactly these promises are found broken, and the table says each in these words."""
    run = forged.check()
    assert run.code == 1, run.stdout + run.stderr
    assert set(run.report["violations"]) == set(complaints), run.stdout
    for promise, words in complaints.items():
        assert run.report["promises"].get(promise, "broken") == "broken"
        assert re.search(words, run.stdout), run.stdout
    return run


def test_the_honest_run_holds_and_is_judged_the_same_again(honest, forged):
    honest.assert_holds(*PLANT_PROMISES)
    assert honest.report["promises"]["ack"] == honest.report["promises"]["keep"] == "untested"
    assert honest.report["gaps_true"] == honest.report["gaps_reported"] > 0
    forged.single_out("bar-amp", 5)  # a run in three pieces is the same run
    assert forged.check().report == honest.report


@pytest.mark.parametrize("stalled", [True, False])
def test_an_unreported_gap_before_a_kill_is_only_overdue_if_the_receiver_never_ran_again(forged, stalled):
    *_, last = forged.find("wedge-2", "played", 0, 12.1)
    last[8] = stamp_at(forged.manifest, 11.3) - last[9]
    assert last[8] > 0
    if stalled:
        forged.remove("wedge-2", forged.find("wedge-2", "clock", 11.3, 12.1))
    found = forged.check().report["violations"]["gaps"]
    assert (found["count"], found["overdue"]) == (1, stalled)


def test_the_latency_needed_counts_a_packet_2_ms_late_and_none_later(honest):
    assert 3.0 < honest.report["latency_needed_ms"]["max"] < 3.1


def test_a_promise_that_was_never_exercised_is_untested(tmp_path):
    promises = rehearse(tmp_path, CLUB, 'duration = "5s"', "--sim").report["promises"]
    assert {name for name in promises if promises[name] == "untested"} == {"election", "rejoin", "ack", "keep"}


# ---- play


def test_a_repeated_block(forged):
    forged.add("bar-amp", *forged.single_out("bar-amp", 5))
    assert_names(forged, play=r"at [45]\.\d+ s, bar-amp output 1 \(bar\): 1 packet played twice")


def test_wrong_content(forged):
    forged.single_out("bar-amp", 5)[6] = "wrong"
    assert_names(forged, play="wrong content")


def test_a_one_sample_shift(forged):
    for run in forged.find("bar-amp", "played", 8):
        run[10] += 1
    assert_names(forged, play="played 1 sample late", align=r"fired 20\.\d+ µs before bar-amp")


def test_a_gap_that_no_fault_explains_is_avoidable_although_reported(forged):
    forged.lose("bar-amp", 5)
    assert assert_names(forged, play="1 packet owed, but not played").report["avoidable_gaps"] == 1


def test_a_packet_exactly_2_ms_late_on_its_only_leg_is_owed(forged):
    forged.lose("field-array", 9)
    assert_names(forged, play="field-array output 1 .*: 1 packet owed")


def test_delays_that_add_up_to_more_take_it(forged):
    forged.lose("field-array", 10.5)
    forged.check().assert_holds("play", "gaps")


def test_our_own_overflow_excuses_nothing(forged):
    for switch in "foh-red", "foh-blue":
        for harm in forged.find(switch, "harmed", 6, 9):
            harm[3] = "overflowed"
    assert_names(forged, play="bar-amp output 1 .*: 30 packets owed")


def test_a_switch_that_has_rebooted_has_300_ms_in_the_sim_to_bring_its_streams(tmp_path):
    scenario = """duration = "8s"
    event = [{ at = "3s", do = "cut", link = "bar-amp.blue", carrier_down = true }, { at = "4s", for = "1s", do = "power-off", node = "foh-red" }]"""
    forged = Forgery(rehearse(tmp_path, CLUB, scenario, "--sim"), tmp_path)
    forged.lose("bar-amp", 5.35)
    assert "bar-amp output 1 (bar): 1 packet owed" in forged.check().stdout


def test_a_device_has_350_ms_in_the_sim_from_having_show_time_to_playing(tmp_path):
    scenario = 'duration = "6s"\nevent = [{ at = "0s", for = "3s", do = "cut", node = "wedge-2", traffic = "timing" }]'
    forged = Forgery(rehearse(tmp_path, CLUB, scenario, "--sim"), tmp_path)
    has_time = next(r[0] for r in forged.find("wedge-2", "status") if r[3] != "no-show-time")
    late = forged.find("wedge-2", "started")[0][7] = stamp_at(forged.manifest, has_time / SECOND + 0.45)
    for run in forged.find("wedge-2", "played"):
        skipped = min(max(late - run[9], 0), run[8])
        run[8:11] = run[8] - skipped, run[9] + skipped, run[10] + skipped
    forged.remove("wedge-2", [run for run in forged.find("wedge-2", "played") if run[8] == 0])
    assert "owed, but the route was not running" in forged.check().stdout


def test_a_silent_cut_on_the_kernels_bridges_takes_its_packets_with_no_record_of_them_and_no_others(tmp_path):
    scenario = 'duration = "9s"\nevent = [{ at = "5s", for = "2s", do = "cut", node = "bar-amp", traffic = "media" }]'
    forged = Forgery(rehearse(tmp_path, CLUB, scenario, "--sim"), tmp_path)
    (forged.out / "evidence" / "manifest.json").write_text(json.dumps(forged.manifest | {"world": "native"}))
    for switch in "foh-red", "foh-blue":
        for harm in forged.find(switch, "harmed"):
            harm[7] = min(harm[7], 100)
    assert forged.check().report["avoidable_gaps"] == 0
    forged.lose("bar-amp", 4.99)
    forged.lose("bar-amp", 7.01)
    assert forged.check().report["avoidable_gaps"] == 2


@pytest.mark.parametrize("node, seconds", [("wedge-2", 13.6), ("wedge-3", 13.1), ("bar-amp", 44.98)])
def test_the_allowances_after_a_reboot_after_a_thaw_and_at_the_end_are_short(forged, node, seconds):
    forged.lose(node, seconds)
    assert_names(forged, play=f"{node} output 1 .*: 1 packet owed")


@pytest.mark.parametrize("fault", ['do = "cut", node = "bar-amp", carrier_down = true', 'do = "power-off", role = "sender"'])
def test_a_packet_that_had_arrived_before_a_fault_is_owed_however_long_the_latency(tmp_path, fault):
    run = rehearse(tmp_path, CLUB, f'duration = "8s"\nevent = [{{ at = "6s", {fault} }}]', "--sim", "--latency-ms", 100)
    run.assert_holds("play")
    forged = Forgery(run, tmp_path)
    forged.lose("bar-amp", 5.98)
    assert_names(forged, play="bar-amp output 1 .*: 1 packet owed")


def test_muting_is_an_excuse_only_while_unlocked(forged):
    next(node for node in forged.manifest["show"]["nodes"] if node["name"] == "bar-amp")["mute_when_unlocked"] = True
    (forged.out / "evidence" / "manifest.json").write_text(json.dumps(forged.manifest))
    forged.lose("bar-amp", 5, cause="muted")
    assert_names(forged, play="1 packet owed")
    forged.say("bar-amp", 3, 6, "unlocked")
    forged.check().assert_holds("play")


def test_a_route_that_never_starts(forged):
    forged.remove("stage-array", forged.find("stage-array", "started") + forged.find("stage-array", "played"))
    assert_names(forged, play="owed, but the route was not running", rejoin="stage-array: lost", gaps="fell silent")


def test_a_route_with_the_wrong_delay(forged):
    forged.find("field-delay", "started")[0][6] -= 1
    assert "nobody asked for" in forged.check().stdout


# ---- gaps


def test_an_unreported_gap(forged):
    forged.remove("bar-amp", forged.find("bar-amp", "gap"))
    assert_names(forged, gaps="30 packets missed, and never reported")


def test_a_gap_that_did_not_happen(forged):
    played = forged.find("bar-amp", "played", 7)[0]
    forged.add("bar-amp", 9 * SECOND, "gap", 0, played[4], stamp_at(forged.manifest, 9) // 48, 2, "lost")
    assert_names(forged, gaps="2 packets reported as a gap that did not happen")


def test_a_gap_reported_twice(forged):
    forged.add("bar-amp", *forged.find("bar-amp", "gap")[0])
    assert_names(forged, gaps="once too often")


def test_the_right_number_of_gaps_in_the_wrong_place(forged):
    forged.find("bar-amp", "gap")[0][4] -= 1
    run = assert_names(forged, gaps="did not happen")
    assert run.report["gaps_true"] == run.report["gaps_reported"]


# ---- time, align and slew


def test_a_false_locked(forged):
    forged.bend_clock("camera", 8, by_ns=1200, over_s=1)
    assert_names(forged, time=r"camera: was 1\.\d+ µs ahead of")


def test_a_bound_that_falls_short_while_a_new_leader_still_slews(tmp_path):
    night = """
    duration = "30s"
    event = [
      { at = "5s", for = "20s", do = "cut", node = "gm-backup" },
      { at = "5s", do = "heat", node = "gm-backup", ppm = 24, ramp = "16s" },
      { at = "25.12s", do = "take-over", node = "gm-backup" },
    ]"""
    honest = rehearse(tmp_path, CLUB, night, "--sim")
    assert honest.report["bounds_exceeded"] == 0
    forged = Forgery(honest, tmp_path / "forged")
    forged.bend_clock("camera", 24, by_ns=20_000, over_s=1)
    for status in forged.find("camera", "status", 0, 25.2) + forged.find("camera", "status", 25.5):
        status[2] = "unlocked"
    forged.add("camera", round(25.44 * SECOND), *forged.find("camera", "status", 0, 25.44)[-1][1:])
    during = forged.find("camera", "status", 25.2, 25.5)
    for status in during:
        status[2], status[4] = "holdover", 10_000
    assert forged.check().report["bounds_exceeded"] > 0


def test_an_error_that_lasts_for_one_reading(forged):
    forged.find("camera", "clock", 9)[0][2] += 1100
    assert "time" in forged.check().report["violations"]


def test_the_same_error_is_no_violation_while_owned_up_to(forged):
    forged.bend_clock("field-screen", 35, by_ns=30_000, over_s=1)
    forged.check().assert_holds("time", "align")


def test_an_unmarked_output_a_sample_out(forged):
    forged.bend_clock("bar-amp", 8, by_ns=22_000, over_s=1)
    assert_names(forged, time="bar-amp: was", align="bar-amp: fired 2.* neither was marked unlocked")


def test_a_settled_island_must_be_in_step_whatever_it_says(forged):
    run = forged.find("field-array", "played", 20)[-1]
    for node in "field-array", "field-sub-1":  # as if each had gone on playing something from within the island
        last = forged.find(node, "played")[-1]
        forged.remove(node, forged.find(node, "gap", 40))
        stamp = stamp_at(forged.manifest, 41)
        forged.add(node, 43 * SECOND, *last[1:7], 1, 48_000, stamp, stamp + last[10] - last[9], *run[11:])
    assert "align" not in forged.check().report["violations"]
    forged.bend_clock("field-array", 35, by_ns=30_000, over_s=1)
    assert "in a settled island" in forged.check().stdout


def test_a_2_microsecond_step(forged):
    step = forged.find("core-red", "clock", 9)[0]
    before = list(step)
    forged.bend_clock("core-red", 9, by_ns=2000, over_s=1e-9)
    forged.records("core-red").insert(forged.records("core-red").index(step), before)
    run = assert_names(forged, slew=r"core-red: its clock moved 2\.0\d µs")
    assert run.report["largest_step_ns"] >= 2000


def test_a_step_made_of_small_ones(forged):
    at, _, reading = forged.find("core-red", "clock", 9)[0]
    forged.bend_clock("core-red", (at + 1) / SECOND, by_ns=1600, over_s=1e-9)
    for part in range(1, 5):
        forged.add("core-red", at + part * 200_000, "clock", reading + part * 200_400)
    assert_names(forged, slew="core-red: its clock moved 1")


# ---- election


def test_two_grandmasters(forged):
    forged.say("gm-backup", 11, 15, "locked", forged.identity("gm-backup"))
    forged.remove("conductor", [r for r in forged.records("conductor") if 11.5 * SECOND < r[0] < 15 * SECOND])
    assert re.search(r"election +BROKEN(?s:.*)led as well as", forged.check().stdout)


def test_a_slow_election(forged):
    forged.say("gm-backup", 15, 17.1, "holdover", forged.identity("gm-main"))
    run = assert_names(forged, election="gm-backup: had not taken over, 2.00 s after the grandmaster failed")
    assert run.report["election_s"] > 2


def test_a_fault_that_changes_nobodys_choice_does_not_restart_an_election(tmp_path):
    scenario = """duration = "22s"
        event = [{ at = "15s", do = "power-off", node = "gm-main" }, { at = "16s", do = "cut", link = "field-red.up" }]"""
    forged = Forgery(rehearse(tmp_path, CLUB, scenario, "--sim"), tmp_path)
    forged.say("gm-backup", 15, 17.1, "holdover", forged.identity("gm-main"))
    assert_names(forged, election="gm-backup: had not taken over, 2.00 s after the grandmaster failed")


def test_a_device_that_follows_the_dead_grandmaster(forged):
    forged.say("camera", 15, 18, "holdover", forged.identity("gm-main"))
    assert_names(forged, election="camera: did not follow gm-backup")


PAIR = """name = "Pair"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core", priority1 = 10 }%s]
controller = [{ name = "control", switch = "core" }]
device = [{ name = ["amp", "wedge", "fill"], kind = "amplifier", switch = "core" }]
"""


@pytest.mark.parametrize(
    "election, spans, then, holds",
    [
        ("stock", [(12, 13)], "takes over", True),
        ("show", [(12, 13)], "takes over", False),
        ("stock", [(12, 15.5)], "takes over", False),
        ("stock", [(12, 13), (16, 17)], "takes over", False),
        ("stock", [(19, 20)], "takes over", False),
        ("stock", [(12, 13)], "gives up", False),
        ("stock", [(12, 13)], "is an amplifier", False),
    ],
)
def test_two_may_lead_after_an_election_only_in_a_stock_elections_one_handover(tmp_path, election, spans, then, holds):
    show = f'election = "{election}"\n' + PAIR % ', { name = ["second", "third"], switch = "core", priority1 = [20, 30] }'
    run = rehearse(tmp_path, show, 'duration = "23s"\nevent = [{ at = "8s", do = "power-off", node = "gm" }]', "--sim")
    run.assert_holds("election")
    forged = Forgery(run, tmp_path)
    follower, leader = sorted(("second", "third"), key=lambda it: forged.find(it, "status")[-1][5] == forged.identity(it))
    newcomer = "amp" if then == "is an amplifier" else follower
    for start, end in spans:
        forged.say(newcomer, start, end, "locked", forged.identity(newcomer))
        if then == "gives up":
            continue
        for node in "second", "third", "core-red", "core-blue", "amp", "wedge", "fill":
            forged.say(node, end, 23, "locked", forged.identity(newcomer))
        leader, newcomer = newcomer, leader
    said = forged.check().stdout
    assert ("led as well as" not in said, "did not follow" in said) == (holds, False)


@pytest.mark.parametrize("then", ["takes over", "gives up"])
def test_a_fault_elsewhere_does_not_excuse_a_second_leader_that_gives_up(tmp_path, then):
    show = 'election = "stock"\n' + PAIR % ', { name = ["second", "third"], switch = "core", priority1 = [20, 30] }'
    night = 'duration = "23s"\nevent = [{ at = "8s", do = "power-off", node = "gm" }, { at = "13.2s", do = "power-off", node = "fill" }]'
    forged = Forgery(rehearse(tmp_path, show, night, "--sim"), tmp_path)
    follower = next(each for each in ("second", "third") if forged.find(each, "status")[-1][5] != forged.identity(each))
    forged.say(follower, 12, 13, "locked", forged.identity(follower))
    for node in ("second", "third", "core-red", "core-blue", "amp", "wedge") if then == "takes over" else ():
        forged.say(node, 13, 23, "locked", forged.identity(follower))
    assert ("led as well as" in forged.check().stdout) == (then == "gives up")


BOXES = """name = "Gig"
latency = "4ms"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", count = 2, switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "desk", kind = "console", switch = "core" },
          { name = "amp", %s kind = "amplifier", switch = "core", outputs = 4 },
          { name = "wedge", %s kind = "amplifier", switch = "core", outputs = 4 }]
stream = [{ name = ["mix", "vocal"], from = "desk" }]
route = [{ stream = "mix", to = "amp" }, { stream = "vocal", to = "wedge" }]
"""
CHANGE_OF_PLACES = """duration = "18s"
event = [{ at = "4s", for = "0.2s", do = "power-off", node = "wedge", spare = "spare" }, { at = "5s", do = "replace", node = "wedge" },
         { at = "8s", do = "apply-show", file = "%s" }, { at = "13s", do = "add-route", node = "amp", stream = "vocal", output = 3 }]"""


@pytest.fixture(scope="module")
def changed_places(tmp_path_factory):
    """The spare on the wedge's cables becomes `amp`, and the box on the amplifier's becomes `wedge`."""
    folder = tmp_path_factory.mktemp("places")
    swapped = as_file(BOXES % ('box = "spare",', 'box = "amp",'), folder / "swapped.toml")
    return rehearse(folder, BOXES % ("", ""), CHANGE_OF_PLACES % swapped, "--sim")


def test_boxes_that_have_changed_places_play_each_others_routes_and_break_no_promise(changed_places):
    assert changed_places.code == 0, changed_places.stdout
    changed_places.assert_holds("play", "gaps", "ack")


@pytest.mark.parametrize("cables", ["amp", "wedge"])
def test_a_box_in_anothers_place_is_owed_its_sound(changed_places, tmp_path, cables):
    forged = Forgery(changed_places, tmp_path)
    forged.records(cables).remove(forged.find(cables, "played")[-1])
    assert "owed, but not played" in forged.check().stdout


@pytest.mark.parametrize("cables", ["amp", "wedge"])
def test_a_box_in_anothers_place_may_not_play_the_route_of_its_cables(changed_places, tmp_path, cables):
    forged = Forgery(changed_places, tmp_path)
    next(each for each in forged.find(cables, "started", 8) if each[2] == 0)[4] = forged.find(cables, "started")[0][4]
    assert "nobody asked for" in forged.check().stdout


def test_a_stream_is_owed_from_the_box_that_is_in_its_senders_place(tmp_path):
    show = BOXES.replace('"console"', '"amplifier"').replace('"mix", "vocal"], from = "desk"', '"mix", "vocal"], from = "amp"')
    show = show.replace('{ stream = "mix", to = "amp" }, { stream = "vocal", to = "wedge" }', '{ stream = "mix", to = "desk" }')
    swapped = as_file(show % ('box = "wedge",', 'box = "amp",'), tmp_path / "swapped.toml")
    night = f"""duration = "18s"
    event = [{{ at = "4s", do = "apply-show", file = "{swapped}" }}, {{ at = "10s", for = "1s", do = "cut", node = "wedge" }},
             {{ at = "15s", do = "power-off", node = "amp" }}]"""
    run = rehearse(tmp_path, show % ("", ""), night, "--sim")
    assert run.code == 0, run.stdout
    forged = Forgery(run, tmp_path)
    forged.lose("desk", 16)
    assert "1 packet owed, but not played" in forged.check().stdout


def test_an_acknowledgement_is_held_against_the_box_that_is_in_that_place(changed_places, tmp_path):
    forged = Forgery(changed_places, tmp_path)
    forged.remove("wedge", forged.find("wedge", "started", 13))
    assert "vocal had not begun on output 3" in forged.check().stdout


def test_a_grandmaster_that_an_apply_added_again_is_known_by_the_identity_that_it_leads_under(tmp_path):
    (tmp_path / "alone.toml").write_text(PAIR % "")
    scenario = """duration = "18s"
    event = [{ at = "4s", do = "apply-show", file = "alone.toml" }, { at = "7s", do = "apply-show", file = "show.toml" },
             { at = "12s", do = "power-off", node = "gm" }]"""
    run = rehearse(tmp_path, PAIR % ', { name = "backup", switch = "core" }', scenario, "--sim")
    run.assert_holds("election")
    forged = Forgery(run, tmp_path)
    forged.say("amp", 12, 18, "holdover", forged.find("backup", "status")[-1][5] + 1)
    assert "amp: did not follow backup" in forged.check().stdout


# ---- status and rejoin


def test_never_locking_is_no_way_to_pass(forged):
    forged.say("camera", 0, 45, "unlocked")
    run = assert_names(forged, status="camera: was not locked, after 10 s")
    assert run.report["unexcused_unlocked_s"] > 10
    assert run.report["cold_start_s"] is None


def test_a_lock_dropped_in_calm(forged):
    forged.say("camera", 39, 41, "holdover")
    assert_names(forged, status="camera: was not locked")


def test_a_clock_that_has_far_to_slew_excuses_only_itself(tmp_path):
    scenario = """duration = "32s"
    event = [{ at = "4s", for = "6s", do = "cut", node = "bar-amp", carrier_down = true },
             { at = "5s", for = "1s", do = "power-off", node = "*", except = "bar-amp", clock_error = "-60s" }]"""
    run = rehearse(tmp_path, CLUB, scenario, "--sim")
    run.assert_holds("status")
    forged = Forgery(run, tmp_path)
    assert forged.find("bar-amp", "status")[-1][2:4] == ["unlocked", "slewing"]
    forged.say("camera", 26, 32, "unlocked")
    assert_names(forged, status="camera: was not locked")


def test_a_time_that_was_founded_for_no_device_gives_none_the_time_to_slew(tmp_path):
    scenario = """duration = "30s"
    event = [{ at = "4s", for = "6s", do = "cut", node = ["amp", "wedge"], carrier_down = true },
             { at = "5s", for = "1s", do = "power-off", node = ["gm", "core-*", "fill"], clock_error = "1s" }]"""
    run = rehearse(tmp_path, PAIR % "", scenario, "--sim", "--voters", "few")
    run.assert_holds("status")
    forged = Forgery(run, tmp_path)
    assert forged.find("amp", "status")[-1][2:4] == ["unlocked", "slewing"]
    fill = [node["name"] for node in forged.manifest["show"]["nodes"]].index("fill")
    forged.remove("conductor", [r for r in forged.find("conductor", "node-fault", 5.5) if r[3] == fill])
    forged.remove("fill", [r for r in forged.records("fill") if r[0] > 5.5 * SECOND])
    assert_names(forged, status="amp: was not locked")


def test_a_device_that_drops_its_show_time_with_no_power_cut_still_owes_its_sound(tmp_path):
    forged = Forgery(rehearse(tmp_path, CLUB, 'duration = "9s"', "--sim"), tmp_path)
    stop, resume = (stamp_at(forged.manifest, at) for at in (5, 5.4))
    for packet in range(400):
        forged.remove("bar-amp", [forged.single_out("bar-amp", 5 + packet / 1000)])
    [started] = forged.find("bar-amp", "started")
    locked = forged.find("bar-amp", "status")[-1]
    forged.remove("bar-amp", [r for r in forged.records("bar-amp") if r[1] == "status" and 4.9 <= r[0] / SECOND <= 5.4])
    forged.add("bar-amp", 4_998_000_000, "stopped", 0, stop)
    forged.add("bar-amp", 4_990_000_000, "status", "unlocked", "no-show-time", 2**63 - 1, 0, "-", 0)
    forged.add("bar-amp", 5_400_000_000, *locked[1:])
    forged.add("bar-amp", 5_400_000_000, *started[1:7], resume)
    assert {"play", "gaps"} <= forged.check().report["violations"].keys()


def test_a_handover_excuses_no_lost_lock_where_every_device_votes(tmp_path):
    scenario = 'duration = "20s"\nevent = [{ at = "15s", do = "take-over", node = "gm-backup" }]'
    forged = Forgery(rehearse(tmp_path, CLUB, scenario, "--sim"), tmp_path)
    forged.say("camera", 15, 16, "holdover")
    assert_names(forged, status="camera: was not locked")


def test_a_handover_excuses_a_lost_lock_for_2_s_and_no_more(tmp_path):
    scenario = """duration = "20s"
    event = [{ at = "3s", do = "power-off", node = "bar-amp" }, { at = "15s", do = "take-over", node = "gm-backup" }]"""
    forged = Forgery(rehearse(tmp_path, CLUB, scenario, "--sim"), tmp_path)
    forged.say("camera", 16, 19, "holdover")
    assert_names(forged, status="camera: was not locked")


def test_locked_without_a_source(forged):
    forged.say("field-screen", 27, 30, "locked")
    assert re.search(r"status +BROKEN.*\n.*field-screen: said locked 2.00 s after losing", forged.check().stdout)


def test_a_cut_off_device_that_is_not_marked(forged):
    forged.say("wedge-1", 19, 23, "holdover")
    assert_names(forged, rejoin="wedge-1: had not marked its output unlocked 2.00 s after")


def test_a_return_that_costs_another_its_lock(forged):
    forged.say("camera", 23.2, 25.2, "holdover")
    assert_names(forged, rejoin="camera: lost its lock .* after wedge-1 came back")


def test_a_return_that_costs_another_a_gap(forged):
    forged.lose("bar-amp", 23.1)
    assert_names(forged, play="bar-amp", rejoin="bar-amp: lost 1 packet .* after wedge-1 came back")


# ---- The evidence itself


def assert_incomplete(forged, words):
    run = forged.check()
    assert run.code == 1 and not run.report["evidence_complete"]
    assert "held" not in run.report["promises"].values()
    assert re.search(words, run.stdout), run.stdout


@pytest.mark.parametrize("witness", ["camera", "core-red", "conductor"])
def test_a_missing_file(forged, witness):
    forged.file(witness).unlink()
    assert_incomplete(forged, f"{witness}'s file: it is missing")


def test_a_file_cut_short(forged):
    text = forged.file("camera").read_text()
    forged.file("camera").write_text(text[: len(text) // 2])
    assert_incomplete(forged, "camera's file: it is cut short")


def test_one_lost_line(forged):
    lines = forged.file("camera").read_text().splitlines(keepends=True)
    forged.file("camera").write_text("".join(lines[:50] + lines[51:]))
    assert_incomplete(forged, r"camera's file: it had \d+ lines")


def test_a_silent_stretch_in_a_sealed_file(forged):
    forged.remove("core-red", [r for r in forged.records("core-red") if 5 * SECOND < r[0] < 9 * SECOND])
    assert_incomplete(forged, "core-red: has no evidence for 4")


def test_a_clock_that_is_never_read(forged):
    forged.remove("camera", forged.find("camera", "clock"))
    assert_incomplete(forged, "camera: has no readings of its clock")


def test_an_end_anywhere_but_at_a_recorded_kill(forged):
    forged.remove("conductor", forged.find("conductor", "node-fault", 15, 16))
    assert_incomplete(forged, "gm-main: its evidence stops here, and it was not killed")


def test_faults_made_from_outside_count_once_they_are_declared(honest, forged, tmp_path):
    forged.remove("conductor", forged.find("conductor", "node-fault", 15, 16))
    forged.lose("bar-amp", 5)
    (tmp_path / "faults.toml").write_text("""event = [
      { at = "4.99s", for = "20ms", do = "cut", node = "bar-amp", traffic = "media" },
      { at = "15s", do = "power-off", node = "gm-main" },
    ]""")
    forged.check("--faults", tmp_path / "faults.toml").assert_holds(*PLANT_PROMISES)


def test_evidence_from_two_machines_is_judged_together(honest, forged, tmp_path):
    second = tmp_path / "second" / "evidence"
    (second / "nodes").mkdir(parents=True)
    shutil.copy(forged.out / "evidence" / "manifest.json", second)
    for file in (forged.out / "evidence" / "nodes").glob("field-*"):
        shutil.move(file, second / "nodes")
    assert forged.check().code == 1
    assert forged.check(second.parent).report == honest.report


def test_a_packet_that_there_cannot_be_is_damage_and_not_arithmetic(forged):
    packet = forged.single_out("bar-amp", 5)
    forged.add("bar-amp", packet[0], "gap", packet[2], packet[4], 10**17, 1, "lost")
    assert "names a packet that there cannot be" in forged.check().stdout


def test_a_folder_that_holds_no_run_is_bad_input(tmp_path):
    done = corvane("check", tmp_path)
    assert done.returncode == 2
    assert "manifest.json" in done.stderr


def test_a_long_runs_evidence_is_packed_and_is_judged_the_same_unpacked(tmp_path):
    run = rehearse(tmp_path, CLUB, 'duration = "601s"\nevent = [{ at = "5s", do = "power-off", role = "sender" }]', "--sim")
    run.assert_holds("play", "time")
    as_packed = run.report
    subprocess.run(["gunzip", *run.out.glob("evidence/nodes/*.txt.gz")], check=True, stdin=subprocess.DEVNULL)
    assert corvane("check", run.out).returncode == 0
    assert run.report == as_packed


def test_the_page_of_python_in_the_documentation_agrees(honest, forged):
    page = re.search(r"```python\n(.*?)```", (REPOSITORY / "docs" / "reference" / "evidence.md").read_text(), re.S)[1]

    def figures(run):
        printed = subprocess.run([sys.executable, "-c", page, run], capture_output=True, text=True, check=True).stdout
        return {name: float(value) for name, value in map(str.split, printed.splitlines())}

    theirs = figures(honest.out)
    assert theirs["packets_played"] == honest.report["packets_played"]
    assert theirs["misplayed"] == theirs["misreported"] == 0
    assert 0.8 < theirs["clock_spread_ns"] / honest.report["clock_spread_ns"] < 1.05

    forged.add("bar-amp", *forged.single_out("bar-amp", 5))
    forged.remove("bar-amp", forged.find("bar-amp", "gap"))
    theirs = figures(forged.check().out)
    assert (theirs["misplayed"], theirs["misreported"]) == (1, 30)
