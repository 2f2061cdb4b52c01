"""The rig as processes on somebody's machine: what it leaves behind, and what it does when meddled with."""

import os
import random
import re
import signal
import socket
import subprocess
import time

import pytest
from live import ON_THE_WALL_CLOCK, WALL_CLOCK, eventually, process_state, running
from product import CLUB, CLUB_TEXT, Run, as_file, corvane

pytestmark = pytest.mark.rig

# Each test ends it, so that a quick plant cannot end before a slow test is done.
NIGHT = 'duration = "9m"'


def rehearsal(folder, under=(), show=CLUB):
    return running("rehearse", show, as_file(NIGHT, folder / "night.toml"), "--out", folder / "out", under=under)


def with_one_frozen(plant):
    """Returns the ids of all its processes."""
    plant.fault("freeze", "node=bar-amp")
    eventually(lambda: process_state(plant.node("bar-amp")["process"]) == "T")
    return plant.processes()


def test_ctrl_c_leaves_no_process_behind():
    with running("up", CLUB) as plant:
        processes = with_one_frozen(plant)
        assert len(set(processes)) == len(plant.status()["nodes"])
        code, output = plant.interrupt()
        assert code == 0, output
        assert not any(map(process_state, processes))


def test_the_launchers_death_leaves_no_process_behind(tmp_path):
    with rehearsal(tmp_path) as plant:
        processes = with_one_frozen(plant)
        plant.launcher.kill()
        eventually(lambda: not any(map(process_state, processes)), seconds=5)
    assert corvane("check", tmp_path / "out").returncode != 0


def test_a_box_has_its_disks_before_it_has_power(tmp_path):
    night = as_file('duration = "1ms"', tmp_path / "night.toml")
    done = corvane("rehearse", CLUB, night, "--lockstep", "--out", tmp_path / "out", "--disks", tmp_path / "disks")
    assert " boot" not in "".join(path.read_text() for path in (tmp_path / "out").glob("evidence/nodes/bar-amp.txt"))
    assert {"bar-amp.disk", "bar-amp.links"} <= set(os.listdir(tmp_path / "disks")), done.stderr


def test_a_chain_plays_again_after_kills_and_freezes_and_ends_in_good_order():
    if len(os.sched_getaffinity(0)) < 2 or subprocess.run(["chrt", "--fifo", "20", "true"]).returncode != 0:
        pytest.skip("a chain needs two cores and real-time priority")
    with running("up", CLUB, "--schedule", "chain", "--cables", "memory", rig=ON_THE_WALL_CLOCK) as plant:
        eventually(plant.is_playing, seconds=120)
        first_life = plant.node("wedge-1")["process"]
        plant.fault("freeze", "node=bar-amp", "for=200ms")
        plant.fault("power-off", "node=wedge-*", "for=200ms")
        eventually(lambda: plant.node("wedge-1")["process"] not in (first_life, 0, None) and plant.is_playing(), seconds=120)
        processes = plant.processes()
        code, output = plant.interrupt()
    assert code == 0 and not any(map(process_state, processes)), output


def test_a_node_that_crashes_is_named_and_fails_the_run(tmp_path):
    with rehearsal(tmp_path) as plant:
        os.kill(plant.node("bar-amp")["process"], signal.SIGKILL)
        eventually(lambda: plant.node("bar-amp")["power"] == "crashed")
        plant.fault("power-off", "node=bar-amp", "for=100ms")  # a later, recorded kill must not hide it
        eventually(lambda: plant.node("bar-amp")["power"] == "on")
        plant.interrupt()
    verdict = corvane("check", tmp_path / "out")
    assert verdict.returncode == 1
    assert "bar-amp" in verdict.stdout and "unbidden" in verdict.stdout


def throw_junk_at(plant):
    dice = random.Random()
    ports = [port for node in plant.status()["nodes"] for port in node["udp_ports"]]
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as thrower:
        for size in (0, 1, 14, 27, 200, 1500, 33000) * 3:
            for port in ports:
                thrower.sendto(dice.randbytes(size), ("127.0.0.1", port))


def without_privileges():
    """As an ordinary user runs it: with no real-time priority, and no more socket buffer than the host allows."""
    return ("setpriv", "--bounding-set=-all", "--inh-caps=-all") if os.geteuid() == 0 else ()


@pytest.mark.skipif(WALL_CLOCK and len(os.sched_getaffinity(0)) < 4, reason="in real time, two clubs at once need 4 cores")
def test_two_runs_at_once_do_not_collide_and_junk_does_no_harm(tmp_path):
    name = f"Club {os.getpid()}"  # which no other test's plant has
    show = as_file(CLUB_TEXT.replace('"Club"', f'"{name}"'), tmp_path / "club.toml")
    with rehearsal(tmp_path / "a", show=show) as first, rehearsal(tmp_path / "b", without_privileges(), show) as second:
        unsure = corvane("status", "--plant", name)
        assert unsure.returncode == 2 and f"--plant {second.launcher.pid}" in unsure.stderr

        eventually(first.is_playing)
        throw_junk_at(first)
        eventually(lambda: all(node["junk_datagrams"] >= 21 for node in first.status()["nodes"]))
        assert not any(node["junk_datagrams"] for node in second.status()["nodes"])
        eventually(lambda: min(plant.status()["running_s"] for plant in (first, second)) >= 12, seconds=120)
        runs = [plant.interrupt_and_check(tmp_path / name / "out") for name, plant in zip("ab", (first, second))]
    for run in runs:
        run.assert_holds("play")
        assert run.report["gaps_true"] == 0


@pytest.mark.realtime
@pytest.mark.parametrize("cables", ["sockets", "memory"])
def test_on_the_wall_clock_a_stop_that_the_latency_has_room_for_costs_nothing(tmp_path, cables):
    night = as_file('duration = "6s"', tmp_path / "night.toml")
    with running("rehearse", CLUB, night, "--out", tmp_path / "out", "--cables", cables, rig=ON_THE_WALL_CLOCK) as plant:
        eventually(plant.is_playing)
        for stopped, then in [(0.045, 0.055)] * 5 + [(0.075, 0.3)] * 2:
            os.killpg(plant.launcher.pid, signal.SIGSTOP)
            time.sleep(stopped)
            os.killpg(plant.launcher.pid, signal.SIGCONT)
            time.sleep(then)
        Run(tmp_path / "out", *plant.wait(), "").assert_holds("play", "gaps")


def test_on_the_wall_clock_a_longer_stop_breaks_play_and_the_verdict_says_what_to_do(tmp_path):
    with running("up", CLUB, "--out", tmp_path / "out", rig=ON_THE_WALL_CLOCK) as plant:
        eventually(plant.is_playing, seconds=120)
        at_the_start = sum(route["gaps"] for route in plant.harmed())
        os.killpg(plant.launcher.pid, signal.SIGSTOP)
        time.sleep(0.15)
        os.killpg(plant.launcher.pid, signal.SIGCONT)
        eventually(lambda: sum(route["gaps"] for route in plant.harmed()) > at_the_start, seconds=120)
        code, verdict = plant.interrupt()
    assert code == 1 and re.search("play +BROKEN", verdict) and "raise --latency-ms" in verdict, verdict
