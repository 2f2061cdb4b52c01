"""The rack's own program, as nodes and as switches, on memory ports: no laboratory, namespace or privilege."""

import contextlib
import subprocess
from pathlib import Path

import pytest
from etcd_cluster import held_port
from namespaces import LEGS, Program
from pace import TETHER, at_every_pace
from product import CORVANE, as_file
from sound import assert_played, await_more_sound, await_sound, read_sound, write_noise

RACK = Path(CORVANE).parent / "rack" / "corvane"

SHOW = """
name = "Memory ports"
latency = "100ms"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core", on = "box" }]
device = [
  { name = "box", kind = "stage-box", switch = "core", outputs = 2 },
  { name = "amp", kind = "amplifier", switch = "core", outputs = 2 },
]
stream = [{ name = "music", from = "box", wav = "music.wav" }]
route = [{ stream = "music", to = "box" }]
"""


class Machine:
    def __init__(self, folder, pace, cleanup):
        self.folder, self.pace, self.cleanup, self.programs = folder, pace, cleanup, 0
        self.show = as_file(pace.show(SHOW), folder / "show.toml")
        self.noise = write_noise(folder / "music.wav")
        self.api = f"127.0.0.1:{cleanup.enter_context(held_port()).getsockname()[1]}"
        self.run("key", "new", folder / "show.key")
        self.run("key", "box", folder / "show.key", "gm", "amp", "core-red", "core-blue", "--out", folder)

    def command(self, arguments):
        return [*self.pace.prefix, "env", "-u", "CORVANE_INSECURE", *TETHER, RACK, *map(str, arguments)]

    def run(self, *arguments):
        done = subprocess.run(self.command(arguments), capture_output=True, text=True, timeout=self.pace.timeout(60))
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def start(self, *arguments):
        self.programs += 1
        program = Program(self.command([*arguments, "--show", self.show]), self.folder / f"{self.programs}.log", self.pace)
        self.cleanup.callback(lambda: (program.process.kill(), program.process.wait()))
        return program

    def start_switch(self, leg):
        return self.start("switch", "--network", leg, "--sockets", self.folder / "jacks", "--key", self.folder)

    def start_node(self, role, name, *options, key=None):
        jacks = [part for leg in LEGS for part in (f"--{leg}", self.folder / "jacks" / f"{name}.{leg}")]
        return self.start(role, name, *jacks, "--key", self.folder / f"{key or name}.key", *options)


@pytest.fixture
def machine(tmp_path, pace):
    with contextlib.ExitStack() as cleanup:
        yield Machine(tmp_path, pace, cleanup)


@at_every_pace
def test_racks_lock_and_play_bit_exact_while_each_switch_is_killed_and_started_again(machine):
    """The box plays its own stream, and runs the controller that patches the amplifier. All start before the switches."""
    folder, pace = machine.folder, machine.pace
    machine.start_node("grandmaster", "gm", "--disk", folder / "gm.disk")
    box = machine.start_node("run", "box", "--listen", folder, "--error-ppm", 15, "--api", machine.api, key="show")
    amp = machine.start_node("device", "amp", "--listen", folder, "--error-ppm", -15, "--disk", folder / "amp.disk", "--lanes", 2)
    devices = {"amp": amp, "box": box}
    for device in devices.values():
        device.await_line("blue waits")
    switches = {leg: machine.start_switch(leg) for leg in LEGS}
    box.await_line("plays music")
    assert "acknowledged" in machine.run("route", "add", "music", "amp", "--controller", machine.api, "--wait", pace.limit(30))
    for name, device in devices.items():
        device.await_line("clock locked")
        await_sound(pace, folder / f"{name}.wav")

    for leg in LEGS:
        switches[leg].process.kill()
        switches[leg].process.wait()
        amp.await_line(f"{leg} waits: the switch at")
        pace.sleep(1)
        machine.start_switch(leg)
        for device in devices.values():
            device.await_line(f"{leg} is up", times=2, seconds=2)
        pace.sleep(1)

    for name, device in devices.items():
        await_more_sound(pace, folder / f"{name}.wav")
        device.interrupt()
        assert_played(pace, read_sound(folder / f"{name}.wav"), machine.noise, seconds=4)
