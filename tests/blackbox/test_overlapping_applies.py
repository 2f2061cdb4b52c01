"""The next apply is made while the controller does not know that the one before is acknowledged."""

import contextlib
import http.client

import pytest
from live import eventually, running, sleep
from patching import apis_of
from product import as_file

SHOW = """name = "Overlap"
latency = "12ms"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "desk", kind = "console", switch = "core" }, { name = ["amp", "wedge"], kind = "amplifier", switch = "core", outputs = 2 }]
stream = [{ name = "mix", from = "desk" }]
route = [{ stream = "mix", to = "amp" }]
"""
FIRST = SHOW.replace('to = "amp"', 'to = ["amp", "wedge"]')
SECOND = FIRST.replace('name = "mix"', 'name = ["mix", "click"]')


def outcome(api, name, text, among=("acknowledged", "superseded", "refused")):
    with contextlib.suppress(OSError, http.client.HTTPException):
        word = api.send("PUT", "/show?wait_ms=0", {"id": name, "text": text}).json.get("outcome")
        return word in among and word


@pytest.mark.rig
def test_an_apply_that_was_pending_when_the_next_came_stays_acknowledged(tmp_path):
    with running("up", as_file(SHOW, tmp_path / "show.toml")) as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)

        plant.fault("cut", "link=wedge.blue", "for=6s")
        eventually(lambda: outcome(api, "first", FIRST, ["pending"]))
        eventually(lambda: outcome(api, "second", SECOND, ["pending", "acknowledged"]))
        assert eventually(lambda: outcome(api, "first", FIRST)) == "acknowledged"
        plant.fault("power-off", "node=control", "for=300ms", "disk=empty")
        sleep(1)
        assert eventually(lambda: outcome(api, "first", FIRST)) == "acknowledged"


@pytest.mark.rig
def test_an_apply_stays_acknowledged_though_the_next_comes_before_an_empty_store_could_prove_it(tmp_path):
    with running("up", as_file(SHOW, tmp_path / "show.toml")) as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        assert eventually(lambda: outcome(api, "first", FIRST)) == "acknowledged"
        plant.fault("cut", "link=wedge.blue")
        plant.fault("power-off", "node=wedge", "for=100ms")
        plant.fault("power-off", "node=control", "for=300ms", "disk=empty")
        sleep(1)
        eventually(lambda: outcome(api, "second", SECOND, ["pending", "acknowledged"]))
        assert eventually(lambda: outcome(api, "first", FIRST)) == "acknowledged"
