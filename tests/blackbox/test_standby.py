"""A controller that does not lead, or cannot save, says nothing that only a leader with a working store could know."""

import concurrent.futures
import json

import pytest
from etcd_cluster import NAMES, Cluster, held_port, url_of
from live import eventually, rig_module, running, sleep
from nmos import CONNECTION, Client, Registry
from patching import add, apis_of, playing, show_file
from product import corvane, key_file
from test_failover import CONTROLLERS, Venue

pytestmark = rig_module("standby")


@pytest.fixture(scope="module")
def venue(tmp_path_factory):
    folder = tmp_path_factory.mktemp("venue")
    show = show_file(folder, CONTROLLERS)
    with Cluster(folder) as etcd, Registry() as registry:
        etcd.leader()
        with running("up", show, "--key", key_file(folder), "--store", etcd.url, "--nmos", registry.url) as plant:
            venue = Venue(plant, etcd)
            venue.registry = registry
            yield venue


def test_a_standby_sends_orders_and_names_that_its_file_lacks_to_the_leader(venue):
    leader, standby = venue.apis[venue.victim("leader")], venue.apis[venue.victim("standby")]
    assert standby.send("POST", "/orders", {"order": "declare-off"}).status == 307
    assert standby.send("GET", "/devices/added-later").status == 307
    assert Client(standby).send("GET", f"{CONNECTION}/single/receivers").status == 307
    assert Client(standby).send("GET", f"{CONNECTION}/single/receivers/added-later/active").status == 307
    assert leader.send("GET", "/devices/added-later").status == 404


def test_status_asks_the_leader_that_a_standby_names(venue):
    standby = venue.apis[venue.victim("standby")]
    done = corvane("status", "--json", "--controller", standby.address.geturl())
    assert json.loads(done.stdout)["controller"]["name"] == venue.leader()


def test_a_deposed_leader_that_thaws_answers_nothing_stale_and_leaves_the_registry_alone(venue):
    old, new = venue.victim("leader"), venue.victim("standby")
    venue.apis[old].acknowledged(add("keys", "array", 5))
    registered = lambda: next((each["data"] for each in list(venue.registry.resources.values()) if each["type"] == "node"), {})
    is_the_new_ones = lambda: venue.apis[new].address.netloc in registered().get("href", "") and registered()["clocks"][0]["locked"]

    venue.plant.fault("freeze", f"node={old}", "for=8s")
    venue.etcd.cut.add(old)  # so that it does not learn of its successor at once
    try:
        with concurrent.futures.ThreadPoolExecutor() as pool:
            eventually(venue.apis[new].is_settled)
            venue.apis[new].acknowledged(add("vocal", "array", 5))
            eventually(is_the_new_ones)
            stale = [pool.submit(venue.apis[old].send, "GET", path) for path in ("/routes", "/devices/array")]
            stale.append(pool.submit(Client(venue.apis[old]).send, "GET", "/x-nmos/node/v1.3/self"))
            health = pool.submit(venue.apis[old].get, "/health")
            assert {each.result().status for each in stale} <= {307, 503}
            assert not health.result()["controller"]["leading"]
    finally:
        venue.etcd.cut.clear()
    assert venue.leader() == new
    sleep(1)
    eventually(is_the_new_ones)


def test_nmos_confirms_neither_a_repeated_cancellation_nor_an_activation_that_the_store_lacks(venue):
    api = venue.apis[venue.leader()]
    client = Client(api)
    later = client.connection_to("vocal", {"mode": "activate_scheduled_relative", "requested_time": "3600:0"})
    assert client.patch("wedge-1:1", later).status == 202
    cancel, now = {"activation": {"mode": None}}, client.connection_to("vocal")
    alarm = {"alarm": "NOSPACE", "memberID": "1"}
    assert venue.etcd.ask(NAMES[0], "maintenance/alarm", alarm | {"action": "ACTIVATE"})
    try:
        assert [client.patch("wedge-1:1", cancel).status for _ in range(2)] == [500, 500]
        assert client.patch("wedge-2:1", now).status in (500, 503)
        assert not client.active("wedge-2:1")["master_enable"] and not playing(venue.plant, "wedge-2")
    finally:
        venue.etcd.ask(NAMES[0], "maintenance/alarm", alarm | {"action": "DEACTIVATE"})
    eventually(lambda: client.patch("wedge-1:1", cancel).status == 200)


