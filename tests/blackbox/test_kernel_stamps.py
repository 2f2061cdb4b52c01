"""Nights in the rig on the kernel's own stamps, which lockstep cannot give."""

import json
import random
import signal
import subprocess
from pathlib import Path

import pytest
from fleet import Fleet
from forgery import SECOND, Forgery
from live import INTERRUPTED, running
from pace import PROMISES_WITH_DEADLINES, TETHER, at_paces, at_real_limits, open_pace, paces
from product import BAD_NIGHT, CLUB, CORVANE, PLANT_PROMISES, Run, as_file

SHORT_NIGHT = Path(__file__).with_name("short-night.toml")
OPEN_ENDED = 'duration = "9m"'
CLUB_ROUTES = 32


def night_on_one_machine(folder, pace, scenario):
    command = [*pace.prefix, *TETHER, CORVANE, "rehearse", CLUB, scenario, "--timestamps", "kernel"]
    command += ["--latency-ms", str(pace.latency_ms), "--out", folder / "out"]
    done = subprocess.run(command, capture_output=True, text=True)
    return Run(folder / "out", done.returncode, done.stdout, done.stderr)


def quiet_night_on_three_machines(folder, pace):
    with Fleet(folder, pace, 'duration = "15s"', "--timestamps", "kernel", loss=0) as fleet:
        fleet.start()
        fleet.finish()
        return fleet.check()


def fleet_that_can_lock(folder, pace, scenario, **options):
    """Stamps between machines give no lock. But here the leader is on cedar, with its switch and a third of the devices."""
    holds = {"cedar": ["gm-main", "core-red", "foh-red", "field-red", "bar-amp", "field-array"]}
    return Fleet(folder, pace, scenario, "--timestamps", "kernel", loss=0, holds=holds, **options)


def run_out(fleet, code=0):
    """While the fake clock is held."""
    fleet.pace.wait_for(lambda: all(launcher.poll() is not None for launcher in fleet.launchers.values()), 60)
    fleet.finish(code)
    return fleet.check()


@at_real_limits
@pytest.mark.parametrize("night", [SHORT_NIGHT, pytest.param(BAD_NIGHT, marks=pytest.mark.soak)], ids=lambda path: path.stem)
def test_the_club_stays_locked_through_a_bad_night_on_the_kernels_own_stamps(tmp_path, pace, night):
    run = night_on_one_machine(tmp_path, pace, night)
    run.assert_holds(*(promise for promise in PLANT_PROMISES if promise != "rejoin" or night == BAD_NIGHT))
    assert run.report["world"] == "rig" and run.report["timestamps"] == "kernel"
    assert run.report["avoidable_gaps"] == 0 and run.report["gaps_reported"] == run.report["gaps_true"] > 0
    assert run.report["bounds_exceeded"] == 0


@at_real_limits
def test_with_kernel_stamps_media_flows_between_machines_and_no_lock_is_false(tmp_path, pace):
    run = quiet_night_on_three_machines(tmp_path, pace)
    run.assert_holds("play", "gaps")
    assert run.report["avoidable_gaps"] == 0 and run.report["locked_share"] < 0.5


