"""A change of keys on `corvane switch`, with the controller on a device's box."""

import contextlib
import json
import shutil
import subprocess

from memory_machine import Machine
from namespaces import LEGS
from pace import at_paces
from sound import await_sound

SHOW = """
name = "Small gig"
latency = "100ms"
switch = [{ name = "core" }]
controller = [{ name = "control", switch = "core", on = "desk" }]
device = [
  { name = "desk", kind = "console", switch = "core", grandmaster = true },
  { name = "amp", kind = "amplifier", switch = "core", outputs = 2 },
]
stream = [{ name = "music", from = "desk", wav = "music.wav" }]
route = [{ stream = "music", to = "amp" }]
"""


def stop(program):
    program.process.kill()
    program.process.wait()


@at_paces("content")
def test_the_old_keys_wait_for_a_switch_that_was_never_on_and_then_stay_retired_though_the_store_is_lost(tmp_path, pace):
    with contextlib.ExitStack() as cleanup:
        machine = Machine(tmp_path, pace, cleanup, SHOW, ["amp", "core-red", "core-blue"])

        def start_switch(leg):
            return machine.start("switch", "--network", leg, "--sockets", tmp_path / "jacks", "--key", tmp_path, "--disks", tmp_path / "disks")

        def start_desk():
            return machine.start_node("run", "desk", "--state", tmp_path / "desk", "--api", machine.api, key="show")

        def keys():
            return subprocess.run(machine.command(["key", "status", "--controller", machine.api]), capture_output=True, text=True).stdout

        switches = [start_switch(LEGS[0])]
        desk = start_desk()
        amp = machine.start_node("device", "amp", "--disk", tmp_path / "amp.disk")
        amp.await_line("plays music")
        machine.run("key", "change", tmp_path / "show.key")
        waits = "still accepted, until every node has the new one.\nWaiting for core-blue.\n"
        pace.wait_for(lambda: waits in keys(), 30, keys)
        pace.sleep(3)
        assert waits in keys()

        switches.append(start_switch(LEGS[1]))
        pace.wait_for(lambda: keys() == "Generation 2 is in use.\nEvery node is up to date.\n", 30, keys)
        stop(amp)
        amp = machine.start_node("device", "amp", "--disk", tmp_path / "amp.disk", "--listen", tmp_path)
        await_sound(pace, tmp_path / "amp.wav")

        for program in desk, amp, *switches:
            stop(program)
        shutil.rmtree(tmp_path / "desk")
        start_desk()
        pace.wait_for(keys, 30)
        assert json.loads(machine.run("key", "status", "--json", "--controller", machine.api))["oldest_accepted"] == 2
