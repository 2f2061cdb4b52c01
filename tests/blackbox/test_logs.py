"""A log that is full, closed or not read costs its lines, and nothing else."""

import subprocess
import sys
import time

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


def test_a_box_with_no_show_file_logs_in_the_time_zone_that_the_controller_tells_it(tmp_path):
    show = as_file("time_zone_minutes = 720\n" + SHOW, tmp_path / "show.toml")
    with open_hall(tmp_path) as hall:
        hall.add_bridges()
        hall.add_machine("gm", 3).start_node("grandmaster", show)
        hall.add_machine("control", 4).start_node("controller", show, "--store", tmp_path / "store")
        hall.add_machine("box", 6).start_node("device", show)
        amp = hall.add_machine("amp", 5).start(CORVANE, "device", "amp", "--red", "red", "--blue", "blue")
        amp.await_line("plays tone")
        hour = next(int(line[:2]) for line in amp.log.read_text().splitlines() if "plays tone" in line)
        assert (hour - time.gmtime().tm_hour) % 24 in (11, 12)
