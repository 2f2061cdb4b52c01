"""What an NMOS client was told stays true: after a restart, an apply, or an activation that fails."""

import re
import shutil

import pytest
from live import eventually, running
from nmos import NOW, Client, Registry
from patching import add, apis_of, ask, patchable, playing, show_file
from product import as_file
from test_nmos import FOREIGN, OFF, after, is_over, leads, salvo, wait_until_armed

pytestmark = pytest.mark.rig

ON = {"master_enable": True, "activation": NOW}


@pytest.fixture
def room(tmp_path):
    with patchable(tmp_path, "--nmos", "serve") as (plant, api):
        yield plant, api, Client(api)


def restart(plant, api, meanwhile=lambda: None):
    plant.fault("power-off", "node=control")
    eventually(lambda: plant.node("control")["power"] == "off" and not api.is_settled())
    meanwhile()
    plant.fault("power-on", "node=control")
    eventually(api.is_settled)


def feeds(api, receiver):
    return [(it["output"], it["channels"], it["stream"], it["first_channel"]) for it in api.get(f"/routes?receiver={receiver}")["routes"]]


def test_staging_is_answered_only_once_the_store_has_it(room, tmp_path):
    _, _, client = room
    for number in range(100, 140):
        staged = {"transport_file": {"type": "application/sdp", "data": re.sub(r"(?m)^s=.*", f"s=unhurried-{number}", FOREIGN)}}
        assert client.patch("wedge-3:1", staged).status == 200
        # In this order, since a checkpoint moves records from the first to the second.
        assert f"unhurried-{number}".encode() in b"".join((tmp_path / "disks" / name).read_bytes() for name in ("control.db-wal", "control.db"))


def test_what_was_staged_activated_or_switched_off_outlives_the_controller(room):
    plant, api, client = room
    api.acknowledged(add("drums", "wedge-1", first_channel=2, channels=1, delay_samples=480, backup="keys"), add("vocal", "wedge-1", 2))
    assert client.patch("wedge-1:1", OFF).status == 200
    assert client.patch("wedge-2:1", client.connection_to("drums")).status == 200
    assert client.patch("wedge-3:1", client.connection_to("keys", {"mode": None})).status == 200
    assert client.patch("wedge-3:5", {"transport_file": {"type": "application/sdp", "data": FOREIGN}}).status == 200
    paths = [client.path("receivers", it) + end for it in ("wedge-1:1", "wedge-2:1", "wedge-3:1", "wedge-3:5") for end in ("/staged", "/active")]
    told = list(map(client.get, paths))
    restart(plant, api)
    assert list(map(client.get, paths)) == told
    assert salvo(client, {"wedge-1:1": ON, "wedge-2:1": client.connection_to("keys"), "wedge-3:1": {"activation": NOW}}) == [200] * 3
    assert feeds(api, "wedge-*") == [(1, 1, "drums", 2), (2, 1, "vocal", 1), (1, 2, "keys", 1), (1, 2, "keys", 1)]
    first = api.get("/routes?receiver=wedge-1")["routes"][0]
    assert (first["delay_samples"], first["backup"]) == (480, "keys")


def copy_store(source, target):
    target.mkdir(exist_ok=True)
    for file in target.glob("control.*"):
        file.unlink()
    assert [shutil.copy(file, target) for file in source.glob("control.*")]