@at_paces("deadlines")
def test_clocks_between_machines_lock_truly_though_their_stamps_are_read_late(tmp_path, pace):
    dice = random.Random(1)
    with pace.held(), fleet_that_can_lock(tmp_path, pace, 'duration = "15s"', errors_ppm=(-200, -200, -200)) as fleet:
        fleet.start()
        fleet.wait_until(4)
        devices = sorted(fleet.processes("cedar", "device").items())
        for _ in range(150):
            pace.stop(dice.uniform(0.002, 0.03), *(process for _, process in dice.sample(devices, len(devices) // 2)))
            pace.sleep(0.002)
        run = run_out(fleet)
    run.assert_holds("play", "gaps", "time", "align", "slew")
    assert 0.25 < run.report["locked_share"] < 0.5
    assert run.report["bounds_claimed"] > 100 and run.report["bounds_exceeded"] == 0


@at_paces("deadlines")
def test_a_device_that_its_host_keeps_waiting_does_not_go_on_saying_locked(tmp_path, pace):
    night = 'duration = "12s"\nevent = [{ at = "5s", do = "heat", node = "bar-amp", ppm = 2, ramp = "5s" }]'
    with pace.held(), fleet_that_can_lock(tmp_path, pace, night) as fleet:
        fleet.start()
        fleet.wait_until(5.1)
        pace.stop(2.6, fleet.processes("cedar", "device")["bar-amp"])
        run = run_out(fleet)
    assert run.report["promises"]["time"] == "held", run.stdout
    statuses = Forgery(Run(fleet.outs[2], 0, "", ""), tmp_path).find("bar-amp", "status")
    states = [[state for at, _, state, *_ in statuses if at <= seconds * SECOND][-1] for seconds in (5, 5.7, 7.6, 12)]
    assert states == ["locked", "unlocked", "unlocked", "locked"]


@at_paces("deadlines")
def test_a_receiver_that_is_kept_waiting_over_the_end_reports_its_gaps(tmp_path, pace):
    with pace.held(), fleet_that_can_lock(tmp_path, pace, 'duration = "6s"') as fleet:
        fleet.start()
        fleet.wait_until(5)
        pace.stop(1.5, fleet.processes("cedar", "device")["bar-amp"])
        run = run_out(fleet)
    assert run.report["promises"]["gaps"] == "held", run.stdout
    assert run.report["gaps_reported"] == run.report["gaps_true"] > 500


@at_paces("deadlines")
def test_gaps_are_reported_to_the_end_by_a_machine_that_is_stopped_a_moment_before_the_others(tmp_path, pace):
    night = OPEN_ENDED + '\nevent = [{ at = "3s", do = "cut", role = "amplifier", traffic = "media" }]'
    with pace.held(), fleet_that_can_lock(tmp_path, pace, night) as fleet:
        fleet.start()
        fleet.wait_until(4)
        for name, then in ("cedar", 0.02), ("beech", 0.07), ("ash", 0):
            fleet.launchers[name].send_signal(signal.SIGINT)
            pace.sleep(then)
        run = run_out(fleet, INTERRUPTED)
    assert run.report["promises"]["gaps"] == "held" and run.report["gaps_true"] > 0, run.stdout


@at_paces("deadlines")
def test_a_node_that_ends_long_after_its_machine_was_stopped_is_only_overdue(tmp_path, pace):
    with pace.held(), fleet_that_can_lock(tmp_path, pace, 'duration = "9s"') as fleet:
        fleet.start()
        fleet.wait_until(4)
        device = fleet.processes("cedar", "device")["bar-amp"]
        pace.send(signal.SIGSTOP, [device])
        fleet.launchers["cedar"].send_signal(signal.SIGINT)
        pace.stop(3.5, device)
        pace.wait_for(lambda: all(launcher.poll() is not None for launcher in fleet.launchers.values()), 60)
        found = fleet.check().report["violations"]["evidence"]
    assert found["count"] == found["overdue"]


# The fake clock's stamps have no noise, so the rest use the real ones, and ask only that nothing false is said or played.
# A starved host can make anything late, and can fill the kernel's socket buffers at any latency. So whether a packet is
# missed, and whether a limit in time is kept, is for the tests above.
def assert_nothing_is_false(run):
    assert run.code in (0, 1), run.stderr
    report = run.report
    for name, found in report["violations"].items():
        assert name in PROMISES_WITH_DEADLINES or found["count"] == found["for_gaps"] + found["overdue"], f"{name}:\n{run.stdout}"
    assert report["packets_played"] > 0 and report["bounds_exceeded"] == 0, run.stdout
    could_not_report = any(report["violations"].get(name, {}).get("overdue") for name in ("play", "gaps"))
    assert could_not_report or report["gaps_reported"] == report["gaps_true"], run.stdout


def play_until_all_is_heard(plants, pace, seconds):
    """For at least that long, and until each of the club's routes has played."""

    def heard():
        answers = [plant.ask("status", "--json") for plant in plants]
        assert all(plant.launcher.poll() is None for plant in plants), "a launcher has ended"
        statuses = [json.loads(answer.stdout) for answer in answers if answer.returncode == 0]
        playing = [route for status in statuses for route in status["routes"] if route["played"]]
        return len(playing) == CLUB_ROUTES and all(status["running_s"] >= seconds for status in statuses)

    pace.sleep(seconds)
    pace.wait_for(heard, seconds)


def test_real_stamps_give_no_false_lock_or_bound_and_no_wrong_packet(tmp_path, pace):
    night = as_file(SHORT_NIGHT.read_text().replace('duration = "32s"', OPEN_ENDED), tmp_path / "night.toml")
    options = ("--timestamps", "kernel", "--latency-ms", str(pace.latency_ms))
    with running("rehearse", CLUB, night, "--out", tmp_path / "out", under=TETHER, rig=options) as plant:
        play_until_all_is_heard([plant], pace, 32)
        assert_nothing_is_false(plant.interrupt_and_check(tmp_path / "out"))


@pytest.fixture(scope="module", params=paces("content", group="real-stamps"))
def between_machines(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("real-stamps")
    with open_pace(request.param, folder) as pace, fleet_that_can_lock(folder, pace, OPEN_ENDED) as fleet:
        fleet.start()
        play_until_all_is_heard([fleet.plant(name) for name in fleet.NAMES], pace, 15)
        fleet.interrupt()
        return fleet


def test_real_stamps_between_machines_give_no_false_lock_and_no_wrong_packet(between_machines):
    run = between_machines.check()
    assert_nothing_is_false(run)
    assert run.report["locked_share"] < 0.5


def plant_a_false_lock(forged):
    """Two neighbours say locked all night, 2 µs apart. A starved clock may never have been set, so both are made up."""
    start = forged.manifest["show"]["start"]
    for node, ahead in ("bar-amp", 0), ("field-array", 2000):
        forged.remove(node, [record for record in forged.records(node) if record[1] in ("clock", "status")])
        for at in range(forged.find(node, "boot")[0][0], forged.find(node, "end")[0][0], SECOND // 4):
            forged.add(node, at, "clock", start + at + ahead)
            forged.add(node, at, "status", "locked", "in-step", 400, forged.identity("gm-main"), 0, 2)


def plant_a_wrong_packet(forged):
    next(run for run in forged.find("bar-amp", "played") if run[6] == "intact")[6] = "wrong"


def plant_an_unreported_gap(forged):
    forged.remove("bar-amp", [next(run for run in forged.find("bar-amp", "played") if run[6] == "intact")])


@pytest.mark.parametrize(
    "plant, promise", [(plant_a_false_lock, "time"), (plant_a_wrong_packet, "play"), (plant_an_unreported_gap, "gaps")]
)
def test_that_test_would_notice(between_machines, tmp_path, plant, promise):
    *others, cedar = between_machines.outs
    forged = Forgery(Run(cedar, 0, "", ""), tmp_path)
    plant(forged)
    run = forged.check(*others)
    found = run.report["violations"][promise]
    assert found["count"] > found["for_gaps"] + found["overdue"], run.stdout
    with pytest.raises(AssertionError):
        assert_nothing_is_false(run)
