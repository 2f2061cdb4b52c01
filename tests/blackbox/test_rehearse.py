"""`corvane rehearse --sim`, from outside: its options, its folder and its exit codes."""

import random
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from product import BAD_NIGHT, CLUB, CORVANE, PLANT_PROMISES, as_file, rehearse

SHORT = 'duration = "8s"'
ENDLESS = 'duration = "10h"'


def assert_held_a_bad_night(run):
    run.assert_holds(*PLANT_PROMISES)
    assert run.report["avoidable_gaps"] == 0
    assert run.report["gaps_reported"] == run.report["gaps_true"] > 0


@pytest.fixture
def running(tmp_path):
    """A rehearsal in tmp_path/out that is under way, and has said so."""
    scenario = as_file(ENDLESS + '\nevent = [{ at = "1s", do = "heat", role = "amplifier", ppm = 0.1, ramp = "9s" }]',
                       tmp_path / "endless.toml")
    with subprocess.Popen([CORVANE, "rehearse", CLUB, scenario, "--sim", "--out", tmp_path / "out"],
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        assert "of 10:00:00" in process.stderr.readline()
        yield process
        process.kill()


def test_the_report_says_how_the_run_was_made(tmp_path):
    run = rehearse(tmp_path, CLUB, SHORT, "--sim", "--seed", 41, "--latency-ms", 3.5)
    run.assert_holds("play", "time")
    made = {key: run.report[key] for key in ("world", "timestamps", "seed", "duration_s", "latency_ms", "processes")}
    assert made == dict(world="sim", timestamps="phy", seed=41, duration_s=8, latency_ms=3.5, processes=1)
    assert (run.out / "report.html").exists()


def test_a_second_run_leaves_nothing_of_the_first(tmp_path):
    first = rehearse(tmp_path, CLUB, SHORT, "--sim", "--listen", "stage-array", "--pcap", "stage-array.red")
    assert (first.out / "pcap" / "stage-array.red.pcap").exists()
    (first.out / "notes.txt").write_text("mine")
    rehearse(tmp_path, CLUB, SHORT, "--sim").assert_holds()
    assert {path.name for path in first.out.iterdir()} == {"evidence", "report.json", "report.html", "notes.txt"}


def test_it_will_not_clear_away_files_that_are_not_a_runs(tmp_path):
    recording = as_file("a year's work", tmp_path / "out" / "listen" / "album.wav")
    run = rehearse(tmp_path, CLUB, SHORT, "--sim")
    assert run.code == 2 and "no run's folder" in run.stderr
    assert recording.read_text() == "a year's work"


def test_it_will_not_share_a_folder_with_a_run_that_is_under_way(tmp_path, running):
    run = rehearse(tmp_path, CLUB, SHORT, "--sim")
    assert run.code == 2 and "another run is writing there" in run.stderr


def test_ctrl_c_judges_what_ran_but_does_not_pass(tmp_path, running):
    running.send_signal(signal.SIGINT)
    _, said = running.communicate(timeout=60)
    assert running.returncode == 130 and "stopped after" in said
    assert (tmp_path / "out" / "report.json").exists()


@pytest.mark.parametrize("options, fix", [
    (["--listen", "stage-aray"], 'did you mean "stage-array"?'),
    (["--listen", "core-red"], "no outputs"),
    (["--pcap", "stage-red.upp"], 'did you mean "stage-red.up"?'),
    (["--latency-ms", 2.5], "skew"),
])
def test_a_wrong_option_exits_2_with_the_fix(tmp_path, options, fix):
    run = rehearse(tmp_path, CLUB, SHORT, "--sim", *options)
    assert run.code == 2 and fix in run.stderr


@pytest.mark.soak
def test_the_club_holds_a_bad_night_on_a_hundred_fresh_seeds(tmp_path):
    def hold(seed):
        assert_held_a_bad_night(
            rehearse(tmp_path / str(seed), CLUB, BAD_NIGHT, "--sim", "--seed", seed, "--latency-ms", 3.5))

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(hold, random.sample(range(2**32), 100)))


@pytest.mark.soak
def test_stenholt_holds_a_bad_night_at_three_and_a_half_milliseconds(tmp_path):
    seed = random.randrange(2**32)
    assert_held_a_bad_night(
        rehearse(tmp_path, CLUB.with_name("stenholt.toml"), BAD_NIGHT, "--sim", "--seed", seed, "--latency-ms", 3.5))


@pytest.mark.soak
def test_the_club_holds_through_three_nights_and_every_wrap(tmp_path):
    options = "--sim", "--seed", random.randrange(2**32), "--latency-ms", 3.5
    run = rehearse(tmp_path, CLUB, BAD_NIGHT.with_name("three-nights.toml"), *options, timeout=3 * 3600)
    run.assert_holds(*PLANT_PROMISES)
