"""What the lists and the export say of a receiver that cannot be heard."""

import contextlib
import http.client
import tomllib

import pytest
from live import PATIENCE_S, eventually, running
from nmos import Client
from patching import Api, add, patchable, remove, show_file
from product import as_file

pytestmark = pytest.mark.rig


def fault(plant, *words):
    assert plant.ask("fault", *words).returncode == 0


def test_after_a_lost_store_no_list_denies_what_an_unheard_receiver_has(tmp_path):
    with patchable(tmp_path) as (plant, api):
        api.acknowledged(add("keys", "wedge-1"))
        assert api.send("PUT", "/scenes/one?wait_ms=10000", {"receivers": ["wedge-1"]}).status == 200
        plant.ask("route", "add", "vocal", "wedge-1:5", "--id", "later", "--at", "+600s", "--wait", 0)
        eventually(lambda: [change["armed"] for change in api.get("/armed")["changes"]] == [["wedge-1"]])
        fault(plant, "power-off", "node=wedge-1")
        fault(plant, "power-off", "node=control", "for=300ms", "disk=empty")

        def has_heard_the_others():
            with contextlib.suppress(OSError, http.client.HTTPException):
                status = api.send("GET", "/status").json
                unheard = [each["name"] for each in status.get("devices", []) if not each["reconciled"]]
                return status.get("show_confirmed") and unheard == ["wedge-1"]

        eventually(has_heard_the_others)
        for path in ("/scenes", "/scenes/one", "/armed", "/routes?receiver=wedge-1"):
            assert api.send("GET", path).status == 503, path
        for path in ("/scenes?unconfirmed=true", "/armed?unconfirmed=true", "/routes"):
            assert api.get(path)["unheard"] == ["wedge-1"]
        assert api.get("/routes?receiver=wedge-2") == {"routes": []}
        assert "wedge-1 has not been heard" in plant.ask("armed", "list").stdout

        fault(plant, "power-on", "node=wedge-1")
        eventually(api.is_settled)
        assert api.get("/scenes") == {"scenes": [{"name": "one", "receivers": 1, "routes": 1}]}


def test_after_a_lost_store_a_receiver_that_an_apply_added_is_in_doubt_too(tmp_path):
    with patchable(tmp_path, "--nmos", "serve") as (plant, api):
        added = '{ name = "late", kind = "amplifier", switch = "core", outputs = 2 },'
        show = as_file(show_file(tmp_path).read_text().replace("device = [", "device = [" + added), tmp_path / "more.toml")
        assert plant.ask("show", "apply", show, "--wait", PATIENCE_S).returncode == 0
        assert api.send("GET", "/scenes/typo").status == 404, "this leader added it, so nothing can have been lost"
        fault(plant, "power-off", "node=control", "for=300ms", "disk=empty")

        def has_the_nodes_show():
            with contextlib.suppress(OSError, http.client.HTTPException):
                status = api.send("GET", "/status").json
                unheard = [each["name"] for each in status.get("devices", []) if not each["reconciled"]]
                return status.get("show_confirmed") and unheard == ["late"]

        eventually(has_the_nodes_show)
        assert api.send("GET", "/routes?receiver=late").status == 503
        client = Client(api)
        assert client.send("GET", client.path("receivers", "late:1") + "/active").status == 503


def test_a_lone_controller_with_an_empty_store_gives_its_file_only_as_the_unconfirmed_show(tmp_path):
    with patchable(tmp_path) as (plant, api):
        fault(plant, "cut", "node=control", "traffic=control")
        fault(plant, "power-off", "node=control", "for=300ms", "disk=empty")

        def has_stopped_waiting_for_boxes():
            with contextlib.suppress(OSError, http.client.HTTPException):
                return api.get("/show?unconfirmed=true")["version"] == 0 and api.send("GET", "/status?device=array").status == 200

        eventually(has_stopped_waiting_for_boxes, 60)
        assert api.send("GET", "/show").status == 503
        assert not api.get("/status")["show_confirmed"] and not api.get("/show?unconfirmed=true")["confirmed"]


def test_the_export_never_passes_a_pending_route_for_the_live_one(tmp_path):
    def on_the_wedge(answer):
        return [each["stream"] for each in tomllib.loads(answer.body.decode())["route"] if each["to"] == "wedge-1"]

    with patchable(tmp_path) as (plant, api):
        api.acknowledged(add("keys", "wedge-1"))
        fault(plant, "cut", "node=wedge-1", "traffic=control")
        assert api.patch(add("main", "wedge-1"), wait_ms=0).status == 202

        def is_refused():
            answer = api.send("GET", "/export")
            assert answer.status == 409 or on_the_wedge(answer) == ["keys"]
            return answer.status == 409

        eventually(is_refused)
        assert b"wedge-1 had not confirmed" in api.send("GET", "/export?unconfirmed=true").body


def test_the_export_has_what_plays_on_under_a_swap_that_was_overtaken_in_part(tmp_path):
    spare = '{ name = "spare", kind = "stage-box", switch = "core" },\n]\nstream = [{ name = "talk", from = "spare" }, '
    show = as_file(show_file(tmp_path).read_text().replace("]\nstream = [", spare), tmp_path / "spare.toml")
    with running("up", show) as plant:
        api = Api(plant.status()["controllers"][0]["api"])
        eventually(api.is_settled)
        fault(plant, "power-off", "node=spare")
        swap = api.patch(add("talk", "array"), wait_ms=0).json
        api.acknowledged(add("vocal", "array"))
        eventually(lambda: api.send("GET", f"/requests/{swap['id']}").json["outcome"] == "superseded")
        exported = eventually(lambda: (answer := api.send("GET", "/export")).status == 200 and answer.body.decode())
        assert [(each["output"], each["stream"]) for each in tomllib.loads(exported)["route"]] == [(1, "vocal"), (2, "main")]


def test_a_backup_is_made_while_a_rack_that_is_off_has_yet_to_lose_a_route(tmp_path):
    with patchable(tmp_path) as (plant, api):
        fault(plant, "power-off", "node=array")
        eventually(lambda: api.get("/routes?receiver=array")["routes"][0]["standing"] == "unconfirmed")
        assert api.patch(remove("array"), wait_ms=0).status == 202
        answer = api.send("GET", "/backup?unconfirmed=true")
        assert answer.status == 200 and answer.json["routes"] == [], answer.body
