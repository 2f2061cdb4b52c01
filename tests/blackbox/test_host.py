"""What the real-time tests may lay at the machine's door, and what they may not."""

import os
import signal
import time

import pytest
from host import HOST
from live import eventually, running
from product import CLUB, Run, as_file

pytestmark = pytest.mark.realtime


def stop(plant, seconds, *others):
    """The whole plant, and other processes for a little longer."""
    for other in others:
        os.kill(other, signal.SIGSTOP)
    os.killpg(plant.launcher.pid, signal.SIGSTOP)
    time.sleep(seconds)
    os.killpg(plant.launcher.pid, signal.SIGCONT)
    for other in others:
        os.kill(other, signal.SIGCONT)


def night_with(folder, meddle):
    with running("rehearse", CLUB, as_file('duration = "6s"', folder / "night.toml"), "--out", folder / "out") as plant:
        eventually(plant.is_playing)
        meddle(plant)
        return Run(folder / "out", *plant.wait(), "")


def test_the_plant_catches_up_after_each_of_a_run_of_short_stops(tmp_path):
    def stutter(plant):
        for _ in range(5):
            stop(plant, 0.045)
            time.sleep(0.055)

    night_with(tmp_path, stutter).assert_holds("play", "gaps")


def test_a_stop_is_the_machines_only_if_the_witness_stood_still_too(tmp_path, monkeypatch):
    def stop_twice(plant):
        stop(plant, 0.15, HOST.witness.pid)
        time.sleep(0.5)
        stop(plant, 0.15)

    monkeypatch.setattr(HOST, "blamed", [])
    run = night_with(tmp_path, stop_twice)
    with pytest.raises(AssertionError, match="play +BROKEN"):
        run.assert_holds()
    assert "raise --latency-ms" in run.stdout

    report, ours = run.report, HOST.unexplained(run.report)
    witnessed = [span for span in report["missed_deadlines_s"] if span not in ours]
    assert witnessed and ours[0][0] > witnessed[0][1] + 0.3
    report["missed_deadlines_s"] = witnessed
    assert HOST.broke(report)
    report["violations"]["play"]["count"] += 1
    assert not HOST.broke(report), "a wrong or repeated packet is never the machine's doing"
