"""NMOS is another way to the same routes. What plays is judged by the receivers' own evidence."""

from datetime import datetime, timedelta, timezone

import pytest
from live import eventually, rig_module, running
from nmos import CONNECTION, NODE, NOW, Client, Registry
from patching import Api, add, apis_of, patchable, playing, remove, show_file
from product import as_file

pytestmark = rig_module("nmos")

OPERATOR, VIEWER = "0123456789abcdef-operator", "0123456789abcdef-viewer"
FOREIGN = """v=0
o=- 1 1 IN IP4 10.1.200.1
s=guest
t=0 0
m=audio 5004 RTP/AVP 96
c=IN IP4 239.69.0.1/32
a=rtpmap:96 L16/48000/2
"""
WEDGES = "wedge-1", "wedge-2", "wedge-3"


@pytest.fixture(scope="module")
def registries():
    with Registry() as first, Registry() as second:
        yield first, second


@pytest.fixture(scope="module")
def running_room(tmp_path_factory, registries):
    folder = tmp_path_factory.mktemp("nmos")
    tokens = as_file(f"operator anna {OPERATOR}\nviewer producer {VIEWER}\n", folder / "tokens")
    urls = ",".join(registry.url for registry in registries)
    with patchable(folder, "--nmos", urls, "--tokens", tokens, token=OPERATOR) as (plant, api):
        yield plant, api, Client(api)


@pytest.fixture
def room(running_room):
    """An output keeps its delay, so those of the last test are set back."""
    api = running_room[1]
    api.acknowledged(*(add("vocal", wedge, output, delay_samples=0) for wedge in WEDGES for output in range(1, 5)),
                     *(remove(wedge, 1, channels=4) for wedge in WEDGES))
    return running_room


def outcome_of(api, response):
    return api.send("GET", f"/requests/{response.headers['corvane-request']}?wait_ms=10000").json["outcome"]


def leads(api):
    try:
        return api.send("GET", "/status").status == 200
    except ConnectionError:
        return False


def test_a_registry_is_told_of_everything_with_parents_first(room, registries):
    registry, client = registries[0], room[2]
    kinds = ["device", "source", "flow", "sender", "receiver"]
    served = [client.get(f"{NODE}/self")] + [each for kind in kinds for each in client.get(f"{NODE}/{kind}s")]
    eventually(lambda: set(registry.resources) == {each["id"] for each in served} and 200 in registry.heartbeats)
    assert list(dict.fromkeys(each["type"] for each in registry.resources.values())) == ["node", *kinds]
    assert not registries[1].resources


def test_an_activation_is_a_route_in_the_log_and_a_route_is_active(room):
    plant, api, client = room
    before = client.resource("receivers", "wedge-1:3")["version"]
    response = client.patch("wedge-1:3", client.connection_to("keys"))
    assert response.status == 200 and outcome_of(api, response) == "acknowledged"
    eventually(lambda: playing(plant, "wedge-1") == {("wedge-1", 3, "keys")})
    assert api.get("/log")["entries"][-1]["who"] == "anna"
    assert client.resource("receivers", "wedge-1:3")["version"] != before

    assert client.patch("wedge-1:4", {"master_enable": False, "activation": NOW}).status == 200
    assert api.routes("wedge-1") == {("wedge-1", 3, "keys")}, "a receiver does not own its neighbour's route"

    api.acknowledged(add("vocal", "wedge-1", 3, delay_samples=480))
    vocal = client.resource("senders", "vocal")["id"]
    assert client.active("wedge-1:3")["sender_id"] == vocal
    assert client.resource("receivers", "wedge-1:3")["subscription"] == {"sender_id": vocal, "active": True}

    assert outcome_of(api, client.patch("wedge-1:3", client.connection_to("main"))) == "acknowledged"
    assert [route["delay_samples"] for route in api.get("/routes?receiver=wedge-1")["routes"]] == [480, 0]
    assert outcome_of(api, client.patch("wedge-1:3", {"master_enable": False, "activation": NOW})) == "acknowledged"
    eventually(lambda: playing(plant, "wedge-1") == set())


def test_a_bulk_activation_switches_on_one_sample_and_one_that_is_cancelled_never_does(room):
    plant, api, client = room
    later = client.connection_to("vocal", {"mode": "activate_scheduled_relative", "requested_time": "2:500000000"})
    ids = [client.resource("receivers", f"wedge-{n}:1")["id"] for n in (1, 2, 3)]
    entries = [{"id": each, "params": later} for each in [*ids, "nobody"]]
    assert [each["code"] for each in client.send("POST", f"{CONNECTION}/bulk/receivers", entries).json] == [202, 202, 202, 404]
    assert client.patch("wedge-3:1", {"master_enable": False}).status == 423
    assert client.patch("wedge-3:1", {"activation": {"mode": None}}).status == 200
    assert api.routes("wedge-*") == set()

    eventually(lambda: all(client.active(f"wedge-{n}:1")["activation"]["mode"] for n in (1, 2)))
    replies = [api.get(f"/requests/{entry['id']}?wait_ms=10000") for entry in api.get("/log")["entries"][-2:]]
    assert len({reply["receivers"][0]["from_sample"] for reply in replies}) == 1
    eventually(lambda: playing(plant) - playing(plant, "array") == {("wedge-1", 1, "vocal"), ("wedge-2", 1, "vocal")})
    api.acknowledged(remove("wedge-1"), remove("wedge-2"))


