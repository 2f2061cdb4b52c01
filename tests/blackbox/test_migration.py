"""A plant that an earlier build stored opens whole: together, without its store, and without its disks (tests/samples/plant)."""

import base64
import contextlib
import json
import shutil
import tarfile
from pathlib import Path

import pytest
from etcd_cluster import Cluster
from live import PATIENCE_S, eventually, running
from patching import Api, add, apis_of, playing, remove
from product import REPOSITORY
from test_samples import records_in

pytestmark = pytest.mark.rig

SAMPLES = REPOSITORY / "tests" / "samples"
WAITING = ("tower", 3, "piano")
LIVE = {("array", 1, "main"), ("array", 3, "vocal"), ("wedge", 7, "main"), ("tower", 8, "vocal")}
SCENE = {("array", 1, "main"), ("wedge", 1, "piano"), ("tower", 1, "main")}


@contextlib.contextmanager
def plant_from(folder, archive, lost, show="plant/first.toml", is_ready=Api.is_settled):
    """Yields the plant once it is ready, its API, and its etcd if it has one."""
    disks = folder / "disks"
    with tarfile.open(SAMPLES / archive) as packed:
        packed.extractall(disks)
    for copy in disks.glob("*.format-3"):  # as docs/manual/upgrades.md says
        Path(f"{copy.with_suffix('')}-wal").unlink(missing_ok=True)
        shutil.copy(copy, copy.with_suffix(""))
    for file in disks.glob({"store": "control.db*", "disks": "*.disk"}.get(lost, "none")):
        file.unlink()
    with Cluster(folder) if "etcd" in archive else contextlib.nullcontext() as etcd:
        records = json.loads((disks / "etcd.json").read_text()) if etcd and lost != "store" else []
        for first in range(0, len(records), 100):
            etcd.ask("etcd-1", "kv/txn", {"success": [{"request_put": each} for each in records[first:first + 100]]})
        options = ("--store", etcd.url) if etcd else ()
        with running("up", SAMPLES / show, "--key", disks / "show.key", "--disks", disks, *options) as plant:
            api = apis_of(plant)["control"]
            eventually(lambda: is_ready(api), PATIENCE_S)
            yield plant, api, etcd
            plant.interrupt()


def final(send):
    """The outcome of a request, which is sent again for as long as it has none."""
    return eventually(lambda: (reply := send().json).get("outcome") not in (None, "pending", "unavailable") and reply, PATIENCE_S,
                      explain=lambda: send().body)


def scene_of(api):
    return {(r["receiver"], r["output"], r["stream"]): r["delay_samples"] for r in api.get("/scenes/support")["routes"]}


@pytest.mark.parametrize("lost", ["nothing", "store", "disks"])
@pytest.mark.parametrize("archive", ["format-3/plant-sqlite.tar.xz", "format-3/plant-etcd.tar.xz", "format-4/plant-sqlite.tar.xz",
                                     "format-4/plant-etcd.tar.xz", "before-0.2.0/plant-sqlite.tar.xz", "before-0.2.0/plant-etcd.tar.xz"])
def test_routes_scenes_cues_and_receipts_all_come_back(tmp_path, archive, lost):
    with plant_from(tmp_path, archive, lost) as (plant, api, _):
        # Only the store had the request that was waiting.
        live = LIVE if lost == "store" else LIVE | {WAITING}
        eventually(lambda: api.is_settled() and api.routes() == live, PATIENCE_S, explain=api.routes)
        assert scene_of(api) == {("array", 1, "main"): 0, ("wedge", 1, "piano"): 199, ("tower", 1, "main"): 96}
        assert [each["id"] for each in api.get("/armed")["changes"]] == ["cue"]

        retries = {
            "oldest": ([add("vocal", "wedge")], "acknowledged"),
            "trim-150": ([add("keys", "wedge", delay_samples=150)], "acknowledged"),
            "two-racks": ([remove("wedge"), add("vocal", "array", 3)], "acknowledged"),
            "too-soon": ([add("piano", "wedge", 5)], "refused"),
            "last": ([add("vocal", "wedge", 7)], "refused"),
        }
        for name, (edits, outcome) in retries.items():
            assert final(lambda: api.patch(*edits, id=name))["outcome"] == outcome, name
        assert api.routes() == live
        assert final(lambda: api.patch(add("piano", "tower", 3), id="waiting"))["outcome"] == "acknowledged"
        eventually(lambda: {each[:2] for each in playing(plant)} == {each[:2] for each in LIVE | {WAITING}})

        for command in "armed withdraw cue", "scene recall support":
            assert plant.ask(*command.split(), "--wait", PATIENCE_S).returncode == 0
        assert api.routes() == SCENE


