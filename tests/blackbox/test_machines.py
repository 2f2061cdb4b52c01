"""The club spread over three machines.

The rings between a gateway and its nodes hold far less than the longest latency, so on the real clock a stall costs sound.
"""

import os
import socket

import pytest
from etcd_cluster import Cluster
from fleet import Fleet
from pace import at_paces, at_real_limits, open_pace, paces
from product import CLUB, as_file


@pytest.fixture(scope="module", params=paces("deadlines", "realtime", group="bereaved"))
def bereaved(request, tmp_path_factory):
    """A night on which the scenario kills one grandmaster, and the machine of the next is killed from outside."""
    scenario = """
    duration = "26s"
    event = [
      { at = "6s", for = "2s", do = "loss", role = "uplink", network = "red", share = 0.05 },
      { at = "9s", for = "37ms", do = "cut", role = "sender", traffic = "media" },
      { at = "10s", for = "2s", do = "power-off", role = "grandmaster" },
    ]
    """
    folder = tmp_path_factory.mktemp("fleet")
    with open_pace(request.param, folder) as pace, Fleet(folder, pace, scenario) as fleet:
        fleet.victim = fleet.holder_of("gm-backup")
        fleet.start()
        fleet.wait_until(5)
        with socket.socket(type=socket.SOCK_DGRAM) as stranger:
            for port in fleet.ports:
                for size in range(1, 200):
                    stranger.sendto(os.urandom(size), (fleet.host, port))
        fleet.wait_until(19)
        fleet.cut_power(fleet.victim)
        fleet.finish()
        return fleet


def test_the_club_plays_on_when_the_grandmasters_machine_is_killed(bereaved):
    run = bereaved.check("--faults", bereaved.faults)
    run.assert_holds("play", "gaps", "time", "align", "election", "slew", "status")
    assert run.report["machines"] == 3 and run.report["all_locked_at_end"]
    assert run.report["avoidable_gaps"] == 0 and run.report["gaps_true"] == run.report["gaps_reported"] > 0
    (lost,) = run.report["between_machines"]["machines_lost"]
    assert lost["machine"] == bereaved.victim and "gm-backup" in lost["nodes"] and "gm-backup" in run.stdout


def test_what_the_real_paths_did_is_reported_apart(bereaved):
    run = bereaved.check("--faults", bereaved.faults)
    between = run.report["between_machines"]
    assert 0.005 < between["lost"] / between["datagrams"] < 0.02
    assert between["junk_datagrams"] > 500
    assert between["judged_in"] == "rig time" and 0 < between["disagreement_ns"] < 2_000_000
    assert "the machines really differed by" in run.stdout


def test_a_death_that_no_record_explains_fails_the_run(bereaved):
    run = bereaved.check()
    assert run.code == 1 and f"{bereaved.victim}: its evidence stops" in run.stdout


def test_a_missing_machine_fails_the_run(bereaved):
    run = bereaved.check("--faults", bereaved.faults, outs=bereaved.outs[1:])
    assert run.code == 1 and "ash: its folder is missing" in run.stdout


@at_real_limits
def test_a_paused_machine_and_one_that_returns_keep_every_promise(tmp_path, pace):
    scenario = """
    duration = "30s"
    event = [
      { at = "6s", every = "200ms", until = "9s", do = "edit-routes", edits = 2 },
      { at = "9s", for = "12s", do = "duplicate", role = "uplink", share = 0.1 },
      { at = "26s", every = "200ms", until = "28s", do = "edit-routes", edits = 2 },
    ]
    """
    with Fleet(tmp_path, pace, scenario) as fleet:
        office = fleet.holder_of("controller")
        other = next(name for name in fleet.NAMES if name != office)
        fleet.start()
        fleet.wait_until(11)
        fleet.cut_power(office)
        fleet.wait_until(13)
        assert fleet.plant(other).fault("power-off", "node=wedge-*", "for=4s")["targets"] == 4
        fleet.start(office)
        fleet.wait_until(22)
        fleet.pause(other, 1.5)
        fleet.finish()
        run = fleet.check("--faults", fleet.faults)
    run.assert_holds("play", "gaps", "time", "align", "slew", "status", "ack", "keep")
    conducted = "".join((out / "evidence" / "conductor.txt").read_text() for out in fleet.outs)
    assert conducted.count(" power-off") == 4


@pytest.mark.soak
@at_paces("realtime")
def test_the_crew_patches_on_when_each_controllers_machine_is_killed_in_turn(tmp_path, pace):
    scenario = """
    duration = "36s"
    event = [{ at = "6s", every = "250ms", until = "33s", do = "edit-routes", edits = 1 }]
    """
    (tmp_path / "audio").symlink_to(CLUB.with_name("audio"))
    show = as_file(CLUB.read_text().replace('name = "controller"', 'name = "controller-{a,b}"'), tmp_path / "show.toml")
    with Cluster(tmp_path) as etcd, Fleet(tmp_path, pace, scenario, "--store", etcd.url, show=show) as fleet:
        etcd.leader()
        first, second = fleet.holder_of("controller-a"), fleet.holder_of("controller-b")
        fleet.start()
        fleet.wait_until(10)
        fleet.cut_power(first)
        fleet.wait_until(17)
        fleet.start(first)
        fleet.wait_until(25)
        fleet.cut_power(second)
        fleet.finish()
        run = fleet.check("--faults", fleet.faults)
    run.assert_holds("play", "gaps", "time", "align", "slew", "status", "ack", "keep")

    def acknowledged_by(controller):
        files = (out / "evidence" / "nodes" / f"{controller}.txt" for out in fleet.outs)
        records = [line.split() for file in files if file.exists() for line in file.read_text().splitlines()]
        return [int(words[0]) / 1e9 for words in records if words[1:2] == ["reply"] and "acknowledged" in words]

    assert any(10 < at < 17 for at in acknowledged_by("controller-b")), "with the first machine dead"
    assert any(21 < at < 25 for at in acknowledged_by("controller-b")), "through the first machine's standby"
    assert any(25 < at < 32 for at in acknowledged_by("controller-a")), "with the second machine dead"


@at_real_limits
def test_a_machine_with_other_options_is_named_and_not_let_in(tmp_path, pace):
    with Fleet(tmp_path, pace, 'duration = "5s"') as fleet:
        fleet.start("ash", "beech")
        fleet.start("cedar", options=("--seed", 2))
        said = fleet.launchers["ash"].stdout
        pace.wait_for(lambda: "waiting for cedar (which was given other files or options" in said.readline(), 30)
