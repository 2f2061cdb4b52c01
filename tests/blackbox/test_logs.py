"""A log that is full, closed or not read costs its lines, and nothing else."""

import subprocess
import sys

import pytest
from live import RIG, Plant, eventually
from namespaces import open_hall
from product import CORVANE, as_file

SHOW = """
name = "No log"
latency = "500ms"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "amp", kind = "amplifier", switch = "core", outputs = 2 }, { name = "box", kind = "stage-box", switch = "core" }]
stream = [{ name = "tone", from = "box" }]
route = [{ stream = "tone", to = "amp" }]
"""

# Becomes the command in its other arguments, with the kind of log that the first names.
WITH_LOG = """
import fcntl, os, signal, sys
reader, log = os.pipe()
if sys.argv[1] == "full":
    log = os.open("/dev/full", os.O_WRONLY)
if sys.argv[1] == "stalled":
    os.set_inheritable(reader, True)
    os.write(log, bytes(fcntl.fcntl(log, fcntl.F_GETPIPE_SZ)))
os.dup2(log, 1)
os.dup2(log, 2)
signal.signal(signal.SIGPIPE, signal.SIG_DFL)
os.execv(sys.argv[2], sys.argv[2:])
"""
KINDS = ("full", "closed", "stalled")


@pytest.mark.rig
@pytest.mark.parametrize("kind", KINDS)
def test_a_plant_plays_takes_a_fault_and_ends_in_good_order_whatever_becomes_of_its_log(tmp_path, kind):
    show = as_file(SHOW, tmp_path / "show.toml")
    launcher = subprocess.Popen([sys.executable, "-c", WITH_LOG, kind, CORVANE, "up", show, *RIG], start_new_session=True)
    plant = Plant(launcher)
    try:
        eventually(lambda: launcher.poll() is not None or plant.ask("status", "--json").returncode == 0)
        eventually(lambda: any(route["played"] for route in plant.status()["routes"]))
        plant.fault("power-off", "node=control")
        eventually(lambda: not plant.node("control")["process"])
        assert plant.interrupt()[0] == 0
    finally:
        launcher.kill()
        launcher.wait()


def test_installed_nodes_take_a_route_whatever_becomes_of_their_logs(tmp_path):
    show = as_file(SHOW, tmp_path / "show.toml")
    nodes = (("grandmaster", "gm", "full"), ("device", "box", "closed"), ("device", "amp", "stalled"), ("controller", "control", "stalled"))
    with open_hall(tmp_path) as hall:
        hall.add_bridges()
        for number, (role, name, kind) in enumerate(nodes, 3):
            machine = hall.add_machine(name, number)
            state = "--store" if role == "controller" else "--disk"
            words = role, name, "--show", show, "--red", "red", "--blue", "blue", state, tmp_path / f"{name}.state"
            program = machine.start(sys.executable, "-c", WITH_LOG, kind, CORVANE, *words)
        program.await_that(lambda: "1 acknowledged" in machine.run(CORVANE, "route", "list", "--controller", "127.0.0.1:8480").stdout)
        program.interrupt()
