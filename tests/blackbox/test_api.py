"""The controller's API and the crew's commands, on one plant that stays up."""

import concurrent.futures
import contextlib
import itertools
import json
import socket

import contract
import pytest
from live import PATIENCE_S, Deadline, eventually, rig_module, sleep
from patching import add, patchable, playing, remove
from product import Run, corvane

pytestmark = rig_module("api")

MAIN = {("array", 1, "main")}
WEDGES = ["wedge-1", "wedge-2", "wedge-3"]


@pytest.fixture(scope="module")
def room(tmp_path_factory):
    folder = tmp_path_factory.mktemp("room")
    with patchable(folder, "--out", folder / "out") as (plant, api):
        yield plant, api
        Run(folder / "out", *plant.interrupt(), "").assert_holds("play", "gaps")


@pytest.fixture
def plant(room):
    return room[0]


@pytest.fixture
def api(room):
    """Each test finds the wedges blank, and without delays."""
    yield room[1]
    for receiver, output, _ in room[1].routes() - MAIN:
        room[1].acknowledged(remove(receiver, output))
    room[1].acknowledged(*(add("vocal", wedge, output, delay_samples=0) for wedge in WEDGES for output in range(1, 9)),
                         *(remove(wedge, 1, channels=8) for wedge in WEDGES))


def test_the_openapi_file_describes_every_endpoint_and_each_answers_as_it_says(plant, api):
    served = {(each["method"], each["path"]): each["needs"] for each in api.get("")["endpoints"]}
    assert served == {key: operation["x-needs"] for key, operation in contract.OPERATIONS.items()}
    assert api.send("GET", "/openapi.yaml").body == contract.FILE.read_bytes()

    api.acknowledged(add("keys", "wedge-1"), id="toured")
    for method, path in [("PUT", "/scenes/a"), ("POST", "/scenes/a/recall"), ("GET", "/scenes/a"), ("GET", "/scenes")]:
        assert api.send(method, path).status == 200
    assert api.send("DELETE", "/scenes/a", {"id": "forget-a"}).status == 200
    for path in ("/controller", "/show", "/status", "/routes", "/log", "/show-log", "/export", "/requests/toured"):
        assert api.send("GET", path).status == 200
    for path in ("/health", "/topology", "/telemetry", "/history", "/devices/array", "/devices/array/meters"):
        assert api.send("GET", path).status == 200
    for path in ("/alarms", "/what-if?event=power-off%20node%3Dgm"):
        eventually(lambda: api.send("GET", path).status == 200)
    eventually(lambda: b"no-backup" in api.send("GET", "/alarms").body)
    for method in ("PUT", "DELETE"):
        assert api.send(method, "/shelf/no-backup?wait_ms=60000").status == 200
    [array] = api.send("GET", "/latency?node=array").json["receivers"]
    assert array["name"] == "array" and array["skew_window_ms"] < array["latency_ms"]
    for path in ("/streams", "/streams/keys/sdp", "/keys", "/boxes", "/transport"):
        assert api.send("GET", path).status == 200
    assert api.send("POST", "/faults", {"event": ["heat", "node=thin", "ppm=0.001"]}).status == 200
    assert api.get("/outputs")["outputs"] and api.get("/inventory")["boxes"]
    assert api.send("POST", "/outputs?wait_ms=10000", {"edits": [{"receiver": "*", "muted": False}]}).status == 200
    assert api.send("POST", "/outputs/tone?wait_ms=10000", {"receiver": "thin", "seconds": 0}).status == 200
    assert api.send("POST", "/orders", {"order": "found"}).status == 200
    unchanged = {"text": api.send("GET", "/export").body.decode().partition("[[route]]")[0]}
    assert api.send("POST", "/show/diff", unchanged).status == 200
    assert api.send("PUT", "/show", unchanged | {"if_version": 12345}).status == 422
    assert api.send("POST", "/show/reset", unchanged | {"if_version": 12345}).status == 422
    assert api.get("/show/forks")["forks"] == []
    assert api.send("POST", "/show/keep", {}).status == 422
    assert api.send("POST", "/controller/lead").json["leading"]
    assert api.send("POST", "/transport", {"do": "start-take"}).status == 422, "a rehearsal has no recorder"
    assert api.send("POST", "/boxes/absent/replace", {"node": "thin"}).status == 404
    assert api.send("POST", "/boxes/absent/adopt", {"kind": "console", "switch": "core"}).status == 404
    assert plant.ask("route", "add", "vocal", "wedge-2", "--id", "later", "--at", "+600s", "--wait", 0).returncode == 1
    eventually(lambda: b"later" in api.send("GET", "/armed").body)
    assert api.send("DELETE", "/armed/later?wait_ms=10000").status == 200
    assert api.get("/labels") == {"labels": [], "confirmed": True}
    assert api.send("POST", "/labels?wait_ms=10000", {"labels": [{"name": "absent", "number": 1, "text": "a"}]}).status == 422
    assert api.send("PUT", "/streams/keys?wait_ms=10000", {"from": "box"}).status == 422
    assert api.send("DELETE", "/streams/absent?wait_ms=10000").status == 422
    assert api.send("PUT", "/streams/keys/sender?wait_ms=10000", {"red": "10.1.0.99"}).status == 422
    for source, target in (("/sheet", "/sheet"), ("/backup", "/restore")):
        saved = {"text": api.send("GET", source).body.decode()}
        assert api.send("POST", target + "/preview", saved).json["changes"] == []
        assert api.send("POST", target + "?wait_ms=10000", saved).status == 200
    next(api.events())
    assert api.exercised >= set(contract.OPERATIONS)


