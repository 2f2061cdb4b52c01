"""The default store under power cuts, lost and corrupt files, and a full disk."""

import contextlib
import random
import re
import sqlite3
import subprocess
from pathlib import Path

import pytest
from live import eventually, process_state, rig_module
from patching import add, patchable, playing, remove
from test_successor_clients import is_open, should

pytestmark = rig_module("store")


@pytest.fixture(scope="module")
def room(tmp_path_factory):
    folder = tmp_path_factory.mktemp("room")
    with patchable(folder) as (plant, api):
        yield plant, api, folder / "disks" / "control.db"


def power_off(plant, node):
    process = plant.node(node)["process"]
    plant.fault("power-off", f"node={node}")
    eventually(lambda: process_state(process) is None)


def patch_anew(api, scene):
    """Enough additions and removals that an older store would differ. Returns the live patch."""
    for _ in range(6):
        api.acknowledged(add("drums", "wedge-1"), add("drums", "wedge-2"))
        api.acknowledged(remove("wedge-1"), remove("wedge-2"))
    api.acknowledged(add("vocal", "wedge-1", 1 + len(scene) % 8), add("keys", "wedge-2"))
    assert api.send("PUT", f"/scenes/{scene}").status == 200
    return api.routes()


def assert_nothing_is_lost(plant, api, routes, scene):
    eventually(api.is_settled)
    assert api.routes() == routes == playing(plant)
    assert {(r["receiver"], r["output"], r["stream"]) for r in api.get(f"/scenes/{scene}")["routes"]} == routes
    api.acknowledged(add("vocal", "wedge-3"))


@pytest.mark.parametrize("disk", ["kept", "empty", "older"])
def test_a_controller_comes_back_at_its_address_with_every_acknowledged_change(room, disk):
    plant, api, _ = room
    routes = patch_anew(api, disk)
    before = [entry["id"] for entry in api.get("/log")["entries"]]
    power_off(plant, "control")
    plant.fault("power-on", "node=control", f"disk={disk}")
    eventually(api.is_settled)
    after = [entry["id"] for entry in api.get("/log")["entries"]]
    assert after == {"kept": before, "empty": [], "older": before[: len(after)]}[disk]
    assert_nothing_is_lost(plant, api, routes, disk)


def test_a_command_waits_out_a_restart_and_takes_effect_once(room):
    plant, api, _ = room
    plant.fault("power-off", "node=control", "for=1s")
    assert plant.ask("route", "add", "main", "wedge-3:5", "--id", "patient").returncode == 0
    assert [entry["id"] for entry in api.get("/log")["entries"]].count("patient") == 1


def test_a_restarted_controller_names_a_rack_that_may_have_more_than_its_store(room):
    """An earlier copy of the store looks the same."""
    plant, api, _ = room
    assert api.send("PUT", "/scenes/known").status == 200
    power_off(plant, "wedge-1")
    power_off(plant, "control")
    plant.fault("power-on", "node=control")

    def names_only_it():
        with contextlib.suppress(ConnectionError):
            return api.send("GET", "/health").json.get("unheard") == ["wedge-1"]

    eventually(names_only_it)
    for path in "/routes", "/armed", "/scenes/known":
        assert api.get(path)["unheard"] == ["wedge-1"], path
    assert api.send("GET", "/scenes/encore").status == 503

    script = api.patch(add("vocal", "wedge-3", 7), id="without-a-ticket")
    assert script.status == 503 and "wedge-1" in script.json["reason"]
    api.acknowledged(add("vocal", "wedge-3", 7))
    assert plant.ask("route", "remove", "wedge-3:7").returncode == 0
    assert plant.ask("output", "mute", "wedge-3:7", "--id", "a-mute").returncode == 0
    assert plant.ask("output", "unmute", "wedge-3:7").returncode == 0

    plant.fault("power-on", "node=wedge-1")
    eventually(api.is_settled)
    assert "unheard" not in api.get("/scenes") and api.send("GET", "/scenes/encore").status == 404
    api.acknowledged(add("vocal", "wedge-3", 7), id="without-a-ticket")


WEDGE_1 = b"receiver/1d8e1523/table/2/0"  # its outputs. The uid follows from its name and the show's
DAMAGE = {
    "header": lambda data: [(0, 100)],
    "pages": lambda data: [(4096, len(data) - 4096)],
    "one-table": lambda data: [(found.end() + 4, 4) for found in re.finditer(WEDGE_1 + rb"[\x01-\x09]", data)],
    "blindly": lambda data: [(start, 16) for start in range(4096 + 2000, len(data), 4096)],
}