def test_the_next_apply_changes_only_what_differs_from_the_converted_show(tmp_path):
    third = tmp_path / "third.toml"
    third.write_text((SAMPLES / "plant/second.toml").read_text().replace("output = 8", "output = 7"))
    with plant_from(tmp_path, "format-3/plant-sqlite.tar.xz", "store") as (plant, api, _):
        api.acknowledged(remove("array"))
        assert plant.ask("show", "apply", third, "--wait", PATIENCE_S).returncode == 0
        assert api.routes() == LIVE - {("array", 1, "main"), ("tower", 8, "vocal")} | {("tower", 7, "vocal")}


def test_each_file_is_converted_in_place_and_kept_as_it_was(tmp_path):
    with tarfile.open(SAMPLES / "format-3/plant-sqlite.tar.xz") as packed:
        packed.extractall(before := tmp_path / "before")
    with plant_from(tmp_path, "format-3/plant-sqlite.tar.xz", "nothing"):
        after = tmp_path / "disks"
    assert (after / "wedge.disk.format-3").read_bytes() == (before / "wedge.disk").read_bytes()
    assert (after / "wedge.disk").read_bytes()[4] == 4
    assert records_in(after / "control.db.format-3") == records_in(before / "control.db")
    assert {value[0] for _, value in records_in(after / "control.db")} == {4}


def test_etcd_keeps_its_old_log_beside_the_converted_one(tmp_path):
    def joined(records, folder):
        return b"".join(base64.b64decode(each["value"]) for each in records if folder in base64.b64decode(each["key"]))

    with plant_from(tmp_path, "format-3/plant-etcd.tar.xz", "nothing") as (_, _, etcd):
        after = etcd.ask("etcd-1", "kv/range", {"key": "AA==", "range_end": "AA=="})["kvs"]
    assert joined(after, b"/log.format-3/") == joined(json.loads((tmp_path / "disks/etcd.json").read_text()), b"/log/") != b""


def listing(api):
    """All that a crew can list. tests/samples/random/record keeps this beside what the plant stored."""
    def rows(path, *more):
        fields = ("receiver", "output", "channels", "stream", "first_channel", "delay_samples", *more)
        return sorted([route[field] for field in fields] for route in api.get(path)["routes"])

    scenes = {each["name"]: rows("/scenes/" + each["name"]) for each in api.get("/scenes")["scenes"]}
    return {"routes": rows("/routes", "standing"), "scenes": scenes, "armed": [each["id"] for each in api.get("/armed")["changes"]]}


def has_heard_every_device(api):
    with contextlib.suppress(ConnectionError):
        answer = api.send("GET", "/routes")
        return answer.status == 200 and all(route["standing"] != "unconfirmed" for route in answer.json["routes"])


def check_listing(api, disks):
    wanted = json.loads((disks / "listing.json").read_text())
    eventually(lambda: has_heard_every_device(api), PATIENCE_S)
    # A save is queued behind the show's version, so each table has taken that in by the time that it is acknowledged.
    assert final(lambda: api.send("PUT", "/scenes/now?wait_ms=10000", {"id": "now"}))["outcome"] == "acknowledged"
    wanted["scenes"]["now"] = [row[:-1] for row in wanted["routes"]]
    eventually(lambda: listing(api) == wanted, PATIENCE_S, explain=lambda: (listing(api), wanted))


@pytest.mark.parametrize("lost", ["nothing", "store", "disks"])
@pytest.mark.parametrize("name", ["format-3/random-1", "format-3/random-2", "format-3/random-3", "format-4/random-1", "before-0.2.0/random-3"])
def test_a_random_patch_with_video_and_a_foreign_route_lists_as_it_did(tmp_path, name, lost):
    with plant_from(tmp_path, name + ".tar.xz", lost, "random/tour.toml", has_heard_every_device) as (_, api, _):
        check_listing(api, tmp_path / "disks")


def test_the_copies_give_back_what_an_earlier_build_lost_in_converting(tmp_path):
    with plant_from(tmp_path, "format-4/lossy-upgrade.tar.xz", "nothing", "random/tour.toml", has_heard_every_device) as (_, api, _):
        check_listing(api, tmp_path / "disks")
