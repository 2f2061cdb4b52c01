"""`corvane show reset` and `corvane show keep`, as the crew runs them."""

import subprocess
import tomllib
from pathlib import Path

import pytest
from live import eventually
from nmos import Client
from patching import add, patchable, playing, show_file
from product import CORVANE, as_file


def test_a_reset_exports_the_old_show_and_leaves_only_the_files_routes(tmp_path):
    with patchable(tmp_path) as (plant, _):
        added = plant.ask("route", "add", "vocal", "wedge-1")
        assert added.returncode == 0, added.stderr
        done = plant.ask("show", "reset", show_file(tmp_path), "--export-to", tmp_path, "--wait", 300)
        assert done.returncode == 0, done.stdout + done.stderr
        eventually(lambda: plant.route_to("wedge-1") is None and plant.route_to("array"), 2)
        assert plant.route_to("array")["stream"] == "main"
    (set_aside,) = tmp_path.glob("set-aside-*.toml")
    assert 'stream = "vocal"' in set_aside.read_text()
    assert subprocess.run([CORVANE, "plan", set_aside], capture_output=True).returncode == 0


def test_a_reset_ends_a_scheduled_nmos_activation_and_an_apply_or_a_restart_does_not(tmp_path):
    with patchable(tmp_path, "--nmos", "serve") as (plant, api):
        client = Client(api)
        later = client.connection_to("vocal", {"mode": "activate_scheduled_relative", "requested_time": "3600:0"})
        assert client.patch("wedge-1:1", later).status == 202

        def is_scheduled():
            return client.get(client.path("receivers", "wedge-1:1") + "/staged")["activation"]["mode"] is not None

        def restart():
            plant.fault("power-off", "node=control", "for=100ms")
            eventually(api.is_settled)

        assert plant.ask("show", "apply", show_file(tmp_path), "--wait", 300).returncode == 0
        restart()
        assert is_scheduled()
        assert plant.ask("show", "reset", show_file(tmp_path), "--export-to", tmp_path, "--wait", 300).returncode == 0
        restart()
        eventually(lambda: not is_scheduled())


def test_a_reset_that_cannot_export_the_old_show_changes_nothing(tmp_path):
    with patchable(tmp_path) as (plant, _):
        assert plant.ask("route", "add", "vocal", "wedge-1").returncode == 0
        done = plant.ask("show", "reset", show_file(tmp_path), "--export-to", tmp_path / "missing", "--wait", 300)
        assert done.returncode != 0 and "--export-to" in done.stderr
        assert "vocal" in plant.ask("route", "list").stdout


def test_an_apply_for_version_zero_is_refused(tmp_path):
    with patchable(tmp_path) as (_, api):
        api.acknowledged(add("vocal", "wedge-1"))
        body = {"id": "stale", "text": show_file(tmp_path).read_text(), "if_version": 0}
        answer = eventually(lambda: (it := api.send("POST", "/show/reset", body)).status not in (202, 503) and it, 60)
        assert answer.status == 422 and b"has changed" in answer.body


def test_keep_is_refused_when_there_is_no_fork(tmp_path):
    with patchable(tmp_path) as (plant, _):
        assert plant.ask("route", "add", "vocal", "wedge-1").returncode == 0
        done = plant.ask("show", "keep", "--export-to", tmp_path, "--wait", 300)
        assert done.returncode != 0 and "fork" in done.stdout + done.stderr, done.stdout + done.stderr
        assert "vocal" in plant.ask("route", "list").stdout
    assert not list(tmp_path.glob("set-aside-*"))


@pytest.mark.parametrize("choice", [(), ("--side", "control", "--remove-routes")], ids=["the racks' side", "the controller's"])
def test_keep_ends_a_real_fork_and_takes_no_route_without_consent(tmp_path, choice):
    text = show_file(tmp_path).read_text()
    first, second = (as_file(text.replace("stream = [", f'stream = [{{ name = "{name}", from = "box" }}, '), tmp_path / f"{name}.toml")
                     for name in ("click", "other"))
    with patchable(tmp_path, "--also", first, "--also", second) as (plant, api):
        def keep(*more):
            return plant.ask("show", "keep", "--export-to", tmp_path, *more)

        assert plant.ask("show", "apply", first, "--wait", 300).returncode == 0
        api.acknowledged(add("click", "wedge-1"))
        plant.fault("power-off", "role=device")
        for node in "control", "gm":
            plant.fault("power-off", f"node={node}")
        eventually(lambda: all(node["power"] == "off" for node in plant.status()["nodes"] if node["role"] != "switch"), 60)
        for node in "control", "gm":
            plant.fault("power-on", f"node={node}", "disk=empty")
        eventually(lambda: "pending" in plant.ask("show", "apply", second, "--switched-off", "*", "--id", "forced", "--wait", 1).stdout, 60)
        eventually(lambda: b'"other"' in api.send("GET", "/streams").body, 60)
        plant.fault("power-on", "role=device")
        eventually(lambda: ("wedge-1", 1, "click") in playing(plant), 60)
        eventually(lambda: [len(fork["boxes"]) for fork in api.get("/show/forks")["forks"]] == [6], 60)

        assert b"run `corvane show keep`" in api.send("GET", "/backup").body

        def exported():
            return [(route["stream"], route["to"]) for route in tomllib.loads(api.get("/show/forks")["forks"][0]["text"])["route"]]

        eventually(lambda: ("click", "wedge-1") in exported(), 60)
        said = eventually(lambda: "would remove click" in (done := keep("--side", "control", "--wait", 1)).stderr and done.stderr, 60)
        assert "--remove-routes" in said and "cannot be reached" not in said
        done = keep(*choice, "--wait", 300)
        assert done.returncode == 0, done.stdout + done.stderr
        given_up = Path(done.stdout.partition("exported to ")[2].splitlines()[0]).read_text()
        assert ('"click"' in given_up, '"other"' in given_up) == (bool(choice), not choice)
        api.acknowledged(add("vocal", "wedge-1", 3))
        expected = {("wedge-1", 3, "vocal")} | (set() if choice else {("wedge-1", 1, "click")})
        eventually(lambda: playing(plant, "wedge-1") == expected)