@pytest.mark.parametrize("when", [NOW, after(1)], ids=["now", "scheduled"])
def test_an_activation_takes_no_choice_of_channels_from_an_old_store(room, tmp_path, when):
    plant, api, client = room
    api.acknowledged(add("keys", "wedge-1", first_channel=2, channels=1))
    restart(plant, api, lambda: copy_store(tmp_path / "disks", tmp_path / "old"))
    api.acknowledged(add("vocal", "wedge-1"))
    body = client.connection_to("keys", when)
    plant.fault("cut", "node=wedge-1", "traffic=control", "for=10s")
    plant.fault("power-off", "node=control")
    eventually(lambda: plant.node("control")["power"] == "off" and not api.is_settled())
    copy_store(tmp_path / "old", tmp_path / "disks")
    plant.fault("power-on", "node=control")
    eventually(lambda: leads(api) and api.get("/status")["time"])
    eventually(lambda: client.patch("wedge-1:1", body).status != 503)
    eventually(lambda: api.is_settled() and is_over(client, "wedge-1:1"))
    assert feeds(api, "wedge-1") == [(1, 2, "keys", 1)]


def test_an_old_store_does_not_switch_on_what_a_client_has_replaced_since(room, tmp_path):
    plant, api, client = room
    for stream, folders in ("keys", ("disks", "old")), ("vocal", ("old", "disks")):
        assert [client.patch("wedge-1:1", body).status for body in (client.connection_to(stream), OFF)] == [200, 200]
        restart(plant, api, lambda: copy_store(*(tmp_path / it for it in folders)))
    eventually(lambda: client.get(client.path("receivers", "wedge-1:1") + "/staged")["sender_id"] is None)
    assert client.patch("wedge-1:1", ON).status == 400


@pytest.mark.parametrize("when", [NOW, after(2)], ids=["now", "scheduled"])
def test_a_narrower_stream_ends_all_of_the_one_before_and_spares_the_neighbours(room, when):
    plant, api, client = room
    assert salvo(client, {f"wedge-{n}:1": client.connection_to("drums") for n in (1, 2, 3)}) == [200] * 3
    changes = {"wedge-2:3": client.connection_to("vocal", when)} | {f"wedge-{n}:1": client.connection_to("keys", when) for n in (1, 2, 3)}
    assert set(salvo(client, changes)) == {200 if when == NOW else 202}
    wait_until_armed(api, client)
    api.patch(add("drums", "wedge-3", 3, channels=6))
    left = {(f"wedge-{n}", 1, "keys") for n in (1, 2, 3)} | {("wedge-2", 3, "vocal"), ("wedge-3", 3, "drums")}
    eventually(lambda: all(is_over(client, it) for it in changes))
    assert api.routes("wedge-*") == left
    eventually(lambda: playing(plant) - playing(plant, "array") == left)


@pytest.mark.parametrize("is_activated_again", [False, True])
def test_a_narrower_stream_ends_the_one_before_beyond_a_patch_of_the_crews(room, is_activated_again):
    _, api, client = room
    assert client.patch("wedge-1:1", client.connection_to("drums")).status == 200
    api.acknowledged(add("vocal", "wedge-1", 4))
    if is_activated_again:
        assert client.patch("wedge-1:1", ON).status == 200
        assert feeds(api, "wedge-1") == [(1, 3, "drums", 1), (4, 1, "vocal", 1), (5, 4, "drums", 5)]
    assert client.patch("wedge-1:1", client.connection_to("keys")).status == 200
    assert feeds(api, "wedge-1") == [(1, 2, "keys", 1), (4, 1, "vocal", 1)]


def test_a_narrower_stream_spares_the_very_same_channels_if_the_crew_has_patched_them(room):
    _, api, client = room
    assert client.patch("wedge-1:1", client.connection_to("drums")).status == 200
    api.acknowledged(add("drums", "wedge-1", 3, first_channel=3, channels=2))
    assert client.patch("wedge-1:1", client.connection_to("keys")).status == 200
    assert feeds(api, "wedge-1") == [(1, 2, "keys", 1), (3, 2, "drums", 3)]


def test_a_narrower_stream_spares_the_crews_own_route_of_the_one_before(room):
    _, api, client = room
    assert client.patch("wedge-1:1", client.connection_to("drums")).status == 200
    api.acknowledged({"action": "remove", "receiver": "wedge-1", "output": 3, "channels": 6})
    api.acknowledged(add("drums", "wedge-1", 7, first_channel=7, channels=2))
    assert client.patch("wedge-1:1", client.connection_to("keys")).status == 200
    assert feeds(api, "wedge-1") == [(1, 2, "keys", 1), (7, 2, "drums", 7)]