def test_the_commands_add_swap_delay_and_remove_what_really_plays(plant, api):
    def route(*words):
        done = plant.ask("route", *words, "--who", "anna")
        assert done.returncode == 0 and done.stdout.startswith("acknowledged"), done.stdout + done.stderr

    route("add", "drums:3-4", "wedge-1:5")
    eventually(lambda: playing(plant, "wedge-1") == {("wedge-1", 5, "drums")})
    route("swap", "keys", "wedge-1:5")
    eventually(lambda: playing(plant, "wedge-1") == {("wedge-1", 5, "keys")})
    route("delay", "wedge-1:5", "3.43m")
    assert "wedge-1   5-6  keys    1-2  10.00 ms  acknowledged" in plant.ask("route", "list", "wedge-*").stdout
    route("remove", "wedge-1:5")
    eventually(lambda: playing(plant) == MAIN)
    entries = json.loads(plant.ask("log", "--json", "--last", "4").stdout)["entries"]
    assert [(each["who"], each["what"].split()[0]) for each in entries] == [
        ("anna", verb) for verb in ("add", "swap", "set", "remove")
    ]


def test_a_range_means_exactly_those_outputs_and_the_reply_names_them(plant, api):
    api.acknowledged(add("keys", "wedge-1"))
    assert "Outputs set: wedge-1:1-2\n" in plant.ask("route", "delay", "wedge-1:2", "48").stdout
    assert "Outputs set: wedge-1:2\n" in plant.ask("route", "swap", "drums:3", "wedge-1:2-2").stdout
    routes = api.get("/routes?receiver=wedge-1")["routes"]
    assert [(it["stream"], it["first_channel"], it["channels"], it["delay_samples"]) for it in routes] == [("keys", 1, 1, 48), ("drums", 3, 1, 48)]


def test_a_recalled_scene_switches_every_receiver_on_the_sample_that_was_asked_for(plant, api):
    api.acknowledged(*(add("vocal", wedge) for wedge in WEDGES))
    assert plant.ask("scene", "save", "act 1/2", *WEDGES).returncode == 0
    api.acknowledged(*(add("keys", wedge) for wedge in WEDGES))

    reply = json.loads(plant.ask("scene", "recall", "act 1/2", "--at", "+700ms", "--json").stdout)
    assert reply["outcome"] == "acknowledged"
    assert [each["from_sample"] for each in reply["receivers"]] == [reply["at_sample"]] * 3
    eventually(lambda: playing(plant) == MAIN | {(wedge, 1, "vocal") for wedge in WEDGES})
    assert "act 1/2" in plant.ask("scene", "list").stdout
    assert plant.ask("scene", "delete", "act 1/2").returncode == 0
    assert plant.ask("scene", "recall", "act 1/2").returncode == 2


def test_a_retry_takes_effect_once_and_its_id_cannot_be_used_for_another(api):
    first = api.acknowledged(add("vocal", "wedge-1"), id="once")
    api.acknowledged(add("keys", "wedge-1"))
    assert api.acknowledged(add("vocal", "wedge-1"), id="once") == first
    assert api.routes("wedge-1") == {("wedge-1", 1, "keys")}
    assert api.patch(add("main", "wedge-1"), id="once").json["refusal"] == "id-reused"
    assert api.patch(add("main", "wedge-2"), id="once", wait_ms=60_000).json["refusal"] == "id-reused"