@pytest.mark.parametrize("part", DAMAGE)
def test_a_corrupt_store_is_said_to_be_and_the_devices_restore_it(room, part):
    plant, api, store = room
    routes = patch_anew(api, part)
    power_off(plant, "control")
    with contextlib.closing(sqlite3.connect(store)) as database:
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    data = bytearray(store.read_bytes())
    for start, length in DAMAGE[part](data):
        data[start : start + length] = random.Random(start).randbytes(length)
    store.write_bytes(data)
    plant.fault("power-on", "node=control")
    assert_nothing_is_lost(plant, api, routes, part)
    controller = api.get("/controller")
    # Blind damage may fall where nothing is kept, and then there is nothing to say.
    assert part == "blindly" or "corrupt" in (controller["warning"] or controller["trouble"] or "")


def test_a_plant_that_is_started_again_on_its_disks_plays_the_same_patch(tmp_path):
    with patchable(tmp_path) as (plant, api):
        routes = patch_anew(api, "night")
    with patchable(tmp_path) as (plant, api):
        assert_nothing_is_lost(plant, api, routes, "night")


@pytest.fixture
def small_disk(tmp_path):
    small = tmp_path / "small"
    small.mkdir()
    under = ["unshare", "--map-root-user", "--mount", "sh", "-c", 'mount -t tmpfs -o size=2m none "$0" && exec "$@"', small]
    if subprocess.run([*under, "true"], capture_output=True).returncode != 0:
        pytest.skip("this machine does not let a test mount a small disk in a namespace of its own")
    return small, under


@pytest.fixture
def restarted_on_a_full_disk(tmp_path, small_disk):
    small, under = small_disk
    with patchable(tmp_path, "--store", small / "control.db", under=under) as (plant, api):
        with pytest.raises(OSError, match="No space"):
            Path(f"/proc/{plant.launcher.pid}/root{small}/ballast").write_bytes(bytes(4 << 20))
        earlier = plant.node("control")["process"]
        plant.fault("power-off", "node=control", "for=100ms")
        eventually(lambda: process_state(earlier) is None)
        yield plant


def test_a_controller_that_restarts_on_a_full_disk_blames_that_for_an_unconfirmed_backup(tmp_path, restarted_on_a_full_disk):
    plant = restarted_on_a_full_disk
    for words in (("backup", tmp_path / "backup"), ("route", "export")):
        eventually(lambda: "the disk is full, so it cannot confirm" in plant.ask(*words, "--wait", 0).stderr, 30)
    assert plant.ask("backup", tmp_path / "backup", "--unconfirmed", "--wait", 300).returncode == 0


@is_open
def test_a_controller_that_restarts_on_a_full_disk_gives_a_backup(tmp_path, restarted_on_a_full_disk):
    def answer():
        done = restarted_on_a_full_disk.ask("backup", tmp_path / "backup", "--wait", 0)
        return (done.returncode == 0 or "the disk is full, so it cannot confirm" in done.stderr) and done

    done = eventually(answer, 30)
    should(done.returncode == 0, done.stderr)


def test_a_full_disk_acknowledges_nothing_says_so_and_recovers_by_itself(tmp_path, small_disk):
    small, under = small_disk
    with patchable(tmp_path, "--store", small / "control.db", under=under) as (plant, api):
        api.acknowledged(add("vocal", "wedge-1"))
        before = api.routes()
        ballast = Path(f"/proc/{plant.launcher.pid}/root{small}/ballast")
        with pytest.raises(OSError, match="No space"):
            ballast.write_bytes(bytes(4 << 20))

        caught = api.patch(add("keys", "wedge-2"), id="caught", wait_ms=1000)
        assert caught.status == 202 and "the disk is full" in caught.json["reason"]
        later = api.patch(add("keys", "wedge-3"))
        assert later.status == 503 and "the disk is full" in later.json["error"]
        assert playing(plant) == before

        ballast.unlink()
        assert api.get("/requests/caught?wait_ms=10000")["outcome"] == "acknowledged"
        plant.fault("power-off", "node=control", "for=100ms")
        eventually(api.is_settled)
        assert api.routes() == before | {("wedge-2", 1, "keys")} == playing(plant)
