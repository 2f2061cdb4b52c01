"""A rolling upgrade of the club, from a build whose messages and records lack some fields (tests/older_build)."""

import os
import sys
import tomllib
from pathlib import Path

import pytest
from forgery import SECOND, Forgery
from live import eventually, running
from patching import apis_of
from product import CLUB, CORVANE, Run, as_file, corvane, key_file

pytestmark = pytest.mark.rig

OLDER = Path(CORVANE).with_name("corvane-older")
FIRST_S, DARK_S, APART_S, LAST_S = 6, 0.2, 2, 8


def restarts():
    """Every node, with the controller in the middle, so that each build's controller meets the other's devices."""
    show = tomllib.loads(corvane("plan", CLUB, "--listed").stdout)
    others = [node["name"] for role in ("switch", "device", "grandmaster") for node in show[role]]
    order = others[::2] + [node["name"] for node in show["controller"]] + others[1::2]
    return {name: FIRST_S + APART_S * position for position, name in enumerate(order)}


def scenario(restarted_at, end):
    events = [f'{{ at = "{at}s", do = "power-off", node = "{name}", for = "{DARK_S}s" }}' for name, at in restarted_at.items()]
    events.append(f'{{ at = "{FIRST_S}s", every = "700ms", until = "{end - LAST_S}s", do = "edit-routes", edits = 1 }}')
    return f'duration = "{end}s"\nevent = [{", ".join(events)}]'


def programs(plant):
    return {Path(os.readlink(f"/proc/{process}/exe")).name for process in plant.processes()}


def load_towards_the_array(plant):
    """Only the newer build has the field in which a switch reports this."""
    metrics = apis_of(plant)["controller"].connect()
    metrics.request("GET", "/metrics")
    lines = metrics.getresponse().read().decode().splitlines()
    return [float(line.split()[-1]) for line in lines if 'link="stage-array.red"' in line and 'direction="down"' in line]


def span_of(gap, show):
    """When the first and the last of its packets were captured, in seconds from the start."""
    _, _, _, stream, first, packets, *_ = gap
    form, start = show["streams"][stream]["format"], show["start"] / SECOND
    if "samples_per_packet" in form:
        each_second = 48000 / form["samples_per_packet"]
    else:
        frames = form["rate_numerator"] / form["rate_denominator"]
        each_second = frames * round(first / start / frames)
    return [packet / each_second - start for packet in (first, first + packets)]


def test_upgrading_every_node_in_turn_costs_only_the_routes_of_the_device_that_is_restarting(tmp_path):
    restarted_at = restarts()
    end = max(restarted_at.values()) + LAST_S
    night = as_file(scenario(restarted_at, end), tmp_path / "upgrade.toml")
    options = "--out", tmp_path / "out", "--key", key_file(tmp_path), "--upgrade-to", CORVANE
    with running("rehearse", CLUB, night, *options, program=OLDER) as plant:
        assert programs(plant) == {OLDER.name}
        assert eventually(lambda: load_towards_the_array(plant)) == [0]
        eventually(lambda: plant.status()["running_s"] > end - LAST_S + 1, seconds=end, every=0.5)
        assert programs(plant) == {Path(CORVANE).name}
        assert load_towards_the_array(plant)[0] > 0
        run = Run(tmp_path / "out", *plant.wait(), "")
    run.assert_holds("play", "gaps", "time", "align", "slew", "status", "ack", "keep")
    assert run.report["avoidable_gaps"] == 0 < run.report["gaps_true"] == run.report["gaps_reported"]

    # Each gap lies within the restart of one end of its route, before the next node's begins.
    evidence = Forgery(run, tmp_path)
    show = evidence.manifest["show"]
    assert {node["name"] for node in show["nodes"]} == set(restarted_at)
    for node in show["nodes"]:
        for gap in (record for record in evidence.records(node["name"]) if record[1] == "gap"):
            ends = node["name"], show["nodes"][show["streams"][gap[3]]["sender"]]["name"]
            during = lambda name: all(-0.05 < at - restarted_at[name] < APART_S for at in span_of(gap, show))
            assert any(map(during, ends)), (ends, gap)


def test_a_program_that_cannot_run_in_this_rig_is_refused_before_any_node_has_power(tmp_path):
    program = as_file("#!/bin/sh\nexit 2\n", tmp_path / "other-build")
    program.chmod(0o755)
    night = as_file(scenario({"controller": 1}, FIRST_S + LAST_S + 1), tmp_path / "upgrade.toml")
    options = "--out", tmp_path / "out", "--disks", tmp_path / "disks", "--upgrade-to", program
    done = corvane("rehearse", CLUB, night, "--lockstep", *options)
    assert done.returncode == 2 and "cannot run in this build's rig" in done.stderr, done.stdout + done.stderr
    assert not list((tmp_path / "disks").glob("*.disk"))


def test_a_build_that_checks_only_the_first_mark_of_the_shared_memory_is_refused(tmp_path):
    """Its arguments are ROLE NAME --umbilical DESCRIPTOR."""
    checks = 'os.pread(int(sys.argv[4]), 8, 0) == b"corvane\\0" or sys.exit(2)'
    text = f"#!{sys.executable}\nimport os, sys\n{checks}\nos.execv({str(CORVANE)!r}, sys.argv)\n"
    program = as_file(text, tmp_path / "other-build")
    program.chmod(0o755)
    night = as_file(scenario({"controller": 1}, FIRST_S + LAST_S + 1), tmp_path / "upgrade.toml")
    done = corvane("rehearse", CLUB, night, "--lockstep", "--out", tmp_path / "out", "--upgrade-to", program)
    assert done.returncode == 2 and "cannot run in this build's rig" in done.stderr, done.stdout + done.stderr