def test_a_request_under_a_stale_ticket_starts_nothing_and_is_given_the_next(api):
    stale = api.patch(add("vocal", "wedge-1"), id="ticketed", ticket="none")
    assert (stale.status, stale.json["outcome"]) == (503, "unavailable")
    assert api.send("GET", "/requests/ticketed").status == 404 and api.routes("wedge-1") == set()
    api.acknowledged(add("vocal", "wedge-1"), id="ticketed", ticket=stale.json["ticket"])


def test_a_command_for_a_relative_time_can_be_sent_again_under_its_id(plant, api):
    def send(stream, wait):
        return plant.ask("route", "add", stream, "wedge-2", "--at", "+1500ms", "--id", "cue", "--wait", wait, "--json")

    first = json.loads(send("vocal", 0).stdout)
    eventually(lambda: api.send("GET", "/requests/cue").json["outcome"] == "acknowledged")
    again = json.loads(send("vocal", 10).stdout)
    assert (again["outcome"], again["at_sample"]) == ("acknowledged", first["at_sample"])
    assert send("keys", 10).returncode == 2


def test_a_command_for_a_relative_time_is_not_refused_on_a_retry_after_the_store_is_lost(tmp_path):
    with patchable(tmp_path) as (plant, api):
        def send(output, at, wait):
            done = plant.ask("route", "add", "vocal", f"wedge-2:{output}", "--at", at, "--id", f"cue-{output}", "--wait", wait, "--json")
            return json.loads(done.stdout)

        armed = send(1, "+1h", 0)
        eventually(lambda: send(3, "+1s", 5)["outcome"] == "acknowledged")
        plant.fault("power-off", "node=control", "for=300ms", "disk=empty")
        eventually(lambda: '"cue-' not in plant.ask("log", "--json").stdout)
        eventually(lambda: '"cue-1"' in plant.ask("armed", "list", "--json").stdout)
        again = eventually(lambda: (reply := send(1, "+1h", 0)).get("outcome", "unavailable") != "unavailable" and reply)
        assert (again["outcome"], again["at_sample"]) == ("pending", armed["at_sample"])
        assert send(3, "+1s", PATIENCE_S)["outcome"] == "acknowledged"


def test_a_command_for_another_relative_time_is_no_retry(plant, api):
    def send(at):
        return plant.ask("route", "add", "vocal", "wedge-3", "--at", at, "--id", "which-hour", "--wait", 0, "--json")

    eventually(lambda: json.loads(send("+1h").stdout).get("outcome") == "pending")
    assert json.loads(send("+2h").stdout)["refusal"] == "id-reused"
    assert json.loads(send("+60m").stdout)["outcome"] == "pending"
    assert plant.ask("armed", "withdraw", "which-hour", "--wait", PATIENCE_S).returncode == 0


def test_a_refused_command_for_a_relative_time_gets_the_same_reply_after_the_store_is_lost(tmp_path):
    with patchable(tmp_path) as (plant, api):
        def recall():
            done = plant.ask("scene", "recall", "not-yet", "--at", "+1s", "--id", "too-soon", "--wait", PATIENCE_S, "--json")
            return done.returncode, *map(json.loads(done.stdout).get, ("outcome", "id"))

        api.acknowledged(add("vocal", "wedge-2"), id="first")
        eventually(lambda: recall()[0] == 2)
        assert recall() == (2, "refused", "too-soon")
        plant.fault("power-off", "node=control", "for=300ms", "disk=empty")
        eventually(lambda: '"first"' not in plant.ask("log", "--json").stdout)
        assert plant.ask("scene", "save", "not-yet", "--wait", PATIENCE_S).returncode == 0
        assert recall() == (2, "refused", "too-soon")


def test_a_recall_for_a_relative_time_takes_no_new_time_while_the_receiver_that_is_armed_is_unheard(tmp_path):
    with patchable(tmp_path) as (plant, api):
        def send():
            return json.loads(plant.ask("scene", "recall", "one", "--at", "+1h", "--id", "cue", "--wait", 0, "--json").stdout)

        assert plant.ask("scene", "save", "one", "wedge-2", "--wait", PATIENCE_S).returncode == 0
        armed = eventually(lambda: send().get("at_sample"))
        eventually(lambda: [change["armed"] for change in api.get("/armed")["changes"]] == [["wedge-2"]])
        plant.fault("cut", "node=wedge-2", "traffic=control", "for=20s")
        plant.fault("power-off", "node=control", "for=300ms", "disk=empty")
        eventually(lambda: '"cue"' not in plant.ask("log", "--json").stdout)
        waiting = eventually(lambda: "may be armed" in (reply := send()).get("error", "") and reply)
        assert (waiting["outcome"], waiting["id"]) == ("unavailable", "cue")
        assert eventually(lambda: send().get("at_sample")) == armed


