"""A request that is answered `pending` outlives its controller, or the answer says that it would not."""

import contextlib
import json

import pytest
from live import eventually, process_state
from patching import add, patchable


@pytest.mark.rig
def test_a_client_that_does_not_wait_is_told_pending_only_once_the_store_has_its_request(tmp_path):
    with patchable(tmp_path) as (plant, api):
        process = plant.node("wedge-1")["process"]
        plant.fault("power-off", "node=wedge-1")
        eventually(lambda: process_state(process) is None)
        with contextlib.closing(api.connect()) as connection:
            for request in (f"unhurried-{number:03}" for number in range(200)):
                connection.request("POST", "/api/v1/routes?wait_ms=0", json.dumps({"id": request, "edits": [add("vocal", "wedge-1")]}))
                answer = json.load(connection.getresponse())
                # In this order, since a checkpoint moves records from the first to the second.
                store = b"".join((tmp_path / "disks" / name).read_bytes() for name in ("control.db-wal", "control.db"))
                is_stored = request.encode() in store
                assert answer["outcome"] == "pending"
                assert is_stored or "would be lost with the controller" in answer["reason"], request
