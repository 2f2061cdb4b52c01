"""Lockstep: a slow or stopped machine costs wall time and never a sample, and no speed figure comes from it."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from live import IN_LOCKSTEP, eventually, running
from product import BAD_NIGHT, CLUB, CLUB_TEXT, CORVANE, PLANT_PROMISES, REPOSITORY, Run, as_file, corvane, rehearse

SCENARIOS = REPOSITORY / "scenarios"
SHORT = """
duration = "12s"
event = [
  { at = "4s", do = "delay", role = "sender", network = "blue", direction = "up", traffic = "media", by = "2ms" },
  { at = "5s", do = "cut", role = "sender", network = "red", direction = "up", traffic = "media" },
  { at = "8s", do = "power-off", role = "grandmaster" },
]
"""


def rehearsal(folder, scenario, *options, under=()):
    scenario = as_file(scenario, folder / "scenario.toml")
    return running("rehearse", CLUB, scenario, "--out", folder / "out", *options, under=under, rig=IN_LOCKSTEP)


def stop(process, seconds):
    """A negative number is a whole group."""
    with contextlib.suppress(ProcessLookupError):
        os.kill(process, signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(process, signal.SIGCONT)


def stop_every_few_seconds(plant):
    while True:
        try:
            plant.launcher.communicate(timeout=2)
            return
        except subprocess.TimeoutExpired:
            stop(-plant.launcher.pid, 0.3)


def test_a_host_that_is_slow_to_sync_delays_no_route(tmp_path, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", str(Path(CORVANE).with_name("libslow_sync.so").resolve(strict=True)))
    run = rehearse(tmp_path, CLUB, 'duration = "4s"', "--lockstep", "--latency-ms", 4)
    run.assert_holds("play", "gaps")
    assert run.report["cold_start_s"] < 1.5, "in rig time, no receiver gave up waiting for the controller"


@pytest.mark.parametrize("cables", ["sockets", "memory"])
def test_stopping_one_process_or_all_of_them_costs_no_sample(tmp_path, cables):
    with rehearsal(tmp_path, SHORT, "--cables", cables) as plant:
        eventually(plant.is_playing)
        for name in "foh-desk", "core-blue", "field-array":
            stop(plant.node(name)["process"], 0.3)
        stop_every_few_seconds(plant)
        run = Run(tmp_path / "out", *plant.wait(), "")
    run.assert_holds("play", "gaps", "time", "align", "election")
    assert run.report["gaps_true"] == 0 and run.report["wall_s"] > run.report["duration_s"] + 0.9


def test_the_report_says_lockstep_and_gives_no_speed_figure(tmp_path):
    patch = 'duration = "5s"\nevent = [{ at = "4s", do = "swap-route", node = "field-array", stream = "crowd" }]'
    run = rehearse(tmp_path, CLUB, patch, "--lockstep")
    run.assert_holds("play", "ack")
    report = run.report
    assert (report["world"], report["latency_ms"]) == ("lockstep", 4)
    assert report["wall_s"] >= report["duration_s"] - 0.01, "it never runs ahead of the wall clock"
    assert {report["cores"], report["host_stall_ms"], *report["latency_needed_ms"].values(), *report["route_ack_ms"].values()} == {None}
    assert "says nothing about speed" in run.stdout and "says nothing about speed" in (run.out / "report.html").read_text()


def test_a_process_that_is_slow_to_start_again_has_not_hung(tmp_path):
    """The launcher tries the program once before the run."""
    text = f'#!/bin/sh\nmkdir "{tmp_path}/tried" 2>/dev/null || sleep 30\nexec "{CORVANE}" "$@"\n'
    program = as_file(text, tmp_path / "slow-build")
    program.chmod(0o755)
    night = 'duration = "8s"\nevent = [{ at = "3s", for = "100ms", do = "power-off", node = "bar-amp" }]'
    run = rehearse(tmp_path, CLUB, night, "--lockstep", "--upgrade-to", program)
    run.assert_holds("play")
    assert run.report["wall_s"] > 30


def test_a_node_that_hangs_is_named_and_fails_the_run_and_the_rest_play_on(tmp_path):
    with rehearsal(tmp_path, 'duration = "8s"') as plant:
        eventually(plant.is_playing)
        os.kill(plant.node("bar-amp")["process"], signal.SIGSTOP)
        run = Run(tmp_path / "out", *plant.wait(), "")
    assert run.code == 1 and run.report["duration_s"] == 8
    assert "bar-amp at" in run.stdout and "its process hung" in run.stdout
    assert all("bar-amp" in each["who"] for each in run.report["violations"]["play"]["first"])


WALL_SOCKET = CLUB_TEXT + '\n[[wall]]\nname = "guest"\nswitch = "core"\n'


@pytest.mark.parametrize(
    "show, options, words",
    [
        (CLUB, ["--timestamps", "kernel"], "--timestamps kernel"),
        (CLUB, ["--machines", "machines.toml", "--machine", "a"], "excludes --"),
        (CLUB, ["--sim"], "excludes --"),
        (WALL_SOCKET, [], "wall socket guest"),
    ],
    ids=["kernel", "machines", "sim", "wall-socket"],
)
def test_what_cannot_wait_for_rig_time_is_refused(tmp_path, show, options, words):
    run = rehearse(tmp_path, show, 'duration = "1s"', "--lockstep", *options)
    assert run.code == 2 and words in run.stderr, run.stderr


def test_only_a_rehearsal_on_the_wall_clock_takes_the_looser_latency(tmp_path):
    latency = lambda *options: rehearse(tmp_path, CLUB, 'duration = "100ms"', *options).report["latency_ms"]
    assert (latency(), latency("--sim"), latency("--lockstep"), latency("--latency-ms", 20)) == (100, 4, 4, 20)
    assert "rehearsal_latency" in corvane("plan", as_file(CLUB_TEXT.replace('"100ms"', '"3ms"'), tmp_path / "s.toml")).stderr


@contextlib.contextmanager
def busy_loops(count):
    loops = [subprocess.Popen(["setpriv", "--pdeathsig", "KILL", "sh", "-c", "while :; do :; done"]) for _ in range(count)]
    try:
        yield
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()


@pytest.mark.soak
@pytest.mark.parametrize("machine", ["idle", "two-cores", "busy", "stopped"])
@pytest.mark.parametrize("night", [BAD_NIGHT, SCENARIOS / "clock-wars.toml", SCENARIOS / "changeover.toml"], ids=lambda path: path.stem)
def test_the_club_holds_4_ms_on_any_machine(tmp_path, night, machine):
    cores = sorted(os.sched_getaffinity(0))
    under = ("taskset", "-c", ",".join(map(str, cores[:2]))) if machine == "two-cores" else ()
    with busy_loops(len(cores) if machine == "busy" else 0), rehearsal(tmp_path, night, under=under) as plant:
        if machine == "stopped":
            stop_every_few_seconds(plant)
        run = Run(tmp_path / "out", *plant.wait(), "")
    print(f"{run.report['wall_s']:.0f} s of wall time for {run.report['duration_s']:.0f} s")
    run.assert_holds(*(("play", "gaps", "ack", "keep") if night.stem == "changeover" else PLANT_PROMISES))
    assert run.report["avoidable_gaps"] == 0


UNROUTED = """
name = "Nothing routed"
latency = "20ms"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = "camera", kind = "camera", switch = "core", link = { rate = "10G", buffer = "8MiB" } },
  { name = "screen", kind = "led-processor", switch = "core", outputs = 1, link = { rate = "10G", buffer = "8MiB" } },
]
stream = [{ name = "view", from = "camera", picture = "1280x720", rate = 10, pacing = "burst" }]
"""


def test_a_wide_stream_that_the_file_does_not_route_plays_whole_when_patched_live(tmp_path):
    patch = 'duration = "4s"\nevent = [{ at = "3s", do = "add-route", node = "screen", stream = "view" }]'
    run = rehearse(tmp_path, as_file(UNROUTED, tmp_path / "show.toml"), patch, "--lockstep", "--cables", "memory")
    assert (run.report["gaps_true"], run.report["datagrams_lost"]) == (0, 0)
    run.assert_holds("play", "ack")
