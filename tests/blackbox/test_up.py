"""`up`, `status` and `fault`, as the crew use them on one plant that stays up."""

import re

import pytest
from live import eventually, process_state, rig_module, running
from product import CLUB, corvane

pytestmark = rig_module("up")


@pytest.fixture(scope="module")
def plant():
    with running("up", CLUB) as up:
        eventually(up.is_playing)
        yield up


def test_status_gives_each_clock_and_each_route_a_line(plant):
    text = plant.ask("status").stdout
    assert re.search(r"^field-array +locked +\d+ ns +field-(red|blue) +gm-main +in step$", text, re.M), text
    assert re.search(r"^field-array +1-2 +main +\d+ / 0 / 0 +\d+ / 0 / 0 +\S+ ms +\S+ ms +0$", text, re.M), text


def test_a_cut_on_one_leg_shows_on_that_leg_and_makes_no_gap(plant):
    assert plant.fault("cut", "link=wedge-1.red", "traffic=media", "for=300ms")["targets"] == 1
    eventually(lambda: plant.route_to("wedge-1")["red"]["lost"] > 200)
    route = plant.route_to("wedge-1")
    assert route["blue"]["lost"] == 0 and route["gaps"] == 0


def test_a_cut_on_both_legs_shows_as_a_gap_with_its_cause(plant):
    assert plant.fault("cut", "node=wedge-2", "traffic=media", "for=200ms")["targets"] == 2
    eventually(lambda: plant.route_to("wedge-2")["gaps"] > 100)
    assert plant.route_to("wedge-2")["last_gap"]["cause"] == "lost"


def test_power_off_ends_the_process_and_power_on_plays_again(plant):
    first_life = plant.node("bar-amp")["process"]
    plant.fault("power-off", "node=bar-amp")
    eventually(lambda: process_state(first_life) is None)
    assert plant.node("bar-amp")["power"] == "off"
    plant.fault("power-on", "node=bar-amp")
    eventually(lambda: (plant.route_to("bar-amp") or {}).get("played"))
    assert plant.node("bar-amp")["process"] != first_life


def test_a_node_that_has_just_been_powered_is_not_shown_as_it_was_in_its_last_life(plant):
    plant.fault("power-off", "node=wedge-3")
    plant.fault("cut", "node=wedge-3", "for=2s")
    plant.fault("power-on", "node=wedge-3")
    assert plant.node("wedge-3")["clock"]["state"] == "unlocked"
    eventually(lambda: plant.node("wedge-3")["clock"]["state"] == "locked")


def test_the_grandmaster_is_found_by_its_role(plant):
    plant.fault("power-off", "role=grandmaster")
    eventually(lambda: plant.status()["grandmaster"] == "gm-backup")


def test_a_mistyped_fault_is_refused_with_the_fix(plant):
    done = plant.ask("fault", "cut", "link=wedge-1.rde")
    assert done.returncode == 2 and "wedge-1.red" in done.stderr


def test_a_plant_that_is_not_running_is_an_error():
    done = corvane("status", "--plant", "no-such-show")
    assert done.returncode == 2 and "plant" in done.stderr
