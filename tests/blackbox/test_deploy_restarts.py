"""Deployed machines that come back, some with less than they had."""

import base64
import json
import re
import shutil

import pytest
from deployment import MACHINES, SHOW, Server, await_members, certificate_in, crew_command, deployed, servers_in, status_of
from namespaces import open_hall
from pace import CONTENT
from product import CORVANE, as_file
from sound import write_noise
from test_deploy_upgrade import await_success


def logged(server):
    return {entry["id"] for entry in json.loads(await_success(server, "log", "--json"))["entries"]}


def replace_disk(server):
    server.power_off()
    shutil.rmtree(server.hall.folder / f"etcd-{server.name}")
    server.install()


@pytest.fixture(autouse=True)
def no_stores_are_left(tmp_path):
    """Each member reserves over 100 MB for its log."""
    yield
    for folder in list(tmp_path.rglob("wal")):
        shutil.rmtree(folder, ignore_errors=True)


@pytest.fixture
def servers(tmp_path):
    write_noise(tmp_path / "music.wav")
    index = deployed(tmp_path, as_file(SHOW, tmp_path / "show.toml"), MACHINES)
    with open_hall(tmp_path, own_mounts=True) as hall:
        installed = [server.install() for server in servers_in(hall, index)]
        await_members(*installed[:3])
        yield installed


def test_an_empty_member_of_etcd_makes_no_quorum_with_a_stale_one(servers, tmp_path):
    a, b, c, d = servers
    c.services[0].process.kill()
    CONTENT.wait_for(lambda: not c.must("ss", "-Hltn"), 30)
    await_success(d, "output", "mute", "amp-2", "--id", "last-night")
    for server in a, b, c:
        server.power_off()
    replace_disk(b)
    certificate = certificate_in(tmp_path / "out/a/etc/corvane")
    CONTENT.wait_for(lambda: status_of(d, "https://10.9.0.2:8478/version", "--http1.1", "-km", 2, *certificate) == 200, 30)
    c.install()
    CONTENT.wait_for(lambda: status_of(d, "https://10.9.0.3:8478/version", "--http1.1", "-km", 2, *certificate) == 200, 30)
    assert not (tmp_path / "etcd-b/member").exists()
    a.install()
    await_members(a, c, b)
    a.power_off()
    assert "last-night" in logged(d)


def test_two_empty_members_of_etcd_join_the_third_as_the_manual_says(servers):
    a, b, c, d = servers
    await_success(d, "output", "mute", "amp-2", "--id", "last-night")
    await_members(a)
    for server in a, c:
        server.power_off()
    for server in b, c:
        replace_disk(server)
    a.start("env", f"STATE_DIRECTORY={a.hall.folder / 'etcd-a'}", "ETCD_FORCE_NEW_CLUSTER=true", a.etc / "etcd")
    await_members(a, b, c)
    assert "last-night" in logged(d)


def test_a_member_of_etcd_that_joins_and_then_does_not_start_leaves_the_survivor_its_quorum(servers, tmp_path):
    a, b, c, d = servers
    for server in a, b, c:
        server.power_off()
    shutil.rmtree(tmp_path / "etcd-b/member")
    (tmp_path / "bin").mkdir()
    only_scratch = f'#!/bin/sh\ncase "$*" in */scratch*) exec {shutil.which("etcd")} "$@";; esac\necho joined\n'
    as_file(only_scratch, tmp_path / "bin/etcd").chmod(0o755)
    a.start("env", f"STATE_DIRECTORY={tmp_path / 'etcd-a'}", "ETCD_FORCE_NEW_CLUSTER=true", a.etc / "etcd")
    await_members(a)
    b.start("env", f"PATH={tmp_path / 'bin'}:/usr/bin:/bin", f"STATE_DIRECTORY={tmp_path / 'etcd-b'}", b.etc / "etcd").await_line("joined")
    await_members(a)
    b.install()
    replace_disk(c)
    await_members(a, b, c)


def stop_member(server):
    server.services[0].process.kill()
    CONTENT.wait_for(lambda: ":8479" not in server.must("ss", "-Hltn"), 30)


