"""`corvane switch` as a rack runs it: what it refuses, and what one node's trouble costs the others."""

import contextlib
import re
import signal
import subprocess
from pathlib import Path

import pytest
from memory_machine import RACK, Machine
from namespaces import LEGS, Program, open_hall
from pace import CONTENT, TETHER, at_every_pace
from product import CLUB, CORVANE, as_file
from sound import assert_played, await_more_sound, await_sound, read_sound, write_noise

SHOW = """
name = "Two switches"
latency = "100ms"
switch = [{ name = "core" }, { name = "stage", uplink = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
device = [
  { name = "box", kind = "stage-box", switch = "core" },
  { name = "amp", kind = "amplifier", switch = "stage", outputs = 2 },
  { name = "other", kind = "amplifier", switch = "stage", outputs = 2, voter = false },
]
stream = [{ name = "music", from = "box", wav = "music.wav" }]
route = [{ stream = "music", to = "amp" }, { stream = "music", to = "other" }]
"""


@at_every_pace
def test_a_node_that_is_frozen_killed_and_replaced_by_a_flood_costs_its_neighbour_no_packet(tmp_path, pace):
    """There is no blue network, so a packet that red loses is heard. Each switch has a process of its own."""
    with contextlib.ExitStack() as cleanup:
        machine = Machine(tmp_path, pace, cleanup, SHOW, ["gm", "box", "amp", "other", "core-red", "stage-red"])
        jacks = tmp_path / "jacks"
        stage, core = (
            machine.start("switch", name, "--sockets", jacks, "--key", tmp_path / f"{name}.key", "--disks", tmp_path)
            for name in ("stage-red", "core-red")
        )
        machine.start_node("grandmaster", "gm")
        machine.start_node("device", "box")
        amp, other = (machine.start_node("device", name, "--listen", tmp_path) for name in ("amp", "other"))
        for name, device in (("amp", amp), ("other", other)):
            device.await_line("clock locked")
            await_sound(pace, tmp_path / f"{name}.wav")

        pace.send(signal.SIGSTOP, [other.process.pid])
        pace.sleep(2)
        other.process.kill()
        other.process.wait()
        stage.await_line("other.red is down")

        flooder = Path(CORVANE).with_name("rogue_node")
        rogue = Program([*pace.prefix, *TETHER, flooder, jacks / "other.red"], tmp_path / "rogue.log", pace)
        cleanup.callback(rogue.process.kill)
        rogue.await_line("flooding")
        stage.await_line("frames were malformed")
        stage.await_line("frames were refused, from hosts that sent too fast")
        pace.sleep(2)
        rogue.process.kill()
        rogue.process.wait()

        machine.start_node("device", "other").await_line("clock locked")
        await_more_sound(pace, tmp_path / "amp.wav")
        for program in (amp, stage, core):
            program.interrupt()
        assert_played(pace, read_sound(tmp_path / "amp.wav"), machine.noise, seconds=4)
        assert not list(jacks.iterdir())


@at_every_pace
def test_racks_on_real_interfaces_and_on_memory_ports_keep_one_time_and_play_one_stream(tmp_path, pace):
    """The sender and one amplifier are on cables. The grandmaster and the other amplifier are on the switch's machine."""
    show = as_file(pace.show(SHOW), tmp_path / "show.toml")
    noise = write_noise(tmp_path / "music.wav")
    with open_hall(tmp_path, pace) as hall:
        jacks = tmp_path / "jacks"
        for leg in LEGS:
            cables = ",".join(f"{name}.{leg}={name}-{leg}" for name in ("box", "amp"))
            switch = hall.start(RACK, "switch", "--network", leg, "--show", show, "--sockets", jacks, "--interface", cables)
        switch.await_line("running")
        numbers = dict(re.findall(r"(\w+)\.blue is on \S+, where it must have the address 10\.2\.0\.(\d+)", switch.log.read_text()))

        def start_here(role, name, *options):
            legs = [part for leg in LEGS for part in (f"--{leg}", jacks / f"{name}.{leg}")]
            return hall.start(RACK, role, name, "--show", show, *legs, *options)

        start_here("grandmaster", "gm")
        hall.add_machine("box", numbers["box"]).start_node("device", show, "--error-ppm", 15)
        devices = {
            "amp": hall.add_machine("amp", numbers["amp"]).start_node("device", show, "--listen", tmp_path, "--error-ppm", -15),
            "other": start_here("device", "other", "--listen", tmp_path),
        }
        for name, device in devices.items():
            device.await_line("grandmaster gm")
            await_sound(pace, tmp_path / f"{name}.wav")
        pace.sleep(3)
        for name, device in devices.items():
            await_more_sound(pace, tmp_path / f"{name}.wav")
            device.interrupt()
            assert_played(pace, read_sound(tmp_path / f"{name}.wav"), noise, seconds=2)


@pytest.mark.parametrize(
    "words, complaint",
    [
        ("core-red core-blue --insecure", "on different networks"),
        ("core-red core-red --insecure", "named twice"),
        ("cor-red --insecure", 'did you mean "core-red"?'),
        ("gm-main --insecure", 'no switch "gm-main"'),
        ("--insecure", "say which switches"),
        ("core-red", "core-red has no --key"),
        ("core-red --key show.key", "can command every device"),
        ("core-red --key foh-red.key", "has the keys of foh-red"),
        ("core-red --insecure --user no-such-user", 'no user "no-such-user"'),
        ("core-red --insecure --interface eth0", "write LINK=INTERFACE"),
    ],
)
def test_a_mistake_in_its_command_is_refused_with_the_fix(tmp_path, monkeypatch, words, complaint):
    monkeypatch.delenv("CORVANE_INSECURE", raising=False)
    for making in ("key new show.key", "key box show.key foh-red"):
        subprocess.run([RACK, *making.split()], cwd=tmp_path, check=True, capture_output=True)
    command = [*TETHER, RACK, "switch", *words.split(), "--show", CLUB, "--sockets", "jacks"]
    refused = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=300)
    assert refused.returncode == 2 and complaint in refused.stderr, refused.stderr


def test_a_switch_that_cannot_write_its_disks_says_so_and_runs(tmp_path):
    with contextlib.ExitStack() as cleanup:
        machine = Machine(tmp_path, CONTENT, cleanup, SHOW, ["core-red"])
        switch = machine.start("switch", "core-red", "--sockets", tmp_path / "jacks", "--key", tmp_path, "--disks", machine.show / "disks")
        switch.await_line("running")
        assert "--disks: cannot write in" in switch.log.read_text()