def after(seconds):
    return {"mode": "activate_scheduled_relative", "requested_time": f"{int(seconds)}:{int(seconds % 1 * 1e9)}"}


@pytest.fixture
def alone(tmp_path):
    """One controller, which leads again after each outage of etcd."""
    with Cluster(tmp_path) as etcd:
        etcd.leader()
        with running("up", show_file(tmp_path), "--key", key_file(tmp_path), "--store", etcd.url, "--nmos", "serve") as plant:
            api = apis_of(plant)["control"]
            eventually(api.is_settled)
            yield plant, etcd, api, Client(api)


def lose_the_lead(etcd, api, seconds=0):
    etcd.cut.update(NAMES)
    eventually(lambda: api.send("GET", "/routes").status == 503)
    sleep(seconds)
    etcd.cut.clear()
    eventually(api.is_settled)


def test_scheduled_activations_outlive_the_loss_of_the_lead_wherever_it_falls(alone):
    plant, etcd, api, client = alone
    outputs = [(f"wedge-{wedge}", output) for wedge in (1, 2, 3) for output in range(1, 9)]
    connection = client.connection_to("vocal")
    entries = [
        {"id": client.resource("receivers", f"{wedge}:{output}")["id"], "params": connection | {"activation": after(1.5 + n / 8)}}
        for n, (wedge, output) in enumerate(outputs)
    ]
    assert {each["code"] for each in client.send("POST", f"{CONNECTION}/bulk/receivers", entries).json} == {202}
    lose_the_lead(etcd, api)
    eventually(lambda: playing(plant) >= {(wedge, output, "vocal") for wedge, output in outputs})


def test_overdue_activations_are_applied_in_the_order_of_their_times(alone):
    plant, etcd, api, client = alone
    changes = [(f"wedge-{wedge}", output) for wedge in (1, 2, 3) for output in (1, 3, 5, 7)]
    stereo, mono = client.connection_to("keys", after(4)), client.connection_to("vocal", after(5))
    entries = [
        {"id": client.resource("receivers", f"{wedge}:{output + n}")["id"], "params": params}
        for wedge, output in changes
        for n, params in enumerate((stereo, mono))
    ]
    assert {each["code"] for each in client.send("POST", f"{CONNECTION}/bulk/receivers", entries).json} == {202}
    lose_the_lead(etcd, api, 4)
    wanted = {(wedge, output + n, stream) for wedge, output in changes for n, stream in enumerate(("keys", "vocal"))}
    eventually(lambda: playing(plant) >= wanted)


def test_a_controller_that_leads_again_has_forgotten_what_it_had_staged(alone):
    _, etcd, api, client = alone
    assert client.patch("wedge-1:1", client.connection_to("vocal")).status == 200
    lose_the_lead(etcd, api)
    api.acknowledged(add("keys", "wedge-1", 1))  # as another leader's client might have, meanwhile
    staged = client.get(client.path("receivers", "wedge-1:1") + "/staged")
    assert staged["sender_id"] == client.resource("senders", "keys")["id"]


def test_what_was_only_staged_is_read_from_etcd_by_the_next_leader(alone):
    _, etcd, api, client = alone
    told = client.patch("wedge-2:5", client.connection_to("keys", {"mode": None}))
    assert told.status == 200
    lose_the_lead(etcd, api)
    assert client.get(client.path("receivers", "wedge-2:5") + "/staged") == told.json


def test_a_change_that_needs_a_read_first_is_not_called_refused_when_no_controller_answers(tmp_path):
    with held_port() as holder:
        nobody = ("--controller", url_of(holder), "--wait", 0)
        assert corvane("route", "add", "keys", "wedge-1", "--at", "+5s", *nobody).returncode == 1
        assert corvane("route", "add", "dj", "wedge-1", "--sap", *nobody).returncode == 1
        assert corvane("show", "apply", show_file(tmp_path), *nobody).returncode == 1
        assert corvane("route", "add", "keys", "wedge-1", "--at", "soon", *nobody).returncode == 2
