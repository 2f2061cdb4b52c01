"""On memory ports a switch wakes the standby lane. A first lane that stalls must cost no sample while a switch fails too."""

import contextlib
import os
import signal

import pytest
from memory_machine import Machine
from pace import at_paces
from sound import assert_played, read_sound
from test_memory_ports import SHOW


class Plant:
    def __init__(self, machine, latency="10ms", lanes=("--lanes", 2)):
        self.machine, self.pace = machine, machine.pace
        machine.show.write_text(SHOW.replace("100ms", latency).replace('to = "box"', 'to = "amp"'))
        self.switches = {leg: machine.start_switch(leg) for leg in ("red", "blue")}
        machine.start_node("grandmaster", "gm", "--disk", machine.folder / "gm.disk")
        self.box = machine.start_node("run", "box", *lanes, "--api", machine.api, key="show")
        self.amp = machine.start_node("device", "amp", *lanes, "--listen", machine.folder, "--disk", machine.folder / "amp.disk")
        self.amp.await_line("plays music")
        self.pace.sleep(1)

    def send(self, number, leg):
        self.pace.send(number, [self.switches[leg].process.pid])

    def kill(self, leg):
        self.switches[leg].process.kill()
        self.switches[leg].process.wait()

    def stall_first_lanes(self):
        for device in self.box, self.amp:
            device.stall(device.process.pid)
        self.pace.sleep(0.4)


def frozen(plant):
    plant.send(signal.SIGSTOP, "red")
    plant.stall_first_lanes()
    plant.send(signal.SIGCONT, "red")
    plant.stall_first_lanes()


def killed(plant):
    plant.kill("red")
    plant.stall_first_lanes()
    plant.stall_first_lanes()


def killed_amid_the_stall(plant):
    for device in plant.box, plant.amp:
        device.stall(device.process.pid)
    plant.pace.sleep(0.1)
    plant.kill("red")
    plant.pace.sleep(0.4)
    plant.stall_first_lanes()


def replaced_and_then_alone(plant):
    """The standby must be watching the new switch by the time that the other freezes."""
    plant.kill("red")
    plant.pace.sleep(0.3)
    plant.switches["red"] = plant.machine.start_switch("red")
    for device in plant.box, plant.amp:
        device.await_line("red is up", times=2)
    plant.pace.sleep(0.2)
    plant.send(signal.SIGSTOP, "blue")
    plant.stall_first_lanes()


def replaced_amid_the_stall(plant):
    plant.kill("red")
    plant.pace.sleep(0.3)
    plant.switches["red"] = plant.machine.start_switch("red")
    for _ in range(3):
        plant.stall_first_lanes()
    plant.send(signal.SIGSTOP, "blue")
    plant.stall_first_lanes()


@at_paces("deadlines")
@pytest.mark.parametrize("harm", [frozen, killed, killed_amid_the_stall, replaced_and_then_alone, replaced_amid_the_stall])
def test_no_sample_is_lost_while_the_first_lanes_stall_and_a_switch_is(tmp_path, pace, harm):
    with contextlib.ExitStack() as cleanup:
        machine = Machine(tmp_path, pace, cleanup, SHOW, ["gm", "amp", "core-red", "core-blue"])
        plant = Plant(machine)
        with pace.held():
            harm(plant)
        pace.sleep(0.5)
        plant.box.await_line("takeovers by the second lane")
        plant.amp.interrupt()
        assert_played(pace, read_sound(tmp_path / "amp.wav"), machine.noise, seconds=1.5)


@at_paces("deadlines")
@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="a device with one core has one lane")
@pytest.mark.parametrize("latency", ["30ms", "100ms"])
def test_a_stall_that_outlasts_a_long_latency_costs_no_sample_by_default(tmp_path, pace, latency):
    with contextlib.ExitStack() as cleanup:
        machine = Machine(tmp_path, pace, cleanup, SHOW, ["gm", "amp", "core-red", "core-blue"])
        plant = Plant(machine, latency, lanes=())
        with pace.held():
            for _ in range(2):
                plant.stall_first_lanes()
        pace.sleep(0.5)
        plant.amp.interrupt()
        assert_played(pace, read_sound(tmp_path / "amp.wav"), machine.noise, seconds=1.5)
