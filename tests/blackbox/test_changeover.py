"""Live patching keeps its promises through a changeover, and the checker names each violation that is planted."""

import subprocess

import pytest
from forgery import SECOND, Forgery, stamp_at
from live import RIG, eventually, running
from product import CLUB, CORVANE, REPOSITORY, Run, rehearse
from turn_probe import clean_turns
from test_check import assert_names

CHANGEOVER = REPOSITORY / "scenarios" / "changeover.toml"
ROUTE_PROMISES = ("ack", "keep", "play", "gaps")


def assert_nothing_was_lost(run):
    run.assert_holds(*ROUTE_PROMISES)
    assert run.report["avoidable_gaps"] == 0
    assert run.report["requests"] > 600 and run.report["requests_pending"] == 0
    assert run.report["requests_acknowledged"] > 0.8 * run.report["requests"]


@pytest.mark.parametrize("seed, latency_ms", [(1, 100), (2, 3.5), (10, 4)])
def test_the_club_changes_over_in_the_sim(tmp_path, seed, latency_ms):
    run = rehearse(tmp_path, CLUB, CHANGEOVER, "--sim", "--seed", seed, "--latency-ms", latency_ms)
    assert_nothing_was_lost(run)
    assert run.report["route_ack_ms"]["p50"] < 50


@pytest.mark.rig
def test_the_club_changes_over_in_the_rig(tmp_path):
    with clean_turns(tmp_path):
        assert_nothing_was_lost(rehearse(tmp_path, CLUB, CHANGEOVER, *RIG))


@pytest.mark.soak
def test_the_festival_changes_over_in_the_sim(tmp_path):
    assert_nothing_was_lost(rehearse(tmp_path, CLUB.with_name("stenholt.toml"), CHANGEOVER, "--sim", timeout=3600))


@pytest.mark.rig
def test_edits_made_by_hand_during_a_rehearsal_are_judged(tmp_path):
    scenario = tmp_path / "idle.toml"
    scenario.write_text('duration = "15s"')
    with running("rehearse", CLUB, scenario, "--out", tmp_path / "out") as plant:
        eventually(plant.is_playing)
        for words in ("route", "add", "keys:1-2", "bar-amp:3"), ("route", "remove", "wedge-1:1", "--at", "+2s"):
            done = plant.ask(*words)
            assert done.returncode == 0, done.stdout + done.stderr
        plant.fault("swap-route", "node=field-array", "stream=crowd")
        code, output = plant.wait()
    Run(tmp_path / "out", code, output, "").assert_holds()
    assert "3 of 3 requests" in output, output


ARMED = """duration = "12s"
event = [{ at = "3s", do = "save-scene", scene = "encore", changes = 1 },
         { at = "4s", do = "recall-scene", scene = "encore", in = "3s" },
         %s]"""


@pytest.mark.parametrize("change", ['do = "delete-scene"', 'do = "save-scene"'])
def test_changing_an_armed_scene_breaks_no_promise(tmp_path, change):
    run = rehearse(tmp_path, CLUB, ARMED % f'{{ at = "5s", {change}, scene = "encore" }}', "--sim")
    run.assert_holds("play", "gaps", "ack")
    assert run.report["requests_acknowledged"] == 2


@pytest.mark.parametrize("world", [("--sim",), pytest.param(RIG, marks=pytest.mark.rig)], ids=["sim", "rig"])
def test_a_receiver_that_a_withdrawal_misses_switches_back_and_must_be_named(tmp_path, world):
    events = """{ at = "5s", for = "3s", do = "cut", link = "bar-amp.*", traffic = "control" },
                { at = "5.5s", do = "withdraw" }"""
    run = rehearse(tmp_path, CLUB, ARMED % events, *world)
    run.assert_holds("play", "gaps", "ack")
    assert run.report["requests_acknowledged"] == 2
    forged = Forgery(run, tmp_path)
    [late] = [record for record in forged.find("controller", "settled") if record[-1]]
    late[-1] = type(late[-1])(False)
    assert "nobody asked for" in forged.check().stdout


