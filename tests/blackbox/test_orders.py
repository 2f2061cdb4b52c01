"""An operator's order reaches a clock through the controller, on real interfaces, and is obeyed once."""

import contextlib
import gzip
import http.client
import json
import re

import pytest
from guests import API, GEAR
from live import eventually, running, sleep
from patching import apis_of
from product import CORVANE, as_file

SHOW = GEAR.replace('name = "gm"', 'name = ["gm", "gm-backup", "gm-truck"]').replace('voters = "devices"', "")
HOSTS = {"gm": 3, "control": 6, "amp": 8}


def test_one_command_gives_a_quorum_to_a_plant_whose_other_voters_are_off(hall):
    show = as_file(SHOW, hall.folder / "show.toml")
    machines = {name: hall.add_machine(name, number) for name, number in HOSTS.items()}
    control = machines["control"]
    gm = machines["gm"].start_node("grandmaster", show)
    control.start_node("controller", show, "--store", hall.folder / "control.db", "--api", API)
    amp = machines["amp"].start_node("device", show)
    amp.await_line("provisional-time")

    def has_quorum():
        """How close the kernel's stamps bring it depends on the host. Without a quorum it gives another reason than these."""
        return re.search(r"clock (holdover|locked|unlocked \((slewing|bound-too-wide)\))", amp.log.read_text())

    assert not has_quorum() and "clock locked" not in gm.log.read_text()
    done = control.run(CORVANE, "order", "declare-off", "gm", "--wait", "300", "--controller", API, "--json")
    assert done.returncode == 0 and json.loads(done.stdout)["outcome"] == "acknowledged", done.stdout + done.stderr
    gm.await_line("clock locked")
    amp.await_that(has_quorum)

    assert control.run(CORVANE, "order", "declare-off", "amp", "--wait", "300", "--controller", API).returncode == 0
    assert "gm-truck" in control.run(CORVANE, "order", "take-over", "gm-truk", "--wait", "300", "--controller", API).stderr
    assert "no grandmaster" in control.run(CORVANE, "order", "take-over", "amp", "--wait", "300", "--controller", API).stderr


def test_a_take_over_is_not_acknowledged_by_a_clock_that_cannot_obey_it(hall):
    show = as_file(SHOW, hall.folder / "show.toml")
    machines = {name: hall.add_machine(name, number) for name, number in HOSTS.items()}
    control = machines["control"]
    machines["gm"].start_node("grandmaster", show)
    control.start_node("controller", show, "--store", hall.folder / "control.db", "--api", API)

    def order(*words, wait=300):
        return control.run(CORVANE, "order", *words, "--wait", str(wait), "--controller", API)

    assert order("accept-reference", "gm").returncode == 0
    assert "no grandmaster" in order("take-over", "amp").stderr
    assert order("take-over", "gm", "--id", "once", wait=3).returncode == 1  # no time is founded until a device comes
    machines["amp"].start_node("device", show).await_line("provisional-time")
    assert order("take-over", "gm", "--id", "once").returncode == 0


def test_a_late_copy_of_an_order_is_not_obeyed_again_though_the_store_is_lost_and_the_clock_has_restarted(hall):
    show = as_file(SHOW, hall.folder / "show.toml")
    gm, control = (hall.add_machine(name, HOSTS[name]) for name in ("gm", "control"))

    def obeyed_in_a_life(life, *ids):
        evidence = hall.folder / f"evidence-{life}"
        nodes = (gm.start_node("grandmaster", show, "--disk", hall.folder / "gm.disk", "--evidence", evidence),
                 control.start_node("controller", show, "--store", hall.folder / f"control-{life}.db", "--api", API))
        for name in ids:
            assert control.run(CORVANE, "order", "accept-reference", "gm", "--id", name, "--wait", 300, "--controller", API).returncode == 0
        for node in nodes:
            node.interrupt()
        return sum(gzip.decompress(file.read_bytes()).count(b" obeyed ") for file in evidence.rglob("*.gz"))

    assert obeyed_in_a_life(1, "first") == 1
    assert obeyed_in_a_life(2, "first", "second") == 1


TWO_GRANDMASTERS = """name = "Orders"
latency = "12ms"
switch = [{ name = "core" }]
grandmaster = [{ name = ["gm-1", "gm-2"], switch = "core", priority1 = [100, 110] }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "desk", kind = "console", switch = "core" }, { name = "amp", kind = "amplifier", switch = "core", outputs = 2 }]
stream = [{ name = "mix", from = "desk" }]
route = [{ stream = "mix", to = "amp" }]
"""


@pytest.mark.rig
def test_a_late_copy_of_an_order_is_not_obeyed_again_though_the_store_is_lost(tmp_path):
    with running("up", as_file(TWO_GRANDMASTERS, tmp_path / "show.toml")) as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)

        def order(name, node):
            with contextlib.suppress(OSError, http.client.HTTPException):
                return api.send("POST", "/orders", {"order": "take-over", "node": node, "id": name}).status

        for name, node in (("first", "gm-2"), ("second", "gm-1")):
            assert order(name, node) == 200
            eventually(lambda: plant.status()["grandmaster"] == node and plant.is_playing())
            sleep(2)
        assert order("first", "gm-2") == 200
        assert order("first", "gm-1") == 409
        plant.fault("power-off", "node=control", "for=300ms", "disk=empty")
        sleep(1)
        eventually(lambda: order("first", "gm-2") == 200)
        sleep(3)
        assert plant.status()["grandmaster"] == "gm-1"

        # The store does not know this id any more, so another order under it is acknowledged, and must be obeyed.
        assert order("second", "gm-2") == 200
        eventually(lambda: plant.status()["grandmaster"] == "gm-2")


@pytest.mark.rig
def test_an_order_reaches_a_node_that_an_apply_has_renamed(tmp_path):
    names = '{ name = ["gm-1", "gm-2"], switch = "core", priority1 = [100, 110] }'
    renamed = '{ name = "gm-1", switch = "core", priority1 = 100 }, { name = "truck", was = "gm-2", switch = "core", priority1 = 110 }'
    with running("up", as_file(TWO_GRANDMASTERS, tmp_path / "show.toml")) as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        eventually(lambda: api.send("PUT", "/show", {"id": "edit", "text": TWO_GRANDMASTERS.replace(names, renamed)}).status == 200)
        assert api.send("POST", "/orders", {"order": "take-over", "node": "truck"}).status == 200
        eventually(lambda: plant.status()["grandmaster"] in ("gm-2", "truck"))


@pytest.mark.rig
@pytest.mark.parametrize("fault", ["power-off", "freeze"])
def test_an_order_for_a_clock_that_is_not_running_is_pending_and_its_retry_is_obeyed(tmp_path, fault):
    with running("up", as_file(TWO_GRANDMASTERS, tmp_path / "show.toml")) as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        order = {"order": "take-over", "node": "gm-2", "id": "once"}
        plant.fault(fault, "node=gm-2")
        assert api.send("POST", "/orders", order).status == 202
        plant.fault("power-off", "node=gm-2", "for=100ms")
        sleep(3)
        assert api.send("POST", "/orders", order).status == 200
        eventually(lambda: plant.status()["grandmaster"] == "gm-2")
