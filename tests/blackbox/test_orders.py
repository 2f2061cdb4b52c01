"""An operator's order reaches a clock through the controller, on real interfaces."""

import json

from guests import API, GEAR
from product import CORVANE, as_file

SHOW = GEAR.replace('name = "gm"', 'name = ["gm", "gm-backup", "gm-truck"]').replace('voters = "devices"', "")
HOSTS = {"gm": 3, "control": 6, "amp": 8}


def test_one_command_gives_a_quorum_to_a_plant_whose_other_voters_are_off(hall):
    show = as_file(SHOW, hall.folder / "show.toml")
    machines = {name: hall.add_machine(name, number) for name, number in HOSTS.items()}
    control = machines["control"]
    machines["gm"].start_node("grandmaster", show)
    control.start_node("controller", show, "--store", hall.folder / "control.db", "--api", API)
    amp = machines["amp"].start_node("device", show)
    amp.await_line("provisional-time")

    done = control.run(CORVANE, "order", "declare-off", "gm", "--wait", "300", "--controller", API, "--json")
    assert done.returncode == 0 and json.loads(done.stdout)["outcome"] == "acknowledged", done.stdout + done.stderr
    amp.await_line("holdover")  # the best that the kernel's stamps allow, and it needs a quorum too

    assert control.run(CORVANE, "order", "declare-off", "amp", "--wait", "300", "--controller", API).returncode == 0
    assert "gm-truck" in control.run(CORVANE, "order", "take-over", "gm-truk", "--wait", "300", "--controller", API).stderr
