"""Random plants under random faults. A failure's output holds the one command that replays it."""

import os
import subprocess
from pathlib import Path

import pytest
from product import CORVANE, REPOSITORY, rehearse

SWARM = Path(CORVANE).with_name("swarm")


def assert_all_hold(first, seeds, *options, voters=("--all-devices-vote",)):
    jobs = len(os.sched_getaffinity(0))
    command = [SWARM, f"--first={first}", f"--seeds={seeds}", f"--jobs={jobs}", *voters, *options]
    done = subprocess.run(command, capture_output=True, text=True)
    print(done.stdout)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("first, seeds", [(1, 200), pytest.param(100_001, 10_000, marks=pytest.mark.soak)])
def test_no_seed_breaks_a_promise_and_all_lock_once_healed(first, seeds):
    assert_all_hold(first, seeds)


@pytest.mark.parametrize("first, seeds", [(201, 200), pytest.param(200_001, 10_000, marks=pytest.mark.soak)])
def test_nor_does_one_with_few_voters_or_with_part_of_the_plant_off(first, seeds):
    assert_all_hold(first, seeds, voters=())


@pytest.mark.parametrize("first, seeds", [(441, 40), pytest.param(400_001, 2_000, marks=pytest.mark.soak)])
def test_nor_does_one_whose_crew_arms_and_withdraws_changes(first, seeds):
    assert_all_hold(first, seeds, "--armed", voters=())


@pytest.mark.parametrize("first, seeds", [(1, 40), pytest.param(452_001, 2_000, marks=pytest.mark.soak)])
def test_nor_does_one_whose_crew_mutes_trims_and_locks_outputs(first, seeds):
    assert_all_hold(first, seeds, "--outputs", "--armed", voters=())


@pytest.mark.parametrize("first, seeds", [(1, 100), pytest.param(300_001, 10_000, marks=pytest.mark.soak)])
def test_nor_does_one_with_show_edits_spares_and_other_files_and_disks(first, seeds):
    assert_all_hold(first, seeds, "--edits", voters=())


@pytest.mark.parametrize("first, seeds", [(9_200_001, 40), pytest.param(500_001, 10_000, marks=pytest.mark.soak)])
def test_nor_does_one_whose_controllers_boot_with_any_file_on_any_store(first, seeds):
    assert_all_hold(first, seeds, "--edits", "--keys", "--stores", voters=())


@pytest.mark.parametrize("first, seeds", [(77_300_001, 30), pytest.param(600_001, 2_000, marks=pytest.mark.soak)])
def test_nor_does_one_with_missed_declarations_and_files_with_other_voters(first, seeds):
    assert_all_hold(first, seeds, "--voters", voters=())


@pytest.mark.parametrize("first, seeds", [(1, 20), pytest.param(700_001, 2_000, marks=pytest.mark.soak)])
def test_nor_does_one_whose_crew_labels_backs_up_and_restores(first, seeds):
    assert_all_hold(first, seeds, "--restores", voters=())


@pytest.mark.parametrize("options", ["--wide", "--many-scenes", "--wavs --edits", "--card-inputs --edits", "--feeds --second-sender"])
def test_nor_does_one_with_other_settings(options):
    assert_all_hold(1, 3, *options.split(), voters=())


@pytest.mark.parametrize("seed, options", [
    pytest.param(877_000_043, "--harsh --voters", id="voters with only a file of other voters"),
    pytest.param(320_000_447, "--harsh --edits --keys --armed", id="voters replaced by spares that no apply names"),
    pytest.param(7_730_026, "--mixed", id="a lower gain, a new source and a higher gain in one turn"),
])
def test_a_right_night_is_no_false_alarm(seed, options):
    assert_all_hold(seed, 1, *options.split(), voters=())


def test_a_mixed_night_is_the_one_that_its_seed_has_with_the_options_that_it_drew(tmp_path):
    def night(*options):
        subprocess.run([SWARM, "--replay=550000083", f"--out={tmp_path}", *options], capture_output=True)
        return (tmp_path / "swarm-550000083" / "scenario.toml").read_text()

    assert night("--mixed") == night("--own-latencies", "--outputs", "--restores")


@pytest.mark.parametrize("more", [(), ("--outputs",)], ids=["lost", "taken up again"])
def test_a_restores_edit_of_the_show_that_a_power_cut_interrupts_is_no_false_alarm(more):
    assert_all_hold(23, 1, "--restores", *more, voters=())


def test_a_restore_whose_edit_of_the_show_is_refused_has_that_saved_as_its_own_outcome():
    assert_all_hold(4020, 1, "--restores", "--edits", "--names", "--latency", "--own-latencies", "--keys", voters=())


def test_an_old_store_does_not_supersede_an_apply_that_was_acknowledged_and_has_since_been_overwritten():
    assert_all_hold(61_600_068, 2, "--edits", "--keys", "--stores", voters=())


@pytest.mark.parametrize("first, seeds", [(1, 40), pytest.param(1_001, 2_000, marks=pytest.mark.soak)])
def test_every_store_opens_again_after_switches_are_moved_changed_and_removed(first, seeds):
    assert_all_hold(first, seeds, "--recabling", voters=())