def test_a_command_for_a_relative_time_takes_no_new_time_while_the_receiver_that_is_armed_is_unheard(tmp_path):
    with patchable(tmp_path) as (plant, api):
        def send():
            done = plant.ask("route", "add", "vocal", "wedge-2", "--at", "+1h", "--id", "cue", "--wait", 0, "--json")
            return json.loads(done.stdout or "{}")

        armed = send()
        eventually(lambda: [change["armed"] for change in api.get("/armed")["changes"]] == [["wedge-2"]])
        plant.fault("cut", "node=wedge-2", "traffic=control", "for=4s")
        plant.fault("power-off", "node=control", "for=300ms", "disk=empty")
        eventually(lambda: '"cue"' not in plant.ask("log", "--json").stdout)
        assert eventually(lambda: send().get("at_sample")) == armed["at_sample"]


def test_a_command_for_a_relative_time_that_was_refused_stays_refused_under_its_id(plant, api):
    def recall():
        return plant.ask("scene", "recall", "not-yet", "--at", "+1s", "--id", "too-soon").returncode

    assert recall() == 2
    assert api.send("PUT", "/scenes/not-yet?wait_ms=10000", {"receivers": ["wedge-1"]}).status == 200
    assert recall() == 2
    assert api.send("DELETE", "/scenes/not-yet?wait_ms=10000").status == 200


def test_concurrent_edits_of_one_output_end_as_the_last_in_the_log_says(plant, api):
    edits = [add("drums", "wedge-1", first_channel=1 + n % 8, channels=1, delay_samples=n) for n in range(24)]
    with concurrent.futures.ThreadPoolExecutor(12) as pool:
        replies = [answer.json for answer in pool.map(api.patch, edits)]
    last = max(range(24), key=lambda n: replies[n]["order"])
    assert replies[last]["outcome"] == "acknowledged"
    assert [route["delay_samples"] for route in api.get("/routes?receiver=wedge-1")["routes"]] == [last]


def edit_while_blue_is_cut(plant, api, request):
    """The answer that comes 0.3 s after the log has an edit, and the answer to an emergency edit.

    Rig time does not wait for this process, so there are none if it was held up until the cut had ended."""
    api.acknowledged(add("drums", "wedge-2"))
    cut = Deadline(2.5)
    plant.fault("cut", "link=wedge-2.blue", "carrier_down=true", "for=2.5s")
    edit = "route", "add", "vocal", "wedge-2", "--id", request, "--wait"
    eventually(lambda: plant.ask(*edit, "0.01") and api.send("GET", f"/requests/{request}?wait_ms=0").status != 404, every=0)
    sleep(0.3)
    waiting = eventually(lambda: (done := plant.ask(*edit, "0.01")).stdout and done, every=0)
    emergency = plant.ask("route", "add", "keys", "wedge-2:3", "--emergency")
    return not cut.has_passed() and (request, waiting, emergency)


def test_an_edit_is_pending_while_blue_is_cut_and_the_event_stream_tells_when_it_completes(plant, api):
    events, requests = api.events(), (f"waits-{number}" for number in itertools.count())
    assert next(events)[1]["leading"]
    request, waiting, emergency = eventually(lambda: edit_while_blue_is_cut(plant, api, next(requests)), seconds=PATIENCE_S)
    assert waiting.returncode == 1 and waiting.stdout.startswith("pending") and "blue" in waiting.stdout, waiting
    assert emergency.returncode == 3 and emergency.stdout.startswith("unprotected"), emergency.stdout
    api.acknowledged(add("vocal", "wedge-3"))

    seen = set()
    for kind, data in events:
        seen.add((kind, data.get("kind") or data.get("outcome")))
        if data.get("id") == request and data["outcome"] != "pending":
            break
    assert data["outcome"] == "acknowledged"
    assert seen >= {("request", "pending"), ("request", "unprotected"), ("table", None), ("incident", "carrier")}


