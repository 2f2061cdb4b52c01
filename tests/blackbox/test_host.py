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


def night_with(folder, meddle, *options):
    night = as_file('duration = "6s"', folder / "night.toml")
    with running("rehearse", CLUB, night, "--out", folder / "out", *options) as plant:
        eventually(plant.is_playing)
        meddle(plant)
        return Run(folder / "out", *plant.wait(), "")


@pytest.mark.parametrize("cables", ["sockets", "memory"])
def test_a_stop_that_the_latency_has_room_for_costs_nothing(tmp_path, cables):
    """The witness runs on, so these are not excused, as the machine's own stops of this length would be."""

    def stutter(plant):
        for stopped, then in [(0.045, 0.055)] * 5 + [(0.075, 0.3)] * 2:
            stop(plant, stopped)
            time.sleep(then)

    night_with(tmp_path, stutter, "--cables", cables).assert_holds("play", "gaps")


@pytest.mark.skipif(not os.path.exists("/proc/self/schedstat"), reason="the witness needs the kernel's schedstat")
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
