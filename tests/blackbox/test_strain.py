"""Each kind of request, at ten times its usual size and just past its limit, beside a dead box and under a cap on memory.

Each is answered, the controller lives on, and a mute is then acknowledged.
"""

import concurrent.futures
import json
import re
import resource
import socket
from pathlib import Path

import pytest
from live import eventually, rig_module, running
from patching import Api, add, remove
from product import as_file

pytestmark = rig_module("strain")

SHOW = """
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core", keeper = true }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = "box", kind = "stage-box", switch = "core", keeper = true },
  { name = "amp", kind = "amplifier", switch = "core", outputs = 16, keeper = true },
  { name = "dead", kind = "console", switch = "core", outputs = 1024, keeper = false },
]
stream = [{ name = "main", from = "box", channels = 1 }]
route = [{ stream = "main", to = "amp" }]
"""
MIB = 1 << 20


class Strained(Api):
    def raw(self, method, path, body):
        """Past the check against the OpenAPI file, which is slow over large bodies."""
        connection = self.connect()
        try:
            connection.request(method, f"/api/v1{path}?wait_ms=0", body if isinstance(body, str) else json.dumps(body))
            response = connection.getresponse()
            return response.status, response.read().decode()
        finally:
            connection.close()

    def head_only(self, method, path, length):
        line = socket.create_connection((self.address.hostname, self.address.port))
        line.sendall(f"{method} /api/v1{path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {length}\r\n\r\n".encode())
        return line


@pytest.fixture(scope="module")
def room(tmp_path_factory):
    with running("up", as_file(SHOW, tmp_path_factory.mktemp("strain") / "show.toml")) as plant:
        api = Strained(plant.status()["controllers"][0]["api"])
        eventually(api.is_settled)
        for scene in range(5):
            wide = [{"stream": "main", "receiver": "dead", "output": 1 + each} for each in range(1024)]
            assert api.send("PUT", f"/scenes/{scene}?wait_ms=10000", {"routes": wide}).status == 200
        api.backup = api.send("GET", "/backup").body.decode()
        plant.fault("power-off", "node=dead")
        process = plant.node("control")["process"]
        used = int(re.search(r"VmData:\s*(\d+)", Path(f"/proc/{process}/status").read_text())[1]) << 10
        resource.prlimit(process, resource.RLIMIT_DATA, (used + 1024 * MIB,) * 2)
        yield plant, api, process


@pytest.fixture
def api(room):
    plant, api, process = room
    yield api
    for muted in (True, False):
        answer = api.send("POST", "/outputs?wait_ms=10000", {"edits": [{"receiver": "amp", "muted": muted}]})
        assert answer.json.get("outcome") == "acknowledged", answer.body
    assert plant.node("control")["process"] == process


def routes(count, receiver):
    return [{"stream": "main", "receiver": receiver, "output": 1 + each % 16} for each in range(count)]


def gains(count, receiver):
    return {"edits": [{"receiver": receiver, "gain_db": -(each % 50)} for each in range(count)]}


def sheet(count, receiver):
    return {"text": "receiver,output,stream,channel\n" + "".join(f"{receiver},{1 + each},main,1\n" for each in range(count))}


def labels(count):
    return {"labels": [{"name": "dead", "number": 1 + each % 1024, "text": f"Line {each}"} for each in range(count)]}


def with_streams(count):
    return {"text": SHOW.replace('name = "main"', f'name = ["main", "more-{{1..{count}}}"]'), "switched_off": ["dead"]}


# The method, the path, the body for a count, ten times the usual count, one past the limit, and what that is told.
KINDS = {
    "patch": ("POST", "/routes", lambda count: {"edits": [add("main", "amp", 2)] * count}, 1000, 50_001, "at most 50000"),
    "wide patch": ("POST", "/routes", lambda count: {"edits": [remove("dead", channels=1024)] * count}, 10, 114, "may cover"),
    "gains": ("POST", "/outputs", lambda count: gains(count, "dead"), 10, 114, "may cover"),
    "patterns": ("POST", "/outputs", lambda count: gains(count, "*"), 10, 101, "at most 100 patterns"),
    "tone": ("POST", "/outputs/tone", lambda count: {"receiver": "dead", "output": 1, "channels": count}, 10, 1025, "no output 1025"),
    "scene": ("PUT", "/scenes/large", lambda count: {"routes": routes(count, "dead")}, 1000, 50_001, "at most 50000"),
    "labels": ("POST", "/labels", labels, 1000, 50_001, "to 50000"),
    "sheet": ("POST", "/sheet", lambda count: sheet(count, "dead"), 1000, 50_001, "rows"),
    "sheet's preview": ("POST", "/sheet/preview", lambda count: sheet(count, "dead"), 1000, 50_001, "rows"),
    "diff": ("POST", "/show/diff", lambda count: {"text": with_streams(count)["text"]}, 10, 20_000, "streams"),
    "apply": ("PUT", "/show", with_streams, 10, 20_000, "streams"),
}


