"""The rack's own program, as nodes and as switches, on memory ports: no laboratory, namespace or privilege."""

import contextlib
import signal

import pytest
from memory_machine import Machine
from namespaces import LEGS
from pace import CONTENT, at_every_pace, at_paces
from sound import assert_played, await_more_sound, await_sound, read_sound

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


@pytest.fixture
def machine(tmp_path, pace):
    with contextlib.ExitStack() as cleanup:
        yield Machine(tmp_path, pace, cleanup, SHOW, ["gm", "amp", "core-red", "core-blue"])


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


@pytest.mark.parametrize("red, blue", [("amp.blue", "amp.red"), ("amp.red", "box.red")])
def test_a_jack_of_the_other_colour_is_refused(tmp_path, red, blue):
    with contextlib.ExitStack() as cleanup:
        machine = Machine(tmp_path, CONTENT, cleanup, SHOW, ["amp"])
        amp = machine.start("device", "amp", "--red", tmp_path / red, "--blue", tmp_path / blue, "--key", tmp_path / "amp.key")
        assert amp.wait() == 2 and "give one that ends in" in amp.log.read_text()


@at_paces("deadlines")
def test_no_sample_is_lost_at_10_ms_while_each_lane_stalls_in_turn(machine):
    folder, pace = machine.folder, machine.pace
    machine.show.write_text(SHOW.replace("100ms", "10ms").replace('to = "box"', 'to = "amp"'))
    machine.start_switch("blue")
    machine.start_node("grandmaster", "gm", "--disk", folder / "gm.disk")
    box = machine.start_node("run", "box", "--lanes", 2, "--api", machine.api, key="show")
    amp = machine.start_node("device", "amp", "--lanes", 2, "--listen", folder, "--disk", folder / "amp.disk")
    amp.await_line("plays music")
    pace.sleep(1)
    for device in (box, amp):
        for thread in (device.process.pid, device.thread_named("standby")):
            device.stall(thread)
            pace.sleep(0.5)
        device.await_line("takeovers by the second lane")
    amp.interrupt()
    assert_played(pace, read_sound(folder / "amp.wav"), machine.noise, seconds=2.5)


@at_paces("content")
def test_two_lanes_play_the_right_sound_when_their_switches_wake_the_standby_after_each_freeze(machine):
    folder, pace = machine.folder, machine.pace
    machine.show.write_text(machine.show.read_text().replace('to = "box"', 'to = "amp"'))
    machine.start_switch("blue")
    machine.start_node("grandmaster", "gm", "--disk", folder / "gm.disk")
    box = machine.start_node("run", "box", "--lanes", 2, "--api", machine.api, key="show")
    amp = machine.start_node("device", "amp", "--lanes", 2, "--listen", folder, "--disk", folder / "amp.disk")
    amp.await_line("plays music")
    for device in (box, amp) * 10:
        pace.send(signal.SIGSTOP, [device.process.pid])
        pace.sleep(0.03)
        pace.send(signal.SIGCONT, [device.process.pid])
        pace.sleep(0.07)
    await_more_sound(pace, folder / "amp.wav")
    amp.interrupt()
    assert_played(pace, read_sound(folder / "amp.wav"), machine.noise, seconds=1)