def test_a_narrower_stream_spares_the_rest_of_the_one_before_if_a_neighbour_has_activated_that(room):
    _, api, client = room
    assert client.patch("wedge-1:1", client.connection_to("drums")).status == 200
    api.acknowledged(add("vocal", "wedge-1", 4))
    assert client.patch("wedge-1:5", ON).status == 200
    assert client.patch("wedge-1:1", client.connection_to("keys")).status == 200
    assert feeds(api, "wedge-1") == [(1, 2, "keys", 1), (4, 1, "vocal", 1), (5, 4, "drums", 5)]


def test_a_narrower_stream_ends_the_one_before_though_an_apply_has_changed_that(room, tmp_path):
    plant, api, client = room
    assert client.patch("wedge-1:1", client.connection_to("drums")).status == 200
    edited = (tmp_path / "show.toml").read_text().replace('from = "box"', 'from = "box", packet_samples = 24')
    ask(plant, "show", "apply", as_file(edited, tmp_path / "edited.toml"))
    eventually(lambda: client.get(client.path("receivers", "wedge-1:1") + "/active")["transport_file"]["data"] is None)
    restart(plant, api)
    assert client.patch("wedge-1:1", client.connection_to("keys")).status == 200
    assert feeds(api, "wedge-1") == [(1, 2, "keys", 1)]


def test_each_receiver_of_a_bulk_request_gets_its_own_output_whatever_the_order(room):
    _, api, client = room
    assert salvo(client, {"wedge-1:2": client.connection_to("vocal"), "wedge-1:1": client.connection_to("keys")}) == [200, 200]
    assert feeds(api, "wedge-1") == [(1, 1, "keys", 1), (2, 1, "vocal", 1)]


def test_a_scheduled_activation_that_is_refused_is_told_to_the_client_and_the_crew(room):
    plant, api, client = room

    def alarms():
        return [it["title"] + it["advice"] for it in api.get("/health")["alarms"] if it["cause"] == "activation"]

    version = client.resource("receivers", "thin:1")["version"]
    assert client.patch("thin:1", client.connection_to("drums", after(2))).status == 202
    eventually(lambda: is_over(client, "thin:1"))
    assert client.resource("receivers", "thin:1")["version"] != version
    assert client.patch("thin:2", {"master_enable": False}).status == 200, "the store has all that came before"
    restart(plant, api)
    assert "would carry" in client.monitor("thin:1")["failedActivation"]["error"]
    said, = eventually(alarms)
    assert "thin:1" in said and "would carry" in said
    assert client.patch("thin:1", client.connection_to("vocal")).status == 200
    assert "failedActivation" not in client.monitor("thin:1")
    eventually(lambda: not alarms())


def test_a_registry_follows_a_stream_to_another_device_and_another_packet_time(tmp_path):
    text = show_file(tmp_path).read_text().replace("device = [", 'device = [{ name = "desk", kind = "console", switch = "core" }, ')

    def show(fields):
        return as_file(text.replace("stream = [", f'stream = [{{ name = "mix", {fields} }}, '), tmp_path / "edited.toml")

    with Registry() as registry, running("up", show('from = "box"'), "--nmos", registry.url) as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        client = Client(api)

        def served():
            return [client.resource(kind, "mix") for kind in ("sources", "flows", "senders")]

        def is_registered():
            return all(registry.resources.get(it["id"], {}).get("data") == it for it in served())

        for fields in 'from = "desk"', 'from = "desk", packet_samples = 12':
            eventually(is_registered)
            version = served()[2]["version"]
            ask(plant, "show", "apply", show(fields))
            assert served()[2]["version"] != version
        eventually(is_registered)
