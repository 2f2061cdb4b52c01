"""The silence before a route begins is a gap too: a wait for the table, or for either of two sources."""

import json

import pytest
from forgery import SECOND, Forgery, stamp_at
from product import rehearse

SHOW = """
name = "Gig"
switch = [{ name = "core" }, { name = "far", uplink = "core" }]
grandmaster = [{ name = "gm-1", switch = "core", priority1 = 100 }, { name = "gm-2", switch = "far" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = ["desk", "box"], kind = "console", switch = ["core", "far"] }, { name = "amp", kind = "amplifier", switch = "far", outputs = 4 }]
stream = [{ name = "main", from = "desk" }, { name = "side", from = "box" }]
route = [{ stream = "main", backup = "side", to = "amp" }]
"""


def waits(evidence):
    return [each for each in evidence.records("amp") if each[1] == "gap" and each[6] == "waiting"]


@pytest.fixture(scope="module")
def late_table(tmp_path_factory):
    night = """duration = "9s"
    event = [{ at = "3s", for = "4s", do = "freeze", node = "control" }, { at = "3.5s", for = "500ms", do = "power-off", node = "amp" }]"""
    return rehearse(tmp_path_factory.mktemp("late"), SHOW, night, "--sim")


def test_the_wait_for_a_table_is_a_gap_up_to_the_routes_first_packet(late_table, tmp_path):
    late_table.assert_holds("play", "gaps")
    evidence = Forgery(late_table, tmp_path)
    [(*_, first, packets, _)] = waits(evidence)
    assert 1000 <= packets < 1020 and late_table.report["gaps_true"] == late_table.report["gaps_reported"] == packets
    assert (first + packets) * 48 == min(each[9] for each in evidence.find("amp", "played", 4))


def test_a_controller_that_is_late_with_no_fault_breaks_play_and_breaks_gaps_only_if_the_wait_is_unreported(late_table, tmp_path):
    forged = Forgery(late_table, tmp_path)
    forged.remove("conductor", [each for each in forged.records("conductor") if {"freeze", "fault-ended"} & set(each)])
    report = forged.check().report
    assert (report["promises"]["play"], report["promises"]["gaps"]) == ("broken", "held")
    forged.remove("amp", waits(forged))
    without = forged.check().report
    assert without["promises"]["gaps"] == "broken"
    assert without["avoidable_gaps"] == report["avoidable_gaps"] > 0 and report["gaps_true"] == report["gaps_reported"]


@pytest.mark.parametrize("moved, copies", [(1, 1), (-2000, 1), (10**15, 1), (0, 2)], ids=["played", "off", "to-come", "twice"])
def test_a_wait_that_did_not_happen_breaks_gaps(late_table, tmp_path, moved, copies):
    forged = Forgery(late_table, tmp_path)
    [wait] = waits(forged)
    wait[4] += moved
    forged.records("amp").extend([wait] * (copies - 1))
    assert forged.check().report["promises"]["gaps"] == "broken"


@pytest.mark.rig
def test_a_wait_reaches_the_show_log(tmp_path):
    night = 'duration = "5s"\nevent = [{ at = "0s", for = "3s", do = "power-off", node = "control" }]'
    run = rehearse(tmp_path, SHOW, night, "--lockstep")
    log = [json.loads(line) for line in (run.out / "disks" / "control.jsonl").read_text().splitlines()]
    logged = [[each["first_packet"], each["packets"]] for each in log if each.get("cause") == "waiting"]
    assert logged and logged == [each[4:6] for each in waits(Forgery(run, tmp_path))]


@pytest.mark.parametrize("controller_at, off_ms", [("core", 4050), ("core", 4200), ("far", 3050), ("far", 3100)])
def test_the_wait_for_a_backup_that_has_only_just_started_is_a_gap_if_the_first_source_is_cut_off(tmp_path, controller_at, off_ms):
    night = f"""duration = "14s"
    event = [{{ at = "5s", for = "6s", do = "cut", link = "far-*.up" }},
             {{ at = "5.12s", for = "2.74s", do = "power-off", node = "amp" }},
             {{ at = "5.18s", for = "{off_ms}ms", do = "power-off", node = "box" }}]"""
    run = rehearse(tmp_path, SHOW.replace('"control", switch = "core"', f'"control", switch = "{controller_at}"'), night, "--sim")
    run.assert_holds("play", "gaps")
    assert waits(Forgery(run, tmp_path))


@pytest.mark.parametrize("desk_ms, box_ms", [(4060, 4100), (4100, 4060), (4060, 9000)], ids=["first", "backup", "no-backup"])
def test_there_is_no_gap_before_desks_that_start_just_after_the_receiver(tmp_path, desk_ms, box_ms):
    starts = {"amp": 4000, "desk": desk_ms, "box": box_ms}
    events = ", ".join(f'{{ at = "0s", for = "{ms}ms", do = "power-off", node = "{node}" }}' for node, ms in starts.items())
    run = rehearse(tmp_path, SHOW.replace("controller =", "# "), f'duration = "6s"\nevent = [{events}]', "--sim")
    run.assert_holds("play", "gaps")
    assert run.report["gaps_reported"] == 0