def move(servers, hosts):
    """`hosts` are the last bytes of the first three addresses."""
    folder = servers[0].hall.folder
    machines = re.sub(r"10\.9\.0\.([123])", lambda old: f"10.9.0.{hosts[int(old[1]) - 1]}", MACHINES)
    for server, entry in zip(servers, deployed(folder, folder / "show.toml", machines)["machines"]):
        if server.host != entry["host"]:
            server.move_to(entry["host"])
    for server in servers:
        server.must("ip", "neighbour", "flush", "all")


@pytest.mark.parametrize("hosts", [(1, 2, 13), (11, 12, 3), (11, 12, 13), (2, 3, 1)], ids=["one", "two", "all", "exchanged"])
def test_members_of_etcd_that_have_moved_keep_what_the_first_of_them_missed(servers, tmp_path, hosts):
    a, b, c, d = servers
    stop_member(a)
    await_success(d, "output", "mute", "amp-2", "--id", "last-night")
    for server in servers:
        server.power_off()
    move(servers, hosts)
    for server in servers:
        server.install()
    await_members(a, b, c)
    stop_member(b)
    assert "last-night" in logged(d)


def ask_member(server, method, body):
    """Empty if it does not answer."""
    certificate = certificate_in(server.hall.folder / "out/a/etc/corvane")
    url = f"https://{server.host}:8479/v3/{method}"
    return json.loads(server.run("curl", "-q", "--noproxy", "*", "-fskm", 5, "--http1.1", *certificate, "-d", json.dumps(body), url).stdout or "{}")


@pytest.fixture
def members(tmp_path):
    """With no controller, so that nothing is written after the one key."""
    write_noise(tmp_path / "music.wav")
    index = deployed(tmp_path, as_file(SHOW, tmp_path / "show.toml"), MACHINES)
    with open_hall(tmp_path, own_mounts=True) as hall:
        three = servers_in(hall, index)[:3]
        for server in three:
            server.nodes = []
            server.install()
        await_members(*three)
        CONTENT.wait_for(lambda: ask_member(three[0], "kv/put", {"key": "last", "value": base64.b64encode(b"the last word").decode()}), 30)
        for server in three:
            database = tmp_path / f"etcd-{server.name}/member/snap/db"
            CONTENT.wait_for(lambda: b"the last word" in database.read_bytes(), 30)
        yield three


def assert_are_one_store(members):
    await_members(*members)
    for server in members:
        assert CONTENT.wait_for(lambda: ask_member(server, "kv/range", {"key": "last"}), 30).get("count") == "1", server.name
        assert len(CONTENT.wait_for(lambda: ask_member(server, "cluster/member/list", {}), 30)["members"]) == 3, server.name


@pytest.mark.parametrize("cause", ["all-moved", "two-disks-lost"])
def test_those_that_join_a_member_which_started_alone_get_its_last_write_before_a_power_cut(members, tmp_path, cause):
    a, b, c = members
    for server in members:
        server.power_off()
    if cause == "all-moved":
        move(members, (11, 12, 13))
    else:
        a.environment = ("ETCD_FORCE_NEW_CLUSTER=true",)
        for server in b, c:
            shutil.rmtree(tmp_path / f"etcd-{server.name}")
    for server in members:
        server.install()
    assert_are_one_store(members)


def test_a_member_of_etcd_that_was_off_while_all_moved_in_turn_joins_the_other_two(members):
    a, b, c = members
    a.power_off()
    for server, hosts in (b, (1, 12, 3)), (c, (1, 12, 13)):
        server.power_off()
        move(members, hosts)
        server.install()
        await_members(b, c)
        # After one more entry, no power cut can make a member forget that the new address was agreed.
        CONTENT.wait_for(lambda: ask_member(server, "kv/deleterange", {"key": "none"}), 30)
    move(members, (11, 12, 13))
    a.install()
    assert_are_one_store(members)


def test_a_member_of_etcd_that_was_replaced_can_be_put_back(members, tmp_path):
    a, b, c = members
    c.power_off()
    index = deployed(tmp_path, tmp_path / "show.toml", MACHINES.replace('"c", host = "10.9.0.3"', '"e", host = "10.9.0.5"'))
    e = Server(a.hall, {**index["machines"][2], "nodes": []}).install()
    await_members(a, b, e)
    e.power_off()
    deployed(tmp_path, tmp_path / "show.toml", MACHINES)
    c.install()
    assert_are_one_store(members)


