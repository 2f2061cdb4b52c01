"""The systemd units, and a rack that is run as they run it: from one file, with readiness and a watchdog."""

import os
import re
import socket
import subprocess

import pytest
from model_card import plug_in
from namespaces import open_hall
from product import CORVANE, REPOSITORY, as_file

SHOW = """
name = "One rack"
latency = "100ms"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "amp", kind = "amplifier", switch = "core", outputs = 2 }, { name = "box", kind = "stage-box", switch = "core" }]
stream = [{ name = "tone", from = "box" }]
route = [{ stream = "tone", to = "amp" }]
"""


def corvane(*words, folder):
    return subprocess.run([CORVANE, *words], cwd=folder, capture_output=True, text=True)


@pytest.mark.parametrize("role", ["device", "grandmaster", "controller", "switch"])
def test_systemd_rates_each_unit_3_or_better(role):
    unit = REPOSITORY / "deploy" / f"corvane-{role}.service"
    rated = subprocess.run(["systemd-analyze", "security", "--offline=yes", unit], capture_output=True, text=True)
    assert float(re.search(r"exposure level for \S+: ([\d.]+)", rated.stdout)[1]) <= 3, rated.stdout
    assert "Unknown" not in rated.stderr and "Failed" not in rated.stderr, rated.stderr


def test_each_group_of_devices_that_a_unit_allows_has_its_module_loaded_first():
    """systemd ignores a group that the kernel does not list yet."""
    modules = {"ptp": "ptp", "alsa": "snd"}
    units = [file.read_text() for file in (REPOSITORY / "deploy").rglob("*") if file.is_file()]
    allowed = [(group, unit) for unit in units for group in re.findall(r"(?m)^DeviceAllow=char-(\w+)", unit)]
    assert {group for group, _ in allowed} == set(modules)
    for group, unit in allowed:
        assert set(re.findall(rf"(?m)^(\w+)=.*modprobe@{modules[group]}\.service", unit)) == {"Wants", "After"}


class Service:
    """Given what the unit gives it."""

    def __init__(self, hall, role, name, number):
        self.state = hall.folder / f"state-{name}"
        self.state.mkdir()
        self.notices = hall.cleanup.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK))
        # A socket's path must be short.
        state = os.open(self.state, os.O_PATH)
        self.notices.bind(f"/proc/self/fd/{state}/notify")
        os.close(state)
        given = ("env", "-C", hall.folder, f"STATE_DIRECTORY={self.state}", f"NOTIFY_SOCKET=/proc/self/cwd/state-{name}/notify")
        self.machine = hall.add_machine(name, number)
        self.program = self.machine.start(*given, CORVANE, role, "--config", f"{name}.toml")

    def next_notice(self):
        try:
            return self.notices.recv(100).decode()
        except BlockingIOError:
            return ""


def test_a_rack_plays_from_one_file_says_that_it_is_ready_and_takes_its_card_again_when_that_returns(tmp_path, pace, monkeypatch):
    cable = plug_in(tmp_path, monkeypatch, model="")
    as_file(pace.show(SHOW), tmp_path / "show.toml")
    as_file('name = "control"\nred = "red"\nblue = "blue"\nshow = "show.toml"\nkey = "show.key"', tmp_path / "control.toml")
    corvane("key", "new", "show.key", folder=tmp_path)
    boxes = ("key", "box", "show.key", "--red", "red", "--blue", "blue")
    corvane(*boxes, "gm", "box", folder=tmp_path)
    assert corvane(*boxes, "amp", "--card", "model", folder=tmp_path).stdout == "Made ./amp.toml\n"

    with open_hall(tmp_path, pace) as hall:
        hall.add_bridges()
        nodes = (("device", "amp"), ("device", "box"), ("grandmaster", "gm"), ("controller", "control"))
        amp, *_, control = services = [Service(hall, *node, number) for number, node in enumerate(nodes, 3)]
        for service in services:
            assert service.program.await_that(service.next_notice) == "READY=1\nWATCHDOG=1"
        amp.program.await_line("plays tone")
        amp.program.await_that(lambda: any(cable.read_bytes()[11::16]))  # the top byte of each frame's first level
        control.program.await_that(lambda: "Time comes from gm" in control.machine.run(CORVANE, "status").stdout)
        assert (amp.state / "disk").exists() and (control.state / "store.db").exists()

        away = cable.rename(tmp_path / "away")
        amp.program.await_line("the sound card has stopped")
        away.rename(cable)
        amp.program.await_line("the sound card has 0 inputs and 2 outputs", times=2)


@pytest.mark.parametrize("text, mode, complaint", [
    ('name = "amp"\nblu = "eth1"', 0o600, 'amp.toml:2: a device has no setting "blu"; did you mean "blue"?'),
    ('name = "amp"\noutput-trim = 9999', 0o600, "amp.toml:2: --output-trim: Value 9999 not in range"),
    ('red = eth0', 0o600, "amp.toml:1: "),
    ('name = "amp"\nred = "a"\nblue = "b"\nkeys = "box"', 0o644, "amp.toml is open to other users; run `chmod 600"),
])  # fmt: skip
def test_a_bad_file_is_refused_with_its_line_and_the_fix(tmp_path, text, mode, complaint):
    as_file(text, tmp_path / "amp.toml").chmod(mode)
    refused = corvane("device", "--config", "amp.toml", folder=tmp_path)
    assert refused.returncode == 2 and complaint in refused.stderr, refused.stderr