def test_the_export_is_a_show_file_with_the_live_patch(plant, api, tmp_path):
    api.acknowledged(add("drums", "wedge-3", 2, first_channel=4, channels=3, delay_samples=77))
    assert plant.ask("route", "export", tmp_path / "live.toml").returncode == 0
    assert corvane("plan", tmp_path / "live.toml").returncode == 0
    route = 'stream = "drums"\nto = "wedge-3"\nfirst_channel = 4\nchannels = 3\noutput = 2\ndelay_samples = 77'
    assert route in (tmp_path / "live.toml").read_text()


def patch_of(*edits, **more):
    return json.dumps({"edits": edits, **more})


BAD_BODIES = {
    "unknown stream": (patch_of(add("drumz", "wedge-1")), 404, 'did you mean "drums"'),
    "unknown receiver": (patch_of(add("vocal", "wedge-1"), add("drums", "aray")), 404, 'did you mean "array"'),
    "no such output": (patch_of(add("drums", "wedge-1", 2)), 422, "no output 9"),
    "no such channel": (patch_of(add("keys", "wedge-1", first_channel=3)), 422, "channel 3"),
    "overload": (patch_of(add("drums", "thin")), 409, "thin.red"),
    "misspelt key": (patch_of(add("drums", "wedge-1", chanels=1)), 400, 'did you mean "channels"'),
    "output zero": (patch_of(add("vocal", "wedge-1", 0)), 400, "`output` in edits[0] must be from 1"),
    "output that wraps": (patch_of(add("vocal", "wedge-1", 2**32 + 1)), 400, "`output` in edits[0] must be from 1"),
    "wrong type": (patch_of(add("vocal", ["wedge-1"])), 400, "must be a string"),
    "time gone by": (patch_of(add("vocal", "wedge-1"), at="2001-01-01T00:00:00Z"), 422, "has passed"),
    "no time at all": (patch_of(add("vocal", "wedge-1"), at="soon"), 400, "such as"),
    "long id": (patch_of(add("vocal", "wedge-1"), id="x" * 65), 422, "1 to 64"),
    "long name": (patch_of(add("v" * 1_000_000, "wedge-1")), 404, "no stream"),
    "no edits": (patch_of(), 422, "no receiver"),
    "nothing": ("", 400, "`edits` in the request is missing"),
    "cut short": (patch_of(add("vocal", "wedge-1"))[:-9], 400, "not JSON"),
    "not text": (b'{"id": "\xff\xfe', 400, "not JSON"),
    "a number too big": ('{"edits": 1e999}', 400, "not JSON"),
    "deep": ("[" * 1_000_000, 400, "nested"),
    "too many edits": (patch_of(*[remove("wedge-1")] * 50_001), 400, "at most 50000"),
    "huge": (" " * 50_000_000, 413, "at most 8 MiB"),
    "huge in chunks": ([b" " * 1_000_000] * 20, 413, "at most 8 MiB"),
}


@pytest.mark.parametrize("case", BAD_BODIES)
def test_a_bad_body_gets_a_clear_error_and_changes_nothing(api, case):
    body, status, words = BAD_BODIES[case]
    log = api.get("/log")
    answer = api.send("POST", "/routes", body)
    assert answer.status == status and words in answer.json["error"], answer.body[:500]
    assert api.routes() == MAIN and api.get("/log") == log


def test_a_client_that_does_not_wait_is_still_told_of_its_mistake(api):
    """The wait is in real time, which a busy host can use up. So one answer of several is enough."""
    assert any(api.patch(add("drums", "wedge-1", 2), wait_ms=0).status == 422 for _ in range(200))


def test_a_bad_path_method_or_parameter_gets_a_clear_error(api):
    assert "/api/v1 lists" in api.send("GET", "/rooutes").json["error"]
    assert api.send("DELETE", "/routes").headers["allow"] == "POST, GET"
    assert "`limit`" in api.send("GET", "/log?limit=-1").json["error"]
    assert 'did you mean "array"' in api.send("GET", "/routes?receiver=aray").json["error"]
    assert api.send("GET", "/scenes/%ff%00%").status == 404
    assert api.send("GET", "/requests/never-sent").status == 404
    assert api.send("GET", "/routes", Cookie="x" * 20_000).status == 431