def test_a_scheduled_activation_outlives_the_controller_and_so_does_its_cancellation(room):
    plant, api, client = room
    for wedge, seconds in {1: 6, 2: 6, 3: 2}.items():
        later = client.connection_to("vocal", {"mode": "activate_scheduled_relative", "requested_time": f"{seconds}:0"})
        assert (answer := client.patch(f"wedge-{wedge}:2", later)).status == 202
        if wedge == 1:
            promised = answer.json["activation"]
    assert client.patch("wedge-2:2", {"activation": {"mode": None}}).status == 200
    plant.fault("power-off", "node=control", "for=2s")
    eventually(api.is_settled)
    assert client.get(client.path("receivers", "wedge-1:2") + "/staged")["activation"] == promised
    assert client.patch("wedge-1:2", {"master_enable": False}).status == 423

    eventually(lambda: client.active("wedge-1:2")["activation"] == promised)
    eventually(lambda: playing(plant, "wedge-1") | playing(plant, "wedge-3") == {("wedge-1", 2, "vocal"), ("wedge-3", 2, "vocal")})
    assert api.routes("wedge-2") == set(), "the third fell due in the dark and came late, but the second was cancelled"
    seconds, ns = map(int, promised["activation_time"].split(":"))
    reply = api.get(f"/requests/{api.get('/log')['entries'][-1]['id']}?wait_ms=10000")
    assert reply["receivers"][0]["from_sample"] == (seconds * 10**9 + ns) * 48 // 10**6

    api.acknowledged(remove("wedge-1", 2), remove("wedge-3", 2))
    plant.fault("power-off", "node=control", "for=100ms")
    eventually(api.is_settled)
    assert not client.active("wedge-1:2")["master_enable"] and api.routes("wedge-*") == set(), "none is carried out twice"


def test_an_overdue_activation_gives_way_only_to_a_later_patch_of_its_own_outputs(room):
    plant, api, client = room
    later = client.connection_to("vocal", {"mode": "activate_scheduled_relative", "requested_time": "3:0"})
    for receiver in ("wedge-1:1", "wedge-1:2", "wedge-2:1"):
        assert client.patch(receiver, later).status == 202
    plant.fault("cut", "node=wedge-*", "traffic=control", "for=6s")
    plant.fault("power-off", "node=control", "for=3500ms")
    eventually(lambda: leads(api))
    # One request for both would wait, as either might have a lock that the new leader has not heard of.
    for edit in add("vocal", "wedge-1", 4), add("main", "wedge-2", 1):
        assert api.patch(edit, wait_ms=0).status == 202

    patched = {("wedge-1", output, "vocal") for output in (1, 2, 4)} | {("wedge-2", 1, "main")}
    eventually(lambda: playing(plant, "wedge-1") | playing(plant, "wedge-2") == patched)
    eventually(lambda: client.get(client.path("receivers", "wedge-2:1") + "/staged")["activation"]["mode"] is None)
    assert api.routes("wedge-*") == patched
    api.acknowledged(*(remove(wedge, output) for wedge, output, _ in patched))


def test_an_overdue_activation_gives_way_to_a_later_patch_that_leaves_its_output_as_it_was(room):
    plant, api, client = room
    api.acknowledged(add("main", "wedge-2", 1))
    later = client.connection_to("vocal", {"mode": "activate_scheduled_relative", "requested_time": "3:0"})
    assert client.patch("wedge-2:1", later).status == 202
    plant.fault("cut", "node=wedge-*", "traffic=control", "for=6s")
    plant.fault("power-off", "node=control", "for=3500ms")
    eventually(lambda: leads(api))
    assert api.patch(add("main", "wedge-2", 1), wait_ms=0).status == 202

    eventually(api.is_settled)
    eventually(lambda: client.get(client.path("receivers", "wedge-2:1") + "/staged")["activation"]["mode"] is None)
    assert api.routes("wedge-2") == {("wedge-2", 1, "main")}
    api.acknowledged(remove("wedge-2", 1))


def test_an_overdue_activation_does_not_give_way_to_a_cue_that_fired_before_it(room):
    plant, api, client = room
    assert plant.ask("route", "add", "keys:1", "wedge-2:1", "--at", "+4s", "--wait", 0, "--token", OPERATOR).returncode == 1
    eventually(lambda: [change["armed"] for change in api.get("/armed")["changes"]] == [["wedge-2"]])
    later = client.connection_to("vocal", {"mode": "activate_scheduled_relative", "requested_time": "5:0"})
    assert client.patch("wedge-2:1", later).status == 202
    plant.fault("power-off", "node=control", "for=6s")
    eventually(lambda: playing(plant, "wedge-2") == {("wedge-2", 1, "keys")})
    eventually(lambda: playing(plant, "wedge-2") == {("wedge-2", 1, "vocal")})
    api.acknowledged(remove("wedge-2", 1))


def after(seconds):
    return {"mode": "activate_scheduled_relative", "requested_time": f"{seconds}:0"}


