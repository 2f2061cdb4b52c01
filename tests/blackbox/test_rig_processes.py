"""The rig as processes on somebody's machine: what it leaves behind, and what it does when meddled with."""

import os
import random
import signal
import socket

import pytest
from live import eventually, process_state, running
from product import CLUB, Run, as_file, corvane

pytestmark = pytest.mark.realtime

SHORT = 'duration = "12s"'


def rehearsal(folder, under=()):
    return running("rehearse", CLUB, as_file(SHORT, folder / "short.toml"), "--out", folder / "out", under=under)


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


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="two clubs at once need 4 cores")
def test_two_runs_at_once_do_not_collide_and_junk_does_no_harm(tmp_path):
    with rehearsal(tmp_path / "a") as first, rehearsal(tmp_path / "b", under=without_privileges()) as second:
        unsure = corvane("status", "--plant", "Club")
        assert unsure.returncode == 2 and f"--plant {second.launcher.pid}" in unsure.stderr

        eventually(first.is_playing)
        throw_junk_at(first)
        eventually(lambda: all(node["junk_datagrams"] >= 21 for node in first.status()["nodes"]))
        assert not any(node["junk_datagrams"] for node in second.status()["nodes"])
        runs = [Run(tmp_path / name / "out", *plant.wait(), "") for name, plant in zip("ab", (first, second))]
    for run in runs:
        run.assert_holds("play")
        assert run.report["gaps_true"] == run.report["avoidable_gaps"] and run.own_gaps == 0