def test_another_sites_page_cannot_patch_through_a_browser_on_this_machine(api):
    body = patch_of(add("vocal", "wedge-1"))
    assert api.send("POST", "/routes", body, Origin="http://elsewhere.example").status == 403
    assert api.send("POST", "/routes", body, Host="rebound.example", Origin="http://rebound.example").status == 403
    assert api.send("POST", "/routes", body, Origin=f"http://{api.address.netloc}").status == 200


def test_clients_that_stall_or_talk_nonsense_hold_up_nobody(api):
    half_a_body, unread = b"POST /api/v1/routes HTTP/1.1\r\nContent-Length: 9\r\n\r\n{", b"GET /api/v1/events HTTP/1.1\r\n\r\n"
    with contextlib.ExitStack() as clients:
        # More than the server holds at once.
        for start in [half_a_body, unread] * 50 + [b"", b"GET /"] * 300 + [b"\x16\x03\x01 nonsense\r\n\r\n"]:
            client = clients.enter_context(socket.create_connection((api.address.hostname, api.address.port), 10))
            client.sendall(start)
        assert client.recv(100).startswith(b"HTTP/1.1 400")
        api.acknowledged(add("vocal", "wedge-1"))


def said_to(api, request):
    """All that the server sends before it closes the connection."""
    with socket.create_connection((api.address.hostname, api.address.port), 60) as client:
        client.sendall(request)
        return client.makefile("rb").read()


@pytest.mark.parametrize("coding", ["chunked, x", "x", "gzip, chunked", "x\r\nTransfer-Encoding: chunked"])
def test_a_request_cannot_be_smuggled_behind_a_transfer_coding(api, coding):
    body = patch_of(add("vocal", "wedge-1"))
    hidden = f"POST /api/v1/routes HTTP/1.1\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    said = said_to(api, f"POST /api/v1/routes HTTP/1.1\r\nTransfer-Encoding: {coding}\r\n\r\n{hidden}".encode())
    assert said.startswith(b"HTTP/1.1 400") and said.count(b"HTTP/1.1 ") == 1 and api.routes() == MAIN


@pytest.mark.parametrize("start", [b"1;", b"0\r\nTrailer: "], ids=["header", "trailer"])
def test_a_chunks_header_and_the_trailers_have_a_limit(api, start):
    request = b"POST /api/v1/routes HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + start + b"x" * 1_000_000
    assert said_to(api, request).startswith(b"HTTP/1.1 431")


def test_the_route_that_nobody_touched_lost_nothing(plant):
    assert plant.route_to("array")["played"] > 0 and not plant.harmed("array")


def test_the_retry_of_a_route_by_sap_needs_no_announcement_and_such_a_route_is_never_the_shows_own(plant, api):
    sdp = "v=0\no=- 1 1 IN IP4 10.1.200.1\ns=dj\nt=0 0\nm=audio 5004 RTP/AVP 96\nc=IN IP4 239.69.0.1/32\na=rtpmap:96 L16/48000/2\n"
    first = api.patch(add("dj", "wedge-1", sdp=sdp, sap=True), id="by-sap", wait_ms=0).json
    changed = api.patch(add("dj", "wedge-1", sdp=sdp.replace("L16", "L24"), sap=True), id="by-sap", wait_ms=0).json
    assert (changed["outcome"], changed["order"]) == ("pending", first["order"])
    by_sap = lambda *words: plant.ask("route", "add", *words, "--sap", "--wait", 0)
    assert by_sap("dj", "wedge-1:1", "--id", "by-sap").stdout.startswith("pending")
    assert plant.ask("route", "add", "dj", "wedge-1:3", "--sap", "--id", "not-announced").returncode == 2
    assert plant.ask("route", "add", "keys", "wedge-1:3", "--sap").returncode == 2
    api.acknowledged(remove("wedge-1"))
    assert api.routes() == MAIN


def test_a_streams_own_sdp_routes_it_and_a_damaged_one_is_refused_with_its_line(api):
    assert "keys" in [stream["name"] for stream in api.get("/streams")["streams"]]
    sdp = api.send("GET", "/streams/keys/sdp").body.decode()
    damaged = api.send("POST", "/routes", {"edits": [add("guest", "wedge-1") | {"sdp": sdp.replace("L24", "L8")}]})
    line = sdp[:sdp.index("L24")].count("\n") + 1
    assert damaged.status == 400 and f"line {line} of the SDP" in damaged.json["error"] and api.routes() == MAIN

    api.acknowledged(add("guest", "wedge-1") | {"sdp": sdp})
    assert api.routes() == MAIN | {("wedge-1", 1, "keys")}