def test_a_night_of_hundreds_of_requests_in_doubt_is_played_and_judged_in_seconds_of_processor_time():
    command = ["prlimit", "--cpu=60", SWARM, "--edits", "--stores", "--copies", "--first=88100153", "--seeds=1"]
    assert subprocess.run(command).returncode == 0


@pytest.mark.parametrize("seed", [4413, 4480, 4506])
def test_what_a_store_queued_by_one_file_does_not_run_once_it_has_founded_another(seed):
    assert_all_hold(seed, 1, "--edits", "--stores", "--names", "--copies", "--splits", voters=())


@pytest.mark.parametrize("options", ["--two-stores --armed --copies", "--two-stores --edits", "--ranges --armed --edits"])
@pytest.mark.parametrize("first, seeds", [(1001, 20), pytest.param(700_001, 2_000, marks=pytest.mark.soak)])
def test_nor_does_one_with_two_separate_stores_or_edits_of_exact_ranges(options, first, seeds):
    assert_all_hold(first, seeds, *options.split(), voters=())


@pytest.mark.parametrize("options", ["--backups --armed", "--backups --edits"])
@pytest.mark.parametrize("first, seeds", [(1, 12), pytest.param(800_001, 1_000, marks=pytest.mark.soak)])
def test_nor_does_one_whose_routes_have_backup_sources(options, first, seeds):
    assert_all_hold(first, seeds, *options.split(), voters=())


@pytest.mark.parametrize("seed", [33, 83])
def test_an_apply_that_takes_a_backup_away_waits_for_the_first_source(seed):
    assert_all_hold(seed, 1, "--backups", "--edits", voters=())


def test_a_backup_that_stood_by_is_not_taken_to_have_sounded_when_two_times_meet():
    assert_all_hold(29, 1, "--backups", voters=())


def test_the_other_source_does_not_owe_what_a_late_output_skips():
    assert_all_hold(71, 1, "--backups", "--armed", voters=())


def test_a_new_backup_does_not_overtake_an_earlier_recall():
    assert_all_hold(56, 1, "--backups", "--edits", voters=())


def test_an_apply_waits_for_its_routes_stream_though_an_edit_has_widened_the_route():
    assert_all_hold(1_910_000_271, 1, "--edits", "--copies", "--ranges", voters=())


@pytest.mark.parametrize("seed", [pytest.param(1_910_000_046, id="a-swap-whose-stream-grows"), pytest.param(1_910_000_257, id="a-forgotten-try")])
def test_the_checker_raises_no_false_alarm_at(seed):
    assert_all_hold(seed, 1, "--edits", "--copies", "--ranges", voters=())


def test_requests_end_at_a_removed_box_whose_key_has_been_retired():
    assert_all_hold(1_300_500_075, 1, "--edits", "--keys", voters=())


def test_an_apply_removes_the_files_route_though_a_pending_edit_seemed_to_have_replaced_it():
    assert_all_hold(694, 1, "--edits", voters=())


def test_a_rack_that_is_repatched_as_it_boots_begins_no_route_before_its_join_can_bring_it():
    assert_all_hold(711_997, 1)


@pytest.mark.soak
def test_nor_does_a_harsh_seed():
    assert_all_hold(1, 400, "--harsh")


@pytest.mark.parametrize(
    "seed, options",
    [
        pytest.param(251_620_067, ["--harsh"], id="a-bad-stamp-on-the-other-leg-renumbers-nothing"),
        pytest.param(264_640_083, [], id="a-waiting-node-begins-on-its-neighbours-course"),
        pytest.param(261_160_029, ["--harsh"], id="an-abandoned-course-is-not-followed"),
        pytest.param(244_480_406, [], id="a-bad-arrival-stamp-fires-no-scene-early"),
        pytest.param(234_320_463, [], id="a-saved-scene-waits-for-a-receiver-that-it-drops"),
        pytest.param(264_240_458, [], id="an-output-that-waits-does-not-count-on-its-lag"),
    ],
)
def test_outputs_stay_in_line_and_scenes_keep_their_sample(seed, options):
    assert_all_hold(seed, 1, *options, voters=())


def test_a_rack_that_has_no_show_time_yet_may_miss_a_scenes_sample():
    assert_all_hold(2_009_713, 1)


def test_a_thawed_switchs_backlog_of_control_traffic_holds_up_no_audio():
    assert_all_hold(104_297, 1)


def test_a_leg_that_flaps_in_step_with_the_pulses_does_not_starve_the_other_of_exchanges():
    assert_all_hold(6_108_798, 1)


@pytest.mark.parametrize(
    "meeting, first, seeds", [("blackout", 1001, 40), pytest.param("hour", 4001, 10, marks=pytest.mark.soak)]
)
def test_no_promise_breaks_when_two_times_meet(meeting, first, seeds):
    assert_all_hold(first, seeds, "--meet", meeting)


@pytest.mark.parametrize("seed", [31420662, 1300100108, 61230060, 99210173, 1404400239])
def test_a_saved_night_that_once_failed_holds(tmp_path, monkeypatch, seed):
    monkeypatch.delenv("CORVANE_VOTERS", raising=False)
    night = REPOSITORY / "tests" / "cases" / "once-failed" / str(seed)
    rehearse(tmp_path, night / "show.toml", night / "scenario.toml", "--sim", "--seed", seed).assert_holds("play", "time")
