"""An apply is acknowledged only after the next one has been made, and then the store is lost."""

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


@pytest.mark.rig
def test_an_apply_that_was_pending_when_the_next_came_stays_acknowledged(tmp_path):
    with running("up", as_file(SHOW, tmp_path / "show.toml")) as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)

        def outcome(name, text, among=("acknowledged", "superseded", "refused")):
            with contextlib.suppress(OSError, http.client.HTTPException):
                word = api.send("PUT", "/show?wait_ms=0", {"id": name, "text": text}).json.get("outcome")
                return word in among and word

        plant.fault("cut", "link=wedge.blue", "for=6s")
        eventually(lambda: outcome("first", FIRST, ["pending"]))
        eventually(lambda: outcome("second", SECOND, ["pending", "acknowledged"]))
        assert eventually(lambda: outcome("first", FIRST)) == "acknowledged"
        plant.fault("power-off", "node=control", "for=300ms", "disk=empty")
        sleep(1)
        assert eventually(lambda: outcome("first", FIRST)) == "acknowledged"