def test_a_restore_with_large_scenes_is_taken_without_being_sent_for_each_part(api):
    def restore():
        status, said = api.raw("POST", "/restore", {"id": "restore", "text": api.backup})
        assert "still reading" not in said
        return status != 503 and (status, said)

    status, said = eventually(restore)
    assert status == 202 and json.loads(said)["order"] > 0, said[:500]


@pytest.mark.parametrize("kind", KINDS)
def test_a_large_request_is_taken_and_one_past_its_limit_is_told_why_not(api, kind):
    method, path, body, large, too_large, words = KINDS[kind]

    def answer_to(count):
        return eventually(lambda: (answer := api.raw(method, path, body(count)))[0] != 503 and answer)

    status, said = answer_to(large)
    assert status in (200, 202) and "refus" not in json.loads(said).get("reason", ""), said[:500]
    assert words in answer_to(too_large)[1]


@pytest.mark.parametrize("kind", ["patch", "wide patch", "gains", "patterns", "tone", "scene", "labels"])
def test_a_request_that_is_just_within_its_limit_is_taken(api, kind):
    method, path, body, _, too_large, _ = KINDS[kind]
    status, said = eventually(lambda: (answer := api.raw(method, path, body(too_large - 1)))[0] != 503 and answer)
    assert status in (200, 202), said[:500]


def test_refused_patches_of_as_many_foreign_streams_as_are_allowed_leave_nothing_behind(room, api):
    def patch(first, count):
        sdp = "v=0\no=- 1 0 IN IP4 10.1.0.9\ns=x\nt=0 0\nm=audio 5004 RTP/AVP 96\nc=IN IP4 239.{}.{}.{}\na=rtpmap:96 L24/48000/1\n"
        edits = [{**add(f"foreign-{n}", "amp", 2), "sdp": sdp.format(69 + n // 62500, n // 250 % 250, n % 250 + 1)}
                 for n in range(first, first + count)]
        return api.raw("POST", "/routes", {"edits": [*edits, add("main", "amp", 17)]})[1]

    def memory_after(patches):
        for each in patches:
            assert "no output 17" in patch(2048 * each, 2048)
        return int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{room[2]}/status").read_text())[1]) << 10

    assert "2048" in patch(0, 2049)
    before = memory_after(range(3))
    assert memory_after(range(3, 23)) - before < 20 * MIB


def test_every_change_refuses_a_body_of_junk_at_the_limit_and_any_body_past_it(api):
    junk = '{"edits": [' + ",".join(["0"] * 100_000) + '], "text": "' + "x" * (7 * MIB) + '"}'
    for each in api.get("")["endpoints"]:
        if each["method"] != "GET":
            path = re.sub("{.*?}", "x", each["path"].removeprefix("/api/v1"))
            assert api.raw(each["method"], path, junk)[0] in (400, 404, 422), path
            with api.head_only(each["method"], path, 40 * MIB + 1) as line:
                assert line.recv(12) == b"HTTP/1.1 413", path


def test_the_costliest_bodies_at_once_stay_within_the_memory(api):
    body = '{"edits": [' + ",".join(["{}"] * (8 * MIB // 3 - 10)) + "]}"
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        assert {status for status, _ in pool.map(lambda _: api.raw("POST", "/outputs", body), range(8))} == {400}


def test_clients_that_ask_to_wait_and_hang_up_keep_nobody_out(api):
    body = json.dumps({"id": "abandoned", "edits": [add("main", "dead")]}).encode()
    for _ in range(600):
        with api.head_only("POST", "/routes?wait_ms=60000", len(body)) as line:
            line.sendall(body)


def test_a_dead_box_whose_mailbox_is_full_stops_no_mute_of_everything(api):
    body = json.dumps({"edits": [add("main", "dead", 1 + each % 1024) for each in range(50_000)]})
    eventually(lambda: "no room for more" in api.raw("POST", "/routes", body)[1])
    assert api.raw("POST", "/outputs", {"edits": [{"receiver": "*", "muted": True}]})[0] == 202
    eventually(lambda: {(each["muted"], each["standing"]) for each in api.get("/outputs?receiver=amp")["outputs"]} == {(True, "confirmed")})
