"""What the real-time tests may lay at the machine's door, and what they may not."""

import os
import signal
import time
from types import SimpleNamespace

import pytest
from host import HOST, LONGEST_STOP_TO_SURVIVE_MS, Host
from live import eventually, running
from product import CLUB, Run, as_file

pytestmark = pytest.mark.realtime
needs_witness = pytest.mark.skipif(not os.path.exists("/proc/self/schedstat"), reason="the witness needs schedstat")


def stop(seconds, *processes):
    """In this order, and woken in the opposite one. A negative number is a whole group."""
    for process in processes:
        os.kill(process, signal.SIGSTOP)
    time.sleep(seconds)
    for process in reversed(processes):
        os.kill(process, signal.SIGCONT)


def stutter(*processes):
    """The witness runs on, so these are not excused, as the machine's own stops of this length would be."""
    for stopped, then in [(0.045, 0.055)] * 5 + [(LONGEST_STOP_TO_SURVIVE_MS / 1000, 0.3)] * 2:
        HOST.own_stops.append((time.time(), time.time() + stopped))
        stop(stopped, *processes)
        time.sleep(then)


def night_with(folder, meddle, *options):
    night = as_file('duration = "6s"', folder / "night.toml")
    with running("rehearse", CLUB, night, "--out", folder / "out", *options) as plant:
        eventually(plant.is_playing)
        meddle(-plant.launcher.pid)
        return Run(folder / "out", *plant.wait(), "")


@pytest.mark.parametrize("cables", ["sockets", "memory"])
def test_a_stop_that_the_latency_has_room_for_costs_nothing(tmp_path, cables):
    night_with(tmp_path, stutter, "--cables", cables).assert_holds("play", "gaps")


@needs_witness
def test_a_stop_is_the_machines_only_if_the_witness_stood_still_too(tmp_path, monkeypatch):
    def stop_twice(plant):
        stop(0.15, HOST.witness.pid, plant)
        time.sleep(0.5)
        stop(0.15, plant)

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


@pytest.mark.parametrize(
    "cores, crawl_ms, excused", [(17, 90, True), (16, 90, False), (32, 75, False), (32, 1000, False)], ids=str
)
def test_a_crawl_excuses_only_if_most_cores_find_it_and_it_outlasts_those_stops_and_ends(tmp_path, cores, crawl_ms, excused):
    began_ms = 1_800_000_000_000
    lines = (f"{core} {began_ms}000000 {began_ms + crawl_ms}000000 1\n" for core in range(cores))
    host = Host()
    host.cores, host.witness = list(range(32)), True
    host.log = SimpleNamespace(name=as_file("".join(lines), tmp_path / "log"))
    assert host.hopeless(began_ms / 1000, began_ms / 1000 + 2).any() == excused