def test_a_machine_that_replaces_a_member_of_etcd_gets_its_vote_and_keeps_it(servers, tmp_path):
    a, b, c, d = servers
    await_success(d, "output", "mute", "amp-2", "--id", "last-night")
    c.power_off()
    shutil.rmtree(tmp_path / "etcd-c")
    index = deployed(tmp_path, tmp_path / "show.toml", MACHINES.replace('"c", host = "10.9.0.3"', '"e", host = "10.9.0.5"'))
    e = Server(a.hall, index["machines"][2]).install()
    await_members(a, b, e)
    c.serve("etcd-c", "unshare", "--pid", "--kill-child", c.etc / "etcd").await_line("waits for the other two")
    CONTENT.sleep(3)
    stop_member(b)
    await_members(a, e)
    assert "last-night" in logged(d) and not (tmp_path / "etcd-c/member").exists()


def test_a_member_of_etcd_that_returns_on_an_old_disk_catches_up(servers, tmp_path):
    a, b, c, d = servers
    c.power_off()
    shutil.copytree(tmp_path / "etcd-c", tmp_path / "old")
    await_success(d, "log")
    c.install()
    await_members(a, b, c)
    await_success(d, "output", "mute", "amp-2", "--id", "last-night")
    await_members(c)
    c.power_off()
    shutil.rmtree(tmp_path / "etcd-c")
    (tmp_path / "old").rename(tmp_path / "etcd-c")
    c.install()
    await_members(a, b, c)
    CONTENT.wait_for(lambda: "isLearner" not in d.must("curl", "-q", "--noproxy", "*", "-sk", "--http1.1", *certificate_in(
        tmp_path / "out/a/etc/corvane"), "https://10.9.0.1:8478/members"), 30)
    stop_member(b)
    assert "last-night" in logged(d)


def test_members_of_etcd_start_at_floating_addresses(tmp_path):
    write_noise(tmp_path / "music.wav")
    index = deployed(tmp_path, as_file(SHOW, tmp_path / "show.toml"), MACHINES.replace("10.9.0.", "203.0.113."))
    with open_hall(tmp_path, own_mounts=True) as hall:
        members = servers_in(hall, index)[:3]
        for number, server in enumerate(members, 1):
            server.ip("address flush dev eth0", f"address add 10.9.0.{number}/24 dev eth0", "route add default dev eth0")
            server.must("/usr/sbin/nft", "add table ip cloud; add chain ip cloud out { type nat hook output priority -100; }",
                        *(f"; add rule ip cloud out ip daddr 203.0.113.{n} dnat to 10.9.0.{n}" for n in (1, 2, 3)))
            server.nodes = []
            server.install()
        await_members(*members)


def test_a_standby_keeps_a_changed_key_when_its_folder_is_copied_again(servers, tmp_path):
    a, b, _, d = servers
    a.must(CORVANE, "key", "change", a.etc / "show.key")
    a.must("cp", "-p", a.etc / "show.key", tmp_path / "new.key")
    b.must("cp", "-p", tmp_path / "new.key", b.etc / "show.key")
    CONTENT.wait_for(lambda: await_success(d, "key", "status") == "Generation 2 is in use.\nEvery node is up to date.\n", 30)
    CONTENT.wait_for(lambda: any("show 2" in file.read_text() for file in tmp_path.glob("control-2/used.key")), 30)
    for server in a, b:
        server.power_off()
    a.start_switch("red")
    b.install()
    await_success(d, "output", "mute", "amp-2")