def test_a_scene_on_a_silent_output_reports_even_a_short_wait_for_its_stream(tmp_path):
    scenario = """duration = "9s"
        event = [{ at = "7s", for = "300ms", do = "freeze", node = "box-*" },
                 { at = "7s", do = "add-route", node = "wedge-2", output = 2, stream = "bass", together = true }]"""
    run = rehearse(tmp_path, CLUB, scenario, "--sim", "--latency-ms", 3.5)
    run.assert_holds("play", "gaps", "ack")
    evidence = Forgery(run, tmp_path)
    sample = evidence.find("controller", "reply")[-1][6]
    first_packets = [gap[4] for gap in evidence.find("wedge-2", "gap") if gap[2] == 1]
    assert first_packets[:1] == [sample // 48]


# ---- Planted violations

SCENARIO = """
duration = "24s"
event = [
  { at = "5s", do = "swap-route", node = "bar-amp", stream = "fills" },
  { at = "6s", do = "remove-route", node = "wedge-1" },
  { at = "7s", do = "add-route", node = "wedge-2", output = 2, stream = "bass" },
  { at = "8s", do = "save-scene", node = "*-array", scene = "b", changes = 1 },
  { at = "9s", do = "recall-scene", scene = "b" },
  { at = "11s", for = "200ms", do = "power-off", node = "wedge-1" },
  { at = "11s", for = "200ms", do = "power-off", node = "bar-amp", disk = "empty" },
  { at = "15s", for = "6s", do = "power-off", node = "controller" },
  { at = "16s", for = "200ms", do = "power-off", node = "wedge-2", disk = "empty" },
]
"""


@pytest.fixture(scope="module")
def honest(tmp_path_factory):
    return rehearse(tmp_path_factory.mktemp("honest"), CLUB, SCENARIO, "--sim", "--latency-ms", 3.5)


@pytest.fixture
def forged(honest, tmp_path):
    return Forgery(honest, tmp_path)


def place(forged, kind, name):
    return [each["name"] for each in forged.manifest["show"][kind]].index(name)


def cut_unseen(forged, link, start, end):
    """The record says that a link was cut, though nothing behaved as if it were."""
    forged.add("conductor", round(start * SECOND), "link-fault", 9999, place(forged, "links", link), "-", 255, "cut", 0)
    forged.add("conductor", round(end * SECOND), "fault-ended", 9999)


def test_the_honest_run_holds(honest):
    honest.assert_holds(*ROUTE_PROMISES)
    assert honest.report["requests_acknowledged"] == 5


def test_an_armed_change_that_never_happens_though_an_edit_came_near_its_time(tmp_path):
    scenario = """duration = "9s"
        event = [{ at = "4s", do = "add-route", node = "wedge-2", output = 2, stream = "bass", together = true, in = "2s" },
                 { at = "5.9s", do = "swap-route", node = "wedge-2", output = 1, stream = "fills" }]"""
    run = rehearse(tmp_path, CLUB, scenario, "--sim")
    run.assert_holds("play", "ack")
    forged = Forgery(run, tmp_path)
    on_output_2 = [r for r in forged.records("wedge-2") if r[1] in ("started", "played", "stats", "gap") and r[2] == 1]
    forged.remove("wedge-2", on_output_2)
    assert_names(forged, ack="bass had not begun on output 2", play="route was not running", gaps="fell silent")


SMALL = """name = "Small"
latency = "4ms"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = ["desk", "guest"], kind = "console", switch = "core" }, { name = "amp", kind = "amplifier", switch = "core", outputs = 4 }]
stream = [{ name = "mix", from = "desk", channels = 1 }, { name = "click", from = "desk", channels = 1 }]
route = [{ stream = "mix", to = "amp", output = 1 }]
"""
MOVED = SMALL.replace('"click", from = "desk"', '"click", from = "guest"')


def test_a_route_that_was_made_ready_for_a_cue_and_never_sounded_breaks_no_promise(tmp_path):
    (tmp_path / "moved.toml").write_text(MOVED)
    scenario = """duration = "9s"
        event = [{ at = "5s", do = "add-route", node = "amp", output = 2, stream = "click", in = "2s" },
                 { at = "6970ms", do = "apply-show", file = "moved.toml" }]"""
    run = rehearse(tmp_path, SMALL, scenario, "--sim")
    run.assert_holds("play", "gaps", "ack")
    forged = Forgery(run, tmp_path)
    made_ready, sounded = ({each[4] for each in forged.find("amp", word, 6) if each[2] == 1} for word in ("started", "played"))
    assert len(made_ready) == 2 and len(sounded) == 1


def test_a_delay_that_waits_for_its_sample_keeps_the_stream_that_a_cue_brought_meanwhile(tmp_path):
    scenario = """duration = "8s"
        event = [{ at = "5s", do = "delay-route", node = "amp", output = 1, delay_samples = 100, together = true },
                 { at = "5010ms", do = "add-route", node = "amp", output = 1, stream = "click", in = "100ms" }]"""
    run = rehearse(tmp_path, SMALL, scenario, "--sim")
    streams_and_delays = [(each[4], each[6]) for each in Forgery(run, tmp_path).find("amp", "started")]
    assert streams_and_delays == [(0, 0), (1, 0), (1, 100)]
    assert run.report["requests_acknowledged"] == 2
    run.assert_holds("play", "gaps", "ack")


def test_the_checker_finishes_though_a_receiver_is_away_through_many_edits_cues_and_applies(tmp_path):
    """It needs a few seconds of processor time. When every open request was replayed at every turn, it needed minutes."""
    show, moved = (text.replace("channels = 1", "channels = 4") for text in (SMALL, MOVED))
    scenario = """duration = "30s"
        event = [{ at = "2s", for = "23s", do = "power-off", node = "amp" },
                 { at = "3s", do = "edit-routes", node = "amp", every = "83ms", times = 240 },
                 { at = "3.1s", do = "add-route", node = "amp", in = "1s", every = "1s", times = 20 },
                 { at = "3.2s", do = "apply-show", file = "moved.toml", every = "4s", times = 5 },
                 { at = "5.2s", do = "apply-show", file = "show.toml", every = "4s", times = 5 },
                 { at = "24.9s", do = "add-route", node = "amp", output = 1, stream = "click", delay_samples = 0 }]"""
    for name, text in ("show", show), ("moved", moved), ("night", scenario):
        (tmp_path / f"{name}.toml").write_text(text)
    command = "prlimit", "--cpu=75", CORVANE, "rehearse", "show.toml", "night.toml", "--sim", "--threads=1", "--out=out"
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr

    forged = Forgery(Run(tmp_path / "out", 0, done.stdout, done.stderr), tmp_path)
    forged.find("control", "edit", 24.9)[0][-1] = 7
    assert "click had not begun" in forged.check().stdout


def test_an_armed_change_may_come_early_by_true_time_but_not_by_show_time(tmp_path):
    scenario = """duration = "14s"
        event = [{ at = "4s", do = "swap-route", node = "bar-amp", stream = "fills", in = "1h" },
                 { at = "5s", for = "1s", do = "power-off", node = "*", except = "controller", clock_error = "2h" }]"""
    run = rehearse(tmp_path, CLUB, scenario, "--sim")
    run.assert_holds("ack", "play", "gaps")
    assert run.report["requests_acknowledged"] == 1
    forged = Forgery(run, tmp_path)
    forged.find("controller", "reply")[-1][6] += 2 * 3600 * 48_000
    assert_names(forged, ack="its time had not come")


def test_a_packet_that_two_routes_share_may_be_reported_by_each_and_no_more(tmp_path):
    scenario = """duration = "8s"
        event = [{ at = "3s", do = "delay-route", node = "bar-amp", output = 1, delay_samples = 1 },
                 { at = "4s", do = "power-off", node = "foh-desk" },
                 { at = "5s", do = "add-route", node = "bar-amp", output = 1, stream = "bar", delay_samples = 0, in = "1s" }]"""
    run = rehearse(tmp_path, CLUB, scenario, "--sim")
    run.assert_holds("gaps")
    forged = Forgery(run, tmp_path)
    gaps = forged.find("bar-amp", "gap", 5)
    [shared] = {one[4] + one[5] - 1 for one in gaps} & {other[4] for other in gaps if other[5] > 1} & {
        forged.find("bar-amp", "stopped", 5)[0][3] // 48
    }
    forged.add("bar-amp", 7 * SECOND, "gap", 0, gaps[0][3], shared, 1, "lost")
    assert_names(forged, gaps="1 packet reported as a gap once too often")


def test_a_withdrawn_change_that_fires_while_an_edit_is_waiting(tmp_path):
    scenario = """duration = "10s"
        event = [{ at = "3s", do = "add-route", node = "wedge-2", output = 2, stream = "bass", together = true, in = "4s" },
                 { at = "3.5s", do = "cut", link = "box-drums.*", traffic = "media" },
                 { at = "4s", do = "swap-route", node = "wedge-2", output = 1, stream = "drums" }, %s]"""
    for name in ("fired", "withdrawn"):
        (tmp_path / name).mkdir()
    fired = Forgery(rehearse(tmp_path / "fired", CLUB, scenario % "", "--sim"), tmp_path / "fired")
    withdrawn = rehearse(tmp_path / "withdrawn", CLUB, scenario % '{ at = "5s", do = "withdraw" }', "--sim")
    withdrawn.assert_holds("play")
    forged = Forgery(withdrawn, tmp_path)
    forged.records("wedge-2")[:] = fired.records("wedge-2")
    assert "nobody asked for" in forged.check().stdout


def test_an_unanswered_timed_recall_that_brings_a_form_which_its_scene_no_longer_had(tmp_path):
    run = rehearse(tmp_path, CLUB, ARMED % "", "--sim")
    forged = Forgery(run, tmp_path)
    forged.remove("controller", forged.find("controller", "reply", 6) + forged.find("controller", "settled", 6))
    forged.remove("conductor", forged.find("conductor", "told", 6))
    assert forged.check().code == 0
    scene = forged.find("controller", "request", 3, 4)[0][4]
    forged.add("controller", round(3.5 * SECOND), "request", 1234, "save-live", scene, 0, "-")
    forged.add("controller", round(3.5 * SECOND), "reply", 1234, 9, "acknowledged", "-", "-")
    assert_names(forged, play="nobody asked for")


def test_a_swap_acknowledged_while_one_network_was_cut(forged):
    cut_unseen(forged, "bar-amp.blue", 4.9, 5.5)
    assert_names(forged, ack="fills could not reach it on both networks at once")


def test_a_removal_acknowledged_while_one_network_was_cut(forged):
    cut_unseen(forged, "wedge-1.red", 5.9, 6.5)
    assert_names(forged, ack="removal could not reach both networks")


def test_an_acknowledgement_that_comes_before_the_change(forged):
    asked = forged.find("controller", "request", 7, 8)[0][0]
    for record in forged.find("controller", "reply", 7, 8) + forged.find("controller", "settled", 7, 8):
        record[0] = asked
    assert_names(forged, ack="bass had not begun on output 2", play="route was not running", gaps="fell silent")


def test_an_acknowledged_route_that_plays_something_else(forged):
    forged.find("controller", "edit", 5, 6)[0][6] = place(forged, "streams", "crowd")
    assert_names(forged, ack="crowd had not begun", keep="nobody asked for", play="nobody asked for")


def test_an_acknowledgement_that_no_controller_gave(forged):
    forged.add("conductor", 20 * SECOND, "told", 1234, "acknowledged", 10**6)
    assert_names(forged, ack="no controller gave")


def test_an_acknowledgement_of_what_was_said_to_be_superseded(forged):
    acknowledged = forged.find("controller", "reply", 7, 8)[-1]
    forged.add("controller", acknowledged[0] - 1, *acknowledged[1:4], "superseded", *acknowledged[5:])
    assert_names(forged, ack="had failed, and then that it was acknowledged")


def test_a_rack_that_waits_for_a_controller_that_is_there(forged):
    started = forged.find("bar-amp", "started", 11)[0]
    late = stamp_at(forged.manifest, 12.5)
    for run in forged.find("bar-amp", "played", 11.2):
        skipped = min(max(late - run[9], 0), run[8])
        run[8:11] = run[8] - skipped, run[9] + skipped, run[10] + skipped
    forged.remove("bar-amp", [run for run in forged.find("bar-amp", "played") if run[8] == 0])
    started[7] = late
    assert "owed, but the route was not running" in forged.check().stdout


def test_a_route_that_stops_though_nobody_asked(forged):
    forged.remove("controller", [r for r in forged.records("controller") if 6 * SECOND <= r[0] < 7 * SECOND])
    forged.remove("conductor", forged.find("conductor", "told", 6, 7))
    assert_names(forged, play="wedge-1 output 1 .* route was not running", gaps="fell silent")


def move_start(forged, node, seconds, samples):
    """The route that began then begins so much later, and so does what it played."""
    started = forged.find(node, "started", seconds, seconds + 1)[0]
    first = next(r for r in forged.find(node, "played", seconds) if r[9] == started[7])
    started[7] += samples
    first[8:11] = first[8] - samples, first[9] + samples, first[10] + samples


def test_a_swap_with_a_gap_of_one_sample(forged):
    move_start(forged, "bar-amp", 5, 1)
    assert "1 packet owed, but the route was not running" in forged.check().stdout


def test_a_swap_whose_silence_a_fault_excuses_but_nobody_reports(forged):
    move_start(forged, "bar-amp", 5, 48)
    started = forged.find("bar-amp", "started", 5, 6)[0]
    sender = forged.manifest["show"]["nodes"][forged.manifest["show"]["streams"][started[4]]["sender"]]["name"]
    for port in 0, 1:
        forged.add(sender, started[0], "harmed", port, "dropped", started[4], (started[7] - 48) % 2**32, 0, 1, 0)
    assert_names(forged, gaps="no route to report the gap")


def test_a_swap_with_an_overlap_of_one_sample(forged):
    move_start(forged, "bar-amp", 5, -1)
    assert "before the route that it replaced had ended" in forged.check().stdout


def test_a_scene_that_switches_one_sample_out(forged):
    forged.find("controller", "reply", 9, 10)[-1][6] += 1
    assert_names(forged, ack="switched 1 sample before the rest of its scene")


def test_a_straggler_with_no_excuse(forged):
    forged.find("controller", "settled", 9, 10)[0][4] = 1
    assert_names(forged, ack="missed the scene's sample")


def test_a_straggler_that_had_no_show_time_when_asked_but_had_it_long_before_the_sample(tmp_path):
    scenario = """duration = "9s"
        event = [{ at = "0s", for = "3s", do = "cut", node = "bar-amp", traffic = "timing" },
                 { at = "7s", do = "swap-route", node = "bar-amp", stream = "fills", together = true }]"""
    forged = Forgery(rehearse(tmp_path, CLUB, scenario, "--sim"), tmp_path)
    request = forged.find("controller", "request")[0]
    request[6] = ahead = 5_200_000_000
    for record in [record for record in forged.records("controller") if record[0] == request[0]]:
        record[0] -= ahead
    forged.check().assert_holds("ack")
    forged.find("controller", "settled")[0][4] = 1
    assert_names(forged, ack="missed the scene's sample")


def test_a_straggler_whose_sample_a_new_leader_chose_while_it_could_reach_it(tmp_path):
    scenario = """duration = "9s"
        event = [{ at = "4s", for = "1s", do = "cut", node = "controller", traffic = "control" },
                 { at = "4.2s", do = "swap-route", node = "bar-amp", stream = "fills", together = true },
                 { at = "4.5s", for = "1s", do = "power-off", node = "controller" }]"""
    forged = Forgery(rehearse(tmp_path, CLUB, scenario, "--sim"), tmp_path)
    forged.check().assert_holds("ack")
    forged.find("controller", "settled")[0][4] = 1
    assert_names(forged, ack="missed the scene's sample")


def etcd_was_down(tmp_path, at, disk="kept"):
    faults = tmp_path / "faults.toml"
    faults.write_text(f'event = [{{ at = "{at}s", for = "1s", do = "power-off", store = "etcd", disk = "{disk}" }}]')
    return "--faults", faults


def test_a_straggler_is_excused_by_a_declared_outage_of_etcd_only_at_that_time(forged, tmp_path):
    forged.find("controller", "settled", 9, 10)[0][4] = 1
    forged.check(*etcd_was_down(tmp_path, 8.5)).assert_holds(*ROUTE_PROMISES)
    for at in (7, 12):
        assert "missed the scene's sample" in forged.check(*etcd_was_down(tmp_path, at)).stdout


def test_a_change_of_mind_is_not_excused_by_the_loss_of_etcds_disks_alone(forged, tmp_path):
    acknowledged = forged.find("controller", "reply", 7, 8)[-1]
    asked = forged.find("controller", "request", 7, 8)[0][0]
    forged.add("controller", asked + 1, *acknowledged[1:4], "superseded", *acknowledged[5:])
    between = round((asked + acknowledged[0]) / 2 / SECOND, 6)
    assert "had failed, and then" in forged.check(*etcd_was_down(tmp_path, between, "older")).stdout
    assert "had failed, and then" in forged.check(*etcd_was_down(tmp_path, between)).stdout


def test_a_frozen_controller_is_no_excuse_for_a_change_of_mind(forged, tmp_path):
    acknowledged = forged.find("controller", "reply", 7, 8)[-1]
    forged.add("controller", acknowledged[0] - 1, *acknowledged[1:4], "superseded", *acknowledged[5:])
    (tmp_path / "faults.toml").write_text('event = [{ at = "7s", for = "100ms", do = "freeze", node = "controller" }]')
    assert "had failed, and then" in forged.check("--faults", tmp_path / "faults.toml").stdout


def test_a_route_that_every_disk_holds_is_timed_from_the_power_up_though_no_controller_runs(tmp_path):
    own_disk = SCENARIO.replace('node = "wedge-2", disk = "empty"', 'node = "wedge-2"')
    honest = rehearse(tmp_path, CLUB, own_disk, "--sim", "--latency-ms", 3.5)
    forged = Forgery(honest, tmp_path)
    assert honest.report["power_on_to_playing_s"] < 2
    forged.remove("wedge-2", [played for played in forged.find("wedge-2", "played", 16, 21.5) if played[2] == 0])
    assert forged.check().report["power_on_to_playing_s"] > 4


def test_a_removed_route_that_returns_after_a_restart(forged):
    started = forged.find("wedge-1", "started")[0]
    forged.add("wedge-1", 14 * SECOND, *started[1:7], started[7] + 12 * 48_000)
    assert_names(forged, keep="had been taken away, after the acknowledgement at 6", play="taken away", gaps="missed")


def test_an_added_route_that_a_kept_disk_has_lost(forged):
    next(r for r in forged.find("conductor", "node-fault", 16.1, 17) if r[4] == "power-on")[5] = "kept"
    assert_names(forged, keep=r"wedge-2 output 2 \(bass\).* not running", play="not running", gaps="fell silent")


def test_stale_routes_that_are_not_marked_unconfirmed(forged):
    forged.find("wedge-2", "table", 16)[0][3] = 1
    assert_names(forged, keep=r"wedge-2 output 2 \(bass\).* not running", play="not running", gaps="fell silent")


def test_stale_routes_while_a_controller_can_be_reached(forged):
    controller = place(forged, "nodes", "controller")
    forged.remove("conductor", [r for r in forged.find("conductor", "node-fault", 15) if r[3] == controller])
    forged.remove("controller", forged.find("controller", "boot", 15))
    assert_names(forged, keep=r"wedge-2 output 2 \(bass\).* not running", play="not running", gaps="fell silent")


def test_a_saved_scene_that_is_forgotten(forged):
    scene = forged.find("controller", "request", 8, 9)[0][4]
    forged.add("controller", 23 * SECOND, "request", 1234, "recall", scene, 0, "-")
    forged.add("controller", 23 * SECOND, "reply", 1234, 0, "refused", "unknown-name", "-")
    assert_names(forged, keep="whose recall found none")