def time_of(response, more_ms=0):
    """Of an activation, for the API."""
    seconds, ns = map(int, response.json["activation"]["activation_time"].split(":"))
    time = datetime.fromtimestamp(seconds, timezone.utc) + timedelta(microseconds=ns // 1000 + more_ms * 1000)
    return time.strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def is_over(client, receiver):
    return client.get(client.path("receivers", receiver) + "/staged")["activation"]["mode"] is None


def delays(api, receiver):
    routes = api.get(f"/routes?receiver={receiver}")["routes"]
    return [(route["stream"], route["first_channel"], route["delay_samples"]) for route in routes]


def test_an_activation_that_fell_due_while_the_controller_was_paused_gives_way_to_a_later_cue(room):
    plant, api, client = room
    answers = [client.patch(f"wedge-{n}:1", client.connection_to("vocal", after(4))) for n in (1, 2)]
    assert api.patch(add("keys", "wedge-1", 1), at=time_of(answers[0], 1000), wait_ms=0).status == 202
    eventually(lambda: [change["armed"] for change in api.get("/armed")["changes"]] == [["wedge-1"]])
    plant.fault("freeze", "node=control", "for=7s")
    eventually(lambda: playing(plant, "wedge-2") == {("wedge-2", 1, "vocal")})
    eventually(lambda: is_over(client, "wedge-1:1"))
    assert api.routes("wedge-1") == {("wedge-1", 1, "keys")}
    eventually(api.is_settled)
    api.acknowledged(remove("wedge-1", 1), remove("wedge-2", 1))


def test_an_activation_that_is_armed_cannot_be_cancelled_at_a_new_leader_that_has_not_heard_its_receiver(room):
    plant, api, client = room
    path = client.path("receivers", "wedge-1:1") + "/staged"
    assert client.patch("wedge-1:1", client.connection_to("vocal", after(2))).status == 202
    eventually(lambda: any(change["armed"] for change in api.get("/armed")["changes"]) or playing(plant, "wedge-1"))
    plant.fault("cut", "node=wedge-1", "traffic=control", "for=5s")
    plant.fault("power-off", "node=control", "for=100ms")
    eventually(lambda: leads(api) and not all(device["reconciled"] for device in api.get("/status")["devices"]))
    was_waiting = not is_over(client, "wedge-1:1")
    assert client.send("PATCH", path, {"activation": {"mode": None}}).status in (423, 503) or not was_waiting
    eventually(lambda: playing(plant, "wedge-1") == {("wedge-1", 1, "vocal")} and api.is_settled())
    eventually(lambda: is_over(client, "wedge-1:1"))
    api.acknowledged(remove("wedge-1", 1))


def test_an_activation_keeps_the_delay_of_each_output(room):
    _, api, client = room
    api.acknowledged(add("vocal", "wedge-1", 1), add("vocal", "wedge-1", 2, delay_samples=480))
    assert outcome_of(api, client.patch("wedge-1:1", client.connection_to("keys"))) == "acknowledged"
    assert delays(api, "wedge-1") == [("keys", 1, 0), ("keys", 2, 480)]
    for enable, routes in {False: [], True: delays(api, "wedge-1")}.items():
        assert outcome_of(api, client.patch("wedge-1:1", {"master_enable": enable, "activation": NOW})) == "acknowledged"
        assert delays(api, "wedge-1") == routes
    api.acknowledged(remove("wedge-1", 1), remove("wedge-1", 2))


def test_an_activation_keeps_a_delay_that_is_set_or_that_switches_in_its_last_second(room):
    _, api, client = room
    api.acknowledged(add("keys", "wedge-1", 1), add("keys", "wedge-2", 1))
    delay = lambda wedge: {"action": "delay", "receiver": wedge, "output": 1, "delay_samples": 480}
    answers = [client.patch(f"wedge-{n}:1", client.connection_to("main", after(3))) for n in (1, 2)]
    assert api.patch(delay("wedge-2"), at=time_of(answers[1], -10), wait_ms=0).status == 202
    is_armed = lambda: any("wedge-1" in change["armed"] for change in api.get("/armed")["changes"])
    eventually(lambda: is_armed() or is_over(client, "wedge-1:1"))
    api.patch(delay("wedge-1"))
    eventually(lambda: is_over(client, "wedge-1:1") and is_over(client, "wedge-2:1") and api.is_settled())
    assert delays(api, "wedge-*") == [("main", 1, 480)] * 2
    api.acknowledged(remove("wedge-1", 1), remove("wedge-2", 1))


OFF = {"master_enable": False, "activation": NOW}


def split_keys(api, client):
    """Leaves `keys` on the first two outputs of wedge-1, as two routes."""
    api.acknowledged(add("vocal", "wedge-1", 1), add("vocal", "wedge-1", 2, delay_samples=480))
    assert outcome_of(api, client.patch("wedge-1:1", client.connection_to("keys"))) == "acknowledged"


def wait_until_armed(api, client, receiver="wedge-1:1"):
    eventually(lambda: any(change["armed"] for change in api.get("/armed")["changes"]) or is_over(client, receiver))


def test_the_second_part_of_a_split_route_is_not_the_second_receivers(room):
    _, api, client = room
    api.acknowledged(add("vocal", "wedge-1", 1), add("vocal", "wedge-1", 2, delay_samples=480))
    assert salvo(client, {"wedge-1:1": client.connection_to("keys"), "wedge-1:2": OFF}) == [200, 200]
    assert delays(api, "wedge-1") == [("keys", 1, 0), ("keys", 2, 480)]
    assert not client.resource("receivers", "wedge-1:2")["subscription"]["active"]
    api.acknowledged(remove("wedge-1", 1), remove("wedge-1", 2))


@pytest.mark.parametrize("disabled", [True, False])
def test_a_split_route_that_is_moved_to_its_second_output_has_both_channels(room, disabled):
    _, api, client = room
    split_keys(api, client)
    if disabled:
        assert outcome_of(api, client.patch("wedge-1:1", OFF)) == "acknowledged"
    assert outcome_of(api, client.patch("wedge-1:2", client.connection_to("keys"))) == "acknowledged"
    moved = api.get("/routes?receiver=wedge-1")["routes"][-2:]
    assert [[it[key] for key in ("output", "first_channel", "channels", "delay_samples")] for it in moved] == [[2, 1, 1, 480], [3, 2, 1, 0]]
    api.acknowledged(remove("wedge-1", 1, channels=3))


def test_a_delay_in_an_activations_last_second_does_not_put_it_behind_a_later_one(room):
    _, api, client = room
    api.acknowledged(add("vocal", "wedge-1", 1))
    changes = {"wedge-1:1": client.connection_to("keys", after(2)), "wedge-1:2": client.connection_to("vocal", after(2))}
    assert salvo(client, changes) == [202, 202]
    wait_until_armed(api, client)
    api.patch({"action": "delay", "receiver": "wedge-1", "output": 1, "delay_samples": 480})
    eventually(lambda: is_over(client, "wedge-1:1") and is_over(client, "wedge-1:2") and api.is_settled())
    assert api.routes("wedge-1") == {("wedge-1", 1, "keys"), ("wedge-1", 2, "vocal")}
    assert delays(api, "wedge-1")[0] == ("keys", 1, 480)
    api.acknowledged(remove("wedge-1", 1), remove("wedge-1", 2))


def disable_around(api, client, edit):
    """Makes the edit in the last second of a scheduled disabling. Returns whether it was taken."""
    split_keys(api, client)
    assert client.patch("wedge-1:1", {"master_enable": False, "activation": after(2)}).status == 202
    wait_until_armed(api, client)
    outcome = api.patch(edit).json["outcome"]
    eventually(lambda: is_over(client, "wedge-1:1") and api.is_settled())
    return outcome == "acknowledged"


def test_a_scheduled_disabling_spares_what_the_crew_patched_over_a_part_in_its_last_second(room):
    _, api, client = room
    assert disable_around(api, client, add("vocal", "wedge-1", 2))
    assert api.routes("wedge-1") == {("wedge-1", 2, "vocal")}
    api.acknowledged(remove("wedge-1", 2))


def test_a_scheduled_disabling_removes_the_second_part_though_the_crew_removed_the_first(room):
    _, api, client = room
    disable_around(api, client, remove("wedge-1", 1))
    assert api.routes("wedge-1") == set()


def test_a_salvo_that_patches_a_second_part_and_then_disables_the_first_does_both(room):
    _, api, client = room
    split_keys(api, client)
    assert salvo(client, {"wedge-1:2": client.connection_to("vocal"), "wedge-1:1": OFF}) == [200, 200]
    assert api.routes("wedge-1") == {("wedge-1", 2, "vocal")}
    api.acknowledged(remove("wedge-1", 2))


def test_a_scheduled_disabling_remembers_the_delays_of_its_last_second(room):
    _, api, client = room
    was_in_time = disable_around(api, client, {"action": "delay", "receiver": "wedge-1", "output": 1, "delay_samples": 48})
    assert api.routes("wedge-1") == set()
    assert outcome_of(api, client.patch("wedge-1:1", client.connection_to("keys"))) == "acknowledged"
    first, second = delays(api, "wedge-1")
    assert second == ("keys", 2, 480) and (first == ("keys", 1, 48) or not was_in_time)
    api.acknowledged(remove("wedge-1", 1), remove("wedge-1", 2))


def widths(api, receiver="wedge-1"):
    routes = api.get(f"/routes?receiver={receiver}")["routes"]
    return [(route["output"], route["stream"], route["first_channel"], route["channels"]) for route in routes]


ON = {"master_enable": True, "activation": NOW}


def test_a_receiver_that_is_enabled_after_an_apply_has_the_channels_that_it_had(tmp_path):
    text = show_file(tmp_path).read_text().replace("device = [", 'device = [{ name = "desk", kind = "console", switch = "core" }, ')

    def show(sender, channels, outputs):
        edited = text.replace("stream = [", f'stream = [{{ name = "mix", from = "{sender}", channels = {channels} }}, ')
        amp = f'{{ name = "amp", kind = "amplifier", switch = "core", outputs = {outputs} }}, '
        return as_file(edited.replace("device = [", "device = [" + amp), tmp_path / "edited.toml")

    with running("up", show("box", 6, 6), "--nmos", "serve") as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        client = Client(api)
        api.acknowledged(add("mix", "wedge-1", 1, first_channel=3, channels=1), add("vocal", "wedge-1", 2), add("mix", "amp"))

        def enable_after(*edit):
            receivers = ("wedge-1:1", "amp:1")
            assert [client.patch(each, OFF).status for each in receivers] == [200, 200]
            eventually(api.is_settled)
            assert plant.ask("show", "apply", show(*edit), "--wait", 60).returncode == 0
            return [client.patch(each, ON).status for each in receivers]

        for edit in ("box", 7, 6), ("desk", 7, 4):
            assert enable_after(*edit) == [200, 200]
            assert widths(api) == [(1, "mix", 3, 1), (2, "vocal", 1, 1)]
            assert widths(api, "amp") == [(1, "mix", 1, edit[2])]
        assert enable_after("desk", 2, 4) == [400, 200]
        assert widths(api) + widths(api, "amp") == [(2, "vocal", 1, 1), (1, "mix", 1, 2)]


@pytest.mark.parametrize("how", ["one by one", "in a salvo", "by the crew"])
def test_a_route_that_another_activation_cut_short_has_its_width_when_it_is_connected_again(room, how):
    _, api, client = room
    keys, vocal = client.connection_to("keys"), client.connection_to("vocal")

    def after_each(*changes):
        for receiver, body in changes:
            assert outcome_of(api, client.patch(f"wedge-1:{receiver}", body)) == "acknowledged"
        return widths(api)

    if how == "in a salvo":
        assert salvo(client, {"wedge-1:1": keys, "wedge-1:2": vocal}) == [200, 200]
    else:
        api.acknowledged(add("keys", "wedge-1")) if how == "by the crew" else after_each((1, keys))
        after_each((2, vocal))
    assert after_each((1, OFF), (1, keys)) == [(1, "keys", 1, 1), (2, "vocal", 1, 1)], "an unmute spares the neighbour"
    assert after_each((2, OFF), (1, keys)) == [(1, "keys", 1, 2)]
    assert after_each((2, vocal), (1, OFF), (2, OFF), (1, ON)) == [(1, "keys", 1, 2)]
    assert after_each((2, vocal), (1, keys)) == [(1, "keys", 1, 1), (2, "vocal", 1, 1)], "so does a refresh"
    assert after_each((2, OFF), (1, keys)) == [(1, "keys", 1, 2)]
    api.acknowledged(remove("wedge-1", 2, channels=1))
    assert after_each((1, keys), (1, OFF), (1, ON)) == [(1, "keys", 1, 1)], "the crew's cut stays"
    api.acknowledged(remove("wedge-1", 1))


def test_a_route_that_is_connected_again_spares_what_the_crew_has_patched_since_it_was_cut(room):
    _, api, client = room
    keys = client.connection_to("keys")
    assert client.patch("wedge-1:1", keys).status == 200
    assert client.patch("wedge-1:2", client.connection_to("vocal")).status == 200
    api.acknowledged(add("main", "wedge-1", 2, channels=1))
    assert outcome_of(api, client.patch("wedge-1:1", keys)) == "acknowledged"
    assert widths(api) == [(1, "keys", 1, 1), (2, "main", 1, 1)]
    api.acknowledged(remove("wedge-1", 1), remove("wedge-1", 2))


def test_a_route_that_had_all_of_its_stream_grows_with_it_onto_free_outputs_when_it_is_connected_again(tmp_path):
    show = show_file(tmp_path)
    with running("up", show, "--nmos", "serve") as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        client = Client(api)
        wedges = ("wedge-1", "wedge-2", "wedge-3")
        api.acknowledged(add("main", "wedge-2", 2, channels=1))
        for wedge in wedges:
            assert [client.patch(f"{wedge}:1", body).status for body in (client.connection_to("vocal"), OFF)] == [200, 200]
        eventually(api.is_settled)
        wider = as_file(show.read_text().replace("[2, 1, 2, 8]", "[2, 2, 2, 8]"), tmp_path / "edited.toml")
        assert plant.ask("show", "apply", wider, "--wait", 60).returncode == 0
        stereo = eventually(lambda: "L24/48000/2" in (it := client.connection_to("vocal"))["transport_file"]["data"] and it)
        assert client.patch("wedge-3:1", {"transport_file": stereo["transport_file"]}).status == 200
        assert [client.patch(f"{wedge}:1", body).status for wedge, body in zip(wedges, (stereo, stereo, ON))] == [200] * 3
        assert widths(api) == widths(api, "wedge-3") == [(1, "vocal", 1, 2)]
        assert widths(api, "wedge-2") == [(1, "vocal", 1, 1), (2, "main", 1, 1)]


def test_the_active_sender_is_the_one_that_plays_whatever_was_staged(room):
    _, api, client = room
    api.acknowledged(add("main", "wedge-1"))
    keys = client.connection_to("keys")
    sender, guest = keys.pop("sender_id"), "11111111-1111-4111-8111-111111111111"
    foreign = ON | {"transport_file": {"type": "application/sdp", "data": FOREIGN}}
    for body, named in (keys, sender), (foreign, None), (foreign | {"sender_id": guest}, guest), (keys, sender):
        assert client.patch("wedge-1:1", body).status == 200
        assert client.active("wedge-1:1")["sender_id"] == named
        assert client.resource("receivers", "wedge-1:1")["subscription"]["sender_id"] == named
    api.acknowledged(remove("wedge-1", 1))


def test_the_active_sdp_does_not_describe_another_senders_groups(room):
    _, api, client = room
    groups = lambda n: ON | {"transport_params": [{"multicast_ip": f"239.69.{n}.{leg}", "source_ip": None} for leg in (1, 2)]}
    assert client.patch("wedge-1:1", client.connection_to("drums")).status == 200
    api.acknowledged(add("keys", "wedge-1", 5))
    assert client.patch("wedge-1:1", groups(1)).status == 200
    assert {(1, "239.69.1.1", 1, 1), (5, "keys", 1, 2)} <= set(widths(api))

    assert client.patch("wedge-1:1", {"transport_file": {"type": "application/sdp", "data": FOREIGN}}).status == 200
    assert client.patch("wedge-1:1", groups(2)).status == 200
    assert widths(api)[0] == (1, "239.69.2.1", 1, 2), "a file that has just been staged is for these groups"
    api.acknowledged(remove("wedge-1", 1, channels=8))


def test_a_receiver_that_followed_a_moved_stream_can_be_enabled_again(tmp_path):
    text = show_file(tmp_path).read_text().replace("device = [", 'device = [{ name = "desk", kind = "console", switch = "core" }, ')

    def show(sender):
        return as_file(text.replace("stream = [", f'stream = [{{ name = "mix", from = "{sender}", channels = 1 }}, '), tmp_path / "edited.toml")

    with running("up", show("box"), "--nmos", "serve") as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        client = Client(api)
        assert client.patch("wedge-1:1", client.connection_to("mix", after(5))).status == 202
        assert plant.ask("show", "apply", show("desk")).returncode == 0
        eventually(lambda: is_over(client, "wedge-1:1"), 20)
        for enable in (False, True):
            assert client.patch("wedge-1:1", {"master_enable": enable, "activation": NOW}).status == 200
        assert api.routes("wedge-1") == {("wedge-1", 1, "mix")}


def test_somebody_elses_sdp_on_one_of_the_shows_groups_is_refused(room):
    _, api, client = room
    group = next(each for each in api.get("/streams")["streams"] if each["name"] == "vocal")["groups"][0]
    sdp = FOREIGN.replace("239.69.0.1", group.split(":")[0])
    file = {"type": "application/sdp", "data": sdp}
    assert "not as described" in client.patch("wedge-1:1", {"master_enable": True, "activation": NOW, "transport_file": file}).text
    assert "not as described" in api.patch(add("dj", "wedge-1", sdp=sdp)).json["reason"]
    assert api.routes("wedge-1") == set()


def test_an_activation_follows_a_stream_that_moves_and_never_a_name_that_is_reused(tmp_path):
    text = show_file(tmp_path).read_text()

    def show(streams, amps):
        streams = "".join(f'{{ name = "{name}", from = "{sender}", channels = 1 }}, ' for name, sender in streams.items())
        devices = '{ name = "desk", kind = "console", switch = "core" }, '
        devices += "".join(f'{{ name = "{name}", kind = "amplifier", switch = "core", outputs = 2 }}, ' for name in amps)
        edited = text.replace("stream = [", "stream = [" + streams).replace("device = [", "device = [" + devices)
        return as_file(edited, tmp_path / "edited.toml")

    with running("up", show({"mix": "box", "talk": "box"}, ["sub"]), "--nmos", "serve") as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        client = Client(api)
        old = client.connection_to("mix")
        for receiver, stream in {"wedge-1:1": "mix", "sub:1": "vocal", "wedge-2:1": "talk"}.items():
            assert client.patch(receiver, client.connection_to(stream, after(12))).status == 202
        assert plant.ask("show", "apply", show({"talk": "desk"}, [])).returncode == 0
        assert plant.ask("show", "apply", show({"mix": "desk", "talk": "desk"}, ["sub"])).returncode == 0
        assert "removed" in client.patch("wedge-3:1", old).text
        eventually(lambda: is_over(client, "wedge-1:1") and is_over(client, "wedge-2:1"), 20)
        assert api.routes() - api.routes("array") == {("wedge-2", 1, "talk")}


def test_a_big_salvo_is_armed_sooner_and_switches_on_one_sample(tmp_path):
    desks = '{ name = "desk-{1..25}", kind = "console", switch = "core", outputs = 48 },'
    show = as_file(show_file(tmp_path).read_text().replace("device = [", "device = [" + desks), tmp_path / "big.toml")
    with running("up", show, "--nmos", "serve") as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        client = Client(api)
        ids = [each["id"] for each in client.get(f"{NODE}/receivers") if each["label"].startswith("desk-")]
        later = client.connection_to("vocal", after(8))
        answers = client.send("POST", f"{CONNECTION}/bulk/receivers", [{"id": each, "params": later} for each in ids]).json
        assert [each["code"] for each in answers] == [202] * 1200
        log = lambda: client.get("/api/v1/log?limit=2000")["entries"]
        eventually(lambda: [entry["outcome"] for entry in log()] == ["acknowledged"] * 1200, every=1)
        replies = [client.get(f"/api/v1/requests/{entry['id']}") for entry in log()]
        assert len({reply["receivers"][0]["from_sample"] for reply in replies}) == 1
        assert datetime.fromisoformat(replies[0]["at"]) - datetime.fromisoformat(log()[0]["time"]) > timedelta(seconds=1.2)


def test_an_export_with_a_route_that_listens_on_one_leg_can_be_applied(tmp_path):
    with patchable(tmp_path, "--nmos", "serve") as (plant, api):
        file = {"type": "application/sdp", "data": FOREIGN}
        assert Client(api).patch("wedge-1:1", {"master_enable": True, "activation": NOW, "transport_file": file}).status == 200
        eventually(lambda: plant.ask("route", "export", tmp_path / "export.toml").returncode == 0)
        applied = plant.ask("show", "apply", tmp_path / "export.toml", "--wait", 1)
        assert "\npending" in applied.stdout, "it is taken, and waits only because nobody sends that stream"
        assert api.routes("wedge-1") == {("wedge-1", 1, "239.69.0.1")}


def test_a_salvo_that_disables_the_second_output_of_a_new_route_leaves_that_route(room):
    plant, api, client = room
    api.acknowledged(add("vocal", "wedge-1", 1), add("vocal", "wedge-1", 2))
    changes = {"wedge-1:1": client.connection_to("main"), "wedge-1:2": {"master_enable": False, "activation": NOW}}
    entries = [{"id": client.resource("receivers", label)["id"], "params": params} for label, params in changes.items()]
    assert [each["code"] for each in client.send("POST", f"{CONNECTION}/bulk/receivers", entries).json] == [200, 200]
    eventually(lambda: playing(plant, "wedge-1") == {("wedge-1", 1, "main")})
    assert [route["channels"] for route in api.get("/routes?receiver=wedge-1")["routes"]] == [2]
    api.acknowledged(remove("wedge-1", 1))


def test_an_activation_keeps_the_delay_of_an_output_that_is_not_its_routes_first(room):
    _, api, client = room
    api.acknowledged(add("main", "wedge-1", 1, delay_samples=480))
    assert outcome_of(api, client.patch("wedge-1:2", client.connection_to("vocal"))) == "acknowledged"
    assert [route["delay_samples"] for route in api.get("/routes?receiver=wedge-1")["routes"]] == [480, 480]
    api.acknowledged(remove("wedge-1", 1), remove("wedge-1", 2))


def test_a_receiver_that_is_disabled_and_enabled_again_has_the_crews_channel_and_delay(room):
    _, api, client = room
    api.acknowledged(add("main", "wedge-1", 1, first_channel=2, channels=1, delay_samples=480), add("vocal", "wedge-1", 2))
    before = api.get("/routes?receiver=wedge-1")["routes"]
    staged = client.connection_to("main")
    for enable in (False, True):
        assert outcome_of(api, client.patch("wedge-1:1", staged | {"master_enable": enable})) == "acknowledged"
    eventually(lambda: api.get("/routes?receiver=wedge-1")["routes"] == before)
    api.acknowledged(remove("wedge-1", 1), remove("wedge-1", 2))


def salvo(client, changes):
    entries = [{"id": client.resource("receivers", label)["id"], "params": params} for label, params in changes.items()]
    return [each["code"] for each in client.send("POST", f"{CONNECTION}/bulk/receivers", entries).json]


def test_a_salvo_that_cuts_a_route_short_and_disables_what_is_left_of_it_does_both(room):
    _, api, client = room
    api.acknowledged(add("keys", "wedge-1", 1))
    assert salvo(client, {"wedge-1:1": client.connection_to("vocal"), "wedge-1:2": {"master_enable": False, "activation": NOW}}) == [200, 200]
    assert api.routes("wedge-1") == {("wedge-1", 1, "vocal")}
    api.acknowledged(remove("wedge-1", 1))


def test_an_overdue_disabling_does_not_give_way_to_an_earlier_overdue_activation(room):
    plant, api, client = room
    after = lambda seconds: {"mode": "activate_scheduled_relative", "requested_time": f"{seconds}:0"}
    changes = {"wedge-1:2": client.connection_to("keys", after(2)), "wedge-1:1": client.connection_to("main", after(3))}
    assert salvo(client, changes | {"wedge-1:3": {"master_enable": False, "activation": after(4)}}) == [202] * 3
    plant.fault("power-off", "node=control", "for=5s")
    eventually(lambda: playing(plant, "wedge-1") == {("wedge-1", 1, "main")})
    eventually(api.is_settled)
    api.acknowledged(remove("wedge-1", 1))


def test_enabling_a_receiver_again_plays_what_the_crew_patched_last(room):
    _, api, client = room
    assert outcome_of(api, client.patch("wedge-2:3", client.connection_to("main"))) == "acknowledged"
    api.acknowledged(add("vocal", "wedge-2", 3), remove("wedge-2", 4, channels=1))
    for enable in (False, True):
        assert outcome_of(api, client.patch("wedge-2:3", {"master_enable": enable, "activation": NOW})) == "acknowledged"
    assert api.routes("wedge-2") == {("wedge-2", 3, "vocal")}
    api.acknowledged(remove("wedge-2", 3))


def test_a_new_leader_does_not_say_what_is_active_where_an_unheard_receiver_has_a_change_pending(room):
    plant, api, client = room
    plant.fault("cut", "node=wedge-1", "traffic=control", "for=8s")
    assert api.patch(add("vocal", "wedge-1", 1), id="unheard", wait_ms=0).status == 202
    eventually(lambda: "not saved" not in api.send("GET", "/requests/unheard").json["reason"])
    plant.fault("power-off", "node=control", "for=100ms")
    eventually(lambda: leads(api) and not all(device["reconciled"] for device in api.get("/status")["devices"]))
    assert client.send("GET", client.path("receivers", "wedge-1:1") + "/active").status == 503
    eventually(api.is_settled)
    assert client.active("wedge-1:1")["master_enable"]
    api.acknowledged(remove("wedge-1", 1))


def test_an_activation_that_its_receiver_has_not_been_given_is_not_active(room):
    plant, api, client = room
    api.acknowledged(add("keys", "wedge-1", 1))
    plant.fault("cut", "node=wedge-1", "traffic=control", "for=7s")
    eventually(lambda: [route["standing"] for route in api.get("/routes?receiver=wedge-1")["routes"]] == ["unconfirmed"])
    response = client.patch("wedge-1:1", client.connection_to("vocal"))
    assert (response.status, response.headers["corvane-outcome"]) == (500, "pending")
    assert client.active("wedge-1:1")["sender_id"] == client.resource("senders", "keys")["id"]

    assert outcome_of(api, response) == "acknowledged"
    assert client.active("wedge-1:1")["sender_id"] == client.resource("senders", "vocal")["id"]
    api.acknowledged(remove("wedge-1", 1))


def test_a_group_without_an_sdp_is_joined_as_one_channel(room):
    _, api, client = room
    legs = [{"multicast_ip": "239.69.0.2"}, {"multicast_ip": "239.69.0.3"}]
    assert client.patch("wedge-3:4", {"master_enable": True, "activation": NOW, "transport_params": legs}).status == 200
    assert [route["channels"] for route in api.get("/routes?receiver=wedge-3")["routes"]] == [1]
    assert len(api.get("/routes?stream=239.69.0.2")["routes"]) == 1, "a foreign stream is listed by its label"
    api.acknowledged(remove("wedge-3", 4))


def test_a_foreign_sdp_with_one_leg_is_routed_and_is_not_acknowledged_while_nothing_arrives(room):
    _, api, client = room
    file = {"type": "application/sdp", "data": FOREIGN}
    legs = [{"destination_port": 5006}, {}]
    response = client.patch("wedge-3:5", {"master_enable": True, "activation": NOW, "transport_file": file, "transport_params": legs})
    assert (response.status, response.headers["corvane-outcome"]) == (200, "pending")
    red, blue = client.active("wedge-3:5")["transport_params"]
    assert (red["multicast_ip"], red["destination_port"], blue["rtp_enabled"]) == ("239.69.0.1", 5006, False)
    assert client.monitor("wedge-3:5")["overallStatus"] == "Unhealthy"
    api.acknowledged(remove("wedge-3", 5))
    assert client.active("wedge-3:5")["master_enable"] is False


@pytest.mark.parametrize("sources", [["10.1.0.98", "10.2.0.98"], ["10.1.0.98"]], ids=["separate sources", "sent twice"])
def test_one_section_with_two_copies_is_staged_on_both_legs(room, sources):
    _, _, client = room
    copies = f"a=source-filter: incl IN IP4 239.69.0.1 {' '.join(sources)}\na=ssrc-group:DUP 7 8\n"
    staged = client.patch("wedge-3:5", {"transport_file": {"type": "application/sdp", "data": FOREIGN + copies}}).json
    assert [(leg["source_ip"], leg["rtp_enabled"]) for leg in staged["transport_params"]] == [(sources[0], True), (sources[-1], True)]


def test_each_output_is_a_display_or_an_audio_channel_as_its_device_says(tmp_path):
    screen = '{ name = "mixed", kind = "amplifier", switch = "core", outputs = 2, displays = 1, first_display = 2 },'
    show = as_file(show_file(tmp_path).read_text().replace("device = [", "device = [" + screen), tmp_path / "mixed.toml")
    with running("up", show, "--nmos", "serve") as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        client = Client(api)
        assert [client.resource("receivers", f"mixed:{n}")["format"].split(":")[-1] for n in (1, 2)] == ["audio", "video"]
        assert "takes video" in client.patch("mixed:2", client.connection_to("main")).text
        assert outcome_of(api, client.patch("mixed:1", client.connection_to("main"))) == "acknowledged"


def test_a_bad_request_gets_a_clear_error_and_changes_nothing(room):
    _, api, client = room
    good, on = client.connection_to("drums"), {"master_enable": True, "activation": NOW}
    state = lambda: (api.routes(), client.get(client.path("receivers", "thin:1") + "/staged"), client.active("thin:1"))
    before = state()
    for body, words in [
        ("{", "not JSON"),
        ("[" * 1_000_000, "nested"),
        ({str(key): 0 for key in range(100_000)}, "at most 2000"),
        ([], "is a JSON object"),
        ({**good, "gain": 11}, "no `gain`"),
        ({**good, "sender_id": "x" * 100_000}, "UUID"),
        ({**good, "master_enable": "yes"}, "true or false"),
        ({**good, "transport_file": {"type": "application/sdp", "data": "v=0\nm=\0"}}, "transport_file: "),
        ({**good, "transport_params": [{}]}, "two legs"),
        ({**good, "transport_params": [{"destination_port": 2**64 - 1}, {}]}, "1024 to 65535"),
        ({**good, "transport_params": [{"multicast_ip": "224.0.1.129"}, {}]}, "not for media"),
        ({**good, "transport_params": [{}, {"interface_ip": "192.0.2.1"}]}, "fixes this interface_ip"),
        ({**good, "activation": {"mode": "activate_scheduled_absolute", "requested_time": "-1:0"}}, "seconds:nanoseconds"),
        ({**good, "activation": {"mode": "activate_scheduled_relative", "requested_time": "4294967295:0"}}, "four days"),
        ({**on, "transport_params": [{"multicast_ip": None}, {"rtp_enabled": False}]}, "unicast is not received"),
        (good, "thin.red"),  # its cable is too slow for it
    ]:
        response = client.patch("thin:1", body)
        assert response.status == response.json["code"] == 400 and words in response.json["error"], response.text
    assert client.send("POST", f"{CONNECTION}/bulk/receivers", [{"id": 5, "params": good}]).status == 400
    assert client.send("PATCH", client.path("senders", "main") + "/staged", {**on, "master_enable": False}).status == 400

    path, url = client.path("receivers", "array:1") + "/staged", api.address.geturl()
    assert Client(Api(url)).send("GET", path).json["code"] == 401
    assert Client(Api(url, VIEWER)).send("PATCH", path, good).json["code"] == 403
    assert state() == before


def test_an_activation_is_no_success_while_only_its_sender_lacks_a_network(room):
    plant, api, client = room
    path, connection = client.path("receivers", "wedge-2:6") + "/staged", client.connection_to("vocal")
    plant.fault("cut", "link=box.blue", "for=12s")
    response = client.send("PATCH", path, connection)
    assert (response.status, response.headers["corvane-outcome"]) == (500, "pending")
    assert outcome_of(api, response) == "acknowledged"
    api.acknowledged(remove("wedge-2", 6))


def test_with_a_network_down_an_activation_is_no_success_stays_pending_and_outlives_the_controller(room):
    plant, api, client = room
    assert client.monitor("wedge-2:7")["overallStatus"] == "Inactive"
    path, connection = client.path("receivers", "wedge-2:7") + "/staged", client.connection_to("vocal")
    plant.fault("cut", "link=wedge-2.blue", "carrier_down=true", "for=12s")
    response = client.send("PATCH", path, connection)
    assert (response.status, response.headers["corvane-outcome"]) == (500, "pending")
    assert "not proved on both networks" in response.json["error"]
    assert client.active("wedge-2:7")["sender_id"] == client.resource("senders", "vocal")["id"]
    assert [route["standing"] for route in api.get("/routes?receiver=wedge-2")["routes"]] == ["pending"]
    wanted = {"linkStatus": "SomeDown", "standing": "pending"}.items()
    eventually(lambda: wanted <= client.monitor("wedge-2:7").items())

    assert outcome_of(api, response) == "acknowledged"
    assert client.monitor("wedge-2:7")["overallStatus"] != "Healthy", "better news waits for 3 s"

    before = client.active("wedge-2:7")
    plant.fault("power-off", "node=control", "for=100ms")
    eventually(api.is_settled)
    after = client.active("wedge-2:7")
    assert all(after[key] == before[key] for key in ("master_enable", "sender_id", "transport_params"))
    eventually(lambda: client.monitor("wedge-2:7")["overallStatus"] == "Healthy")


def test_when_a_registry_fails_the_next_is_told_and_is_kept_up_to_date(room, registries):
    client, registries[0].failing = room[2], True
    client.patch("wedge-1:8", client.connection_to("vocal"))
    receiver = client.resource("receivers", "wedge-1:8")
    eventually(lambda: registries[1].resources.get(receiver["id"], {}).get("data") == receiver)