def test_the_log_and_a_pending_mute_outlast_the_adding_of_a_second_controller(tmp_path):
    write_noise(tmp_path / "music.wav")
    alone = as_file(SHOW.replace("control-{1..2}", "control-1"), tmp_path / "show.toml")
    with open_hall(tmp_path, own_mounts=True) as hall:
        machines = [server.install() for server in servers_in(hall, deployed(tmp_path, alone, MACHINES.replace(', holds = ["control-2"]', "")))]
        _, b, _, d = machines
        await_success(d, "output", "unmute", "amp-2", "--id", "alone")
        d.power_off()
        CONTENT.wait_for(lambda: "It completes by itself" in d.run(*crew_command(tmp_path, "output", "mute", "amp-2", "--wait", 0)).stdout, 30)
        await_success(d, "output", "unmute", "amp-1")
        b.nodes = deployed(tmp_path, as_file(SHOW, alone), MACHINES)["machines"][1]["nodes"]
        for server in machines:
            server.power_off()
        for server in machines:
            server.install()
            if server is b:  # Else a stalled host would decide who founds the store.
                b.services[-1].process.kill()
        assert "alone" in logged(d)
        CONTENT.wait_for(lambda: all(it["muted"] for it in json.loads(await_success(d, "output", "list", "amp-2", "--json"))["outputs"]), 30)


def test_the_log_outlasts_the_removal_of_the_second_controller(servers, tmp_path):
    a, b, _, d = servers
    await_success(d, "output", "mute", "amp-2", "--id", "shared")
    alone = as_file(SHOW.replace("control-{1..2}", "control-1"), tmp_path / "show.toml")
    for _ in range(2):
        b.nodes = deployed(tmp_path, alone, MACHINES.replace(', holds = ["control-2"]', ""))["machines"][1]["nodes"]
    for server in servers:
        server.power_off()
    for server in servers:
        server.install()
    assert "shared" in logged(d)
    assert not (tmp_path / a.nodes[0]["name"] / "store.db").exists()


def test_a_standby_keeps_its_name_though_it_began_before_the_show_had_it(tmp_path):
    write_noise(tmp_path / "music.wav")
    show = as_file(SHOW, tmp_path / "show.toml")
    index = deployed(tmp_path, show, MACHINES)
    as_file(SHOW.replace("control-{1..2}", "control-1"), tmp_path / "out/a/etc/corvane/show.toml")
    token = (tmp_path / "out/tokens").read_text().split()[2]
    with open_hall(tmp_path, own_mounts=True) as hall:
        _, b, _, d = machines = servers_in(hall, index)

        def ask_standby(path):
            answer = d.run("curl", "-q", "--noproxy", "*", "-skm", 5, "-H", f"Authorization: Bearer {token}", f"https://10.9.0.2:8480/api/v1/{path}")
            return json.loads(answer.stdout or "{}")

        standby, b.nodes = b.nodes, []
        for server in machines:
            server.install()
        await_members(*machines[:3])
        await_success(d, "output", "unmute", "amp-2")
        b.power_off()
        b.nodes = standby
        b.install()
        CONTENT.wait_for(lambda: ask_standby("health").get("show_version") == 1, 30)
        await_success(d, "show", "apply", show)
        CONTENT.wait_for(lambda: ask_standby("health").get("show_version", 0) > 1, 30)
        assert CONTENT.wait_for(lambda: ask_standby("controller"), 30)["name"] == "control-2"


def test_a_renamed_standby_is_heard_though_its_file_has_lost_the_was(servers, tmp_path):
    a, b, _, d = servers
    renamed = SHOW.replace('"control-{1..2}",', '"control-1", switch = "core" }, { name = "spare", was = "control-2",')
    await_success(d, "show", "apply", as_file(renamed, tmp_path / "show.toml"))
    etc = tmp_path / "out/b/etc/corvane"
    as_file(renamed.replace(' was = "control-2",', ""), etc / "show.toml")
    as_file((etc / "nodes/control-2.toml").read_text().replace('name = "control-2"', 'name = "spare"'), etc / "nodes/control-2.toml")
    for server in a, b:
        server.power_off()
    a.install()
    CONTENT.wait_for(lambda: "Waiting for spare" in await_success(d, "key", "status"), 30)
    b.install()
    CONTENT.wait_for(lambda: "up to date" in await_success(d, "key", "status"), 30)

    b.must(CORVANE, "key", "change", b.etc / "show.key")
    CONTENT.wait_for(lambda: "Generation 2 waits" in await_success(d, "key", "status"), 30)
