"""An apply keeps its word when the store is lost or old, though other changes have followed it."""

import contextlib
import http.client

import pytest
from forgery import Forgery
from live import eventually, running, sleep
from patching import apis_of
from product import as_file, rehearse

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


def test_an_acknowledged_apply_keeps_its_word_at_an_old_store_that_still_waits_for_a_receiver(tmp_path):
    """An older store is cut at a random commit, and most of these come while the apply's part is queued."""
    show = """name = "Small"
        switch = [{ name = "core" }]
        grandmaster = [{ name = "gm", switch = "core" }]
        controller = [{ name = "control", switch = "core" }]
        device = [{ name = "desk", kind = "console", switch = "core" }, { name = ["amp", "wedge"], kind = "amplifier", switch = "core", outputs = 2 }]
        stream = [{ name = ["mix", "click"], from = "desk", channels = 1 }]
        route = [{ stream = "mix", to = "wedge", output = 1 }]
    """
    (tmp_path / "more.toml").write_text(show.replace('to = "wedge"', 'to = ["amp", "wedge"]'))
    scenario = """duration = "12s"
        event = [{ at = "2s", for = "4s", do = "power-off", node = "amp" },
                 { at = "3s", do = "apply-show", file = "more.toml" },
                 { at = "3.5s", do = "delay-route", node = "wedge", every = "50ms", times = 40 },
                 { at = "8s", do = "add-route", node = "amp", output = 1, stream = "click" },
                 { at = "9s", for = "100ms", do = "power-off", node = "control", disk = "older" }]"""
    for seed in 1, 2, 3:
        run = rehearse(tmp_path, show, scenario, "--sim", "--seed", seed)
        run.assert_holds("ack", "keep")
        assert run.report["requests_pending"] == 0


@pytest.mark.parametrize("is_away", [False, True], ids=["heard", "switched off"])
def test_a_patch_keeps_its_word_at_an_old_store_though_its_receiver_has_been_removed_since(tmp_path, is_away):
    """Only the removed box knows how the patch ended, so the patch stays pending while that is away."""
    show = """name = "Small"
        switch = [{ name = "core" }]
        grandmaster = [{ name = "gm", switch = "core" }]
        controller = [{ name = "control", switch = "core" }]
        device = [{ name = "desk", kind = "console", switch = "core" }, { name = [%s"wedge"], kind = "amplifier", switch = "core", outputs = 2 }]
        stream = [{ name = "mix", from = "desk", channels = 1 }]
        route = [{ stream = "mix", to = "wedge", output = 1 }]
    """
    (tmp_path / "less.toml").write_text(show % "")
    scenario = """duration = "16s"
        event = [{ at = "2s", for = "4s", do = "power-off", node = "amp" },
                 { at = "3s", do = "add-route", node = "amp", output = 1, stream = "mix" },
                 { at = "3.5s", do = "delay-route", node = "wedge", every = "50ms", times = 40 },
                 { at = "8s", do = "apply-show", file = "less.toml", remove_routes = true },%s
                 { at = "9s", for = "100ms", do = "power-off", node = "control", disk = "older" }]"""
    away = '{ at = "8.9s", for = "4s", do = "power-off", node = "amp" },' if is_away else ""
    for seed in 1, 2, 3:
        run = rehearse(tmp_path, show % '"amp", ', scenario % away, "--sim", "--seed", seed)
        run.assert_holds("ack", "keep")
        words = Forgery(run, tmp_path / str(seed)).find("control", "reply")
        assert [r[4] for r in words if r[2] == words[0][2]][-1] == "acknowledged"