def test_a_rack_that_starts_in_the_middle_of_a_swap_reports_the_wait_for_its_old_stream(tmp_path):
    night = """duration = "9s"
    event = [{ at = "3s", do = "power-off", node = "box" }, { at = "3.5s", do = "swap-route", node = "amp", stream = "side" },
             { at = "4.4s", for = "1250ms", do = "freeze", node = "control" }, { at = "4.5s", for = "500ms", do = "power-off", node = "amp" },
             { at = "5s", for = "920ms", do = "cut", node = "desk", traffic = "audio" }]"""
    run = rehearse(tmp_path, SHOW.replace('backup = "side", ', ""), night, "--sim")
    run.assert_holds("gaps")
    assert 130 < run.report["gaps_reported"] < 200


def test_only_a_blank_rack_that_no_controller_can_reach_may_withhold_its_routes(tmp_path):
    night = """duration = "10s"
    event = [{ at = "3s", for = "6s", do = "freeze", node = "control" }, { at = "3.5s", for = "500ms", do = "power-off", node = "amp", disk = "empty" }]"""
    run = rehearse(tmp_path, SHOW, night, "--sim")
    run.assert_holds("play", "gaps")
    assert run.report["exemptions"]["lost-table"]["excused"] > 3000

    in_touch = Forgery(run, tmp_path / "in-touch")
    in_touch.remove("conductor", [each for each in in_touch.records("conductor") if {"freeze", "fault-ended"} & set(each)])
    assert in_touch.check().report["avoidable_gaps"] > 3000

    with_a_table = Forgery(run, tmp_path / "with-a-table")
    with_a_table.find("amp", "table-step", 4)[0][3] = with_a_table.find("amp", "table-step", 0, 3.5)[-1][3]
    assert with_a_table.check().report["avoidable_gaps"] > 3000


def test_a_route_that_is_added_again_and_waits_through_a_long_freeze_is_no_false_alarm(tmp_path):
    night = """duration = "24s"
    event = [{ at = "3s", do = "remove-route", node = "amp", output = 1 },
             { at = "3.5s", for = "2s", do = "cut", node = "desk", traffic = "media" },
             { at = "4s", do = "add-route", node = "amp", output = 1, stream = "main" },
             { at = "4.15s", for = "15s", do = "freeze", node = "amp" }]"""
    run = rehearse(tmp_path, SHOW, night, "--sim")
    run.assert_holds("play", "gaps")
    assert run.report["gaps_true"] == run.report["gaps_reported"] > 15_000


def test_a_run_that_a_real_process_wrote_down_only_after_a_long_freeze_is_no_false_alarm(tmp_path):
    night = 'duration = "24s"\nevent = [{ at = "5s", for = "15s", do = "freeze", node = "amp" }]'
    evidence = Forgery(rehearse(tmp_path, SHOW, night, "--sim"), tmp_path)
    evidence.manifest["world"] = "lockstep"
    (evidence.out / "evidence" / "manifest.json").write_text(json.dumps(evidence.manifest))
    last = [each for each in evidence.find("amp", "played") if each[9] < stamp_at(evidence.manifest, 4.9)][-1]
    last[0] = 20 * SECOND
    evidence.check().assert_holds("play", "gaps")


def test_the_wait_of_a_route_that_is_removed_before_it_has_played_is_a_gap_too(tmp_path):
    night = """duration = "9s"
    event = [{ at = "3s", for = "2s", do = "cut", link = ["amp.red", "amp.blue"], traffic = "control" },
             { at = "3.5s", for = "500ms", do = "power-off", node = "amp" },
             { at = "4.9s", do = "remove-route", node = "amp", output = 1 }]"""
    run = rehearse(tmp_path, SHOW, night, "--sim")
    run.assert_holds("play", "gaps")
    assert len(waits(Forgery(run, tmp_path))) == 1


def test_a_new_backup_of_a_dead_source_loses_no_packet(tmp_path):
    night = """duration = "6s"
    event = [{ at = "3s", do = "power-off", node = "box" },
             { at = "3s", for = "3s", do = "delay", link = ["amp.red", "amp.blue"], traffic = "control", by = "1500us" },
             { at = "4s", do = "backup-route", node = "amp", output = 1, stream = "main" }]"""
    run = rehearse(tmp_path, SHOW.replace('stream = "main", backup = "side"', 'stream = "side"'), night, "--sim")
    evidence = Forgery(run, tmp_path)
    assert evidence.find("amp", "started", 4)[0][7] == min(each[9] for each in evidence.find("amp", "played", 4) if each[4] == 0)


def test_a_revert_keeps_its_sample_though_the_failover_comes_just_before_it(tmp_path):
    night = """duration = "7s"
    event = [{ at = "3s", do = "revert-route", node = "amp", output = 1, in = "2s" },
             { at = "4945ms", for = "30ms", do = "cut", link = ["desk.red", "desk.blue"], traffic = "audio" }]"""
    run = rehearse(tmp_path, SHOW, night, "--sim")
    run.assert_holds("play", "ack")
    assert len(Forgery(run, tmp_path).find("amp", "started", 4)) == 2
