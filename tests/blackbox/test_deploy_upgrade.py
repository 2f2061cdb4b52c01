"""A plant that f7a7247f deployed, with no TLS, comes through the next `deploy` with its store and its tokens."""

import json
import re
import subprocess

import pytest
from deployment import MACHINES, SHOW, certificate_in, crew_command, deployed, etcd_ports_open_to, servers_in
from namespaces import open_hall
from pace import CONTENT
from product import REPOSITORY, as_file, corvane
from sound import write_noise

EARLIER_ETCD = """#!/bin/sh
exec etcd --name {name} --data-dir "$STATE_DIRECTORY" --pre-vote --auto-compaction-retention 1m \
  --listen-client-urls http://{host}:8479 --advertise-client-urls http://{host}:8479 \
  --listen-peer-urls http://{host}:8478 --initial-advertise-peer-urls http://{host}:8478 \
  --initial-cluster a=http://10.9.0.1:8478,b=http://10.9.0.2:8478,c=http://10.9.0.3:8478
"""


def deployed_without_tls(folder, show):
    index, out = deployed(folder, show, MACHINES), folder / "out"
    for file in (*out.rglob("authority.*"), *out.rglob("machine.*")):
        file.unlink()
    for file in (out / "deployment.json", *out.rglob("control-*.toml")):
        file.write_text(re.sub(r"(?m)^(tls|store)-.*\n", "", file.read_text()).replace("https:", "http:"))
    for machine in index["machines"][:3]:
        (out / machine["name"] / "etc/corvane/etcd").write_text(EARLIER_ETCD.format(**machine))
    return index


@pytest.mark.parametrize("order", ["one-by-one", "two-at-once-and-one-later"])
def test_a_plant_with_an_open_etcd_changes_to_tls_and_loses_nothing(tmp_path, monkeypatch, order):
    write_noise(tmp_path / "music.wav")
    show = as_file(SHOW, tmp_path / "show.toml")
    with open_hall(tmp_path, own_mounts=True) as hall:
        a, b, c, d = (server.install() for server in servers_in(hall, deployed_without_tls(tmp_path, show)))

        def crew(*words):
            command = crew_command(tmp_path, *words)
            return CONTENT.wait_for(lambda: (done := d.run(*command)).returncode in (0, 3) and done.stdout, 30, lambda: d.run(*command))

        def await_tls_at(members):
            wanted = {f"https://10.9.0.{n + 1}:{port}" for n in range(members) for port in (8478, 8479)}
            CONTENT.wait_for(lambda: wanted <= set(etcd_ports_open_to(d, "-m", 2, *certificate_in(tmp_path / "out/a/etc/corvane"))), 30)

        crew("route", "add", "music", "amp-2", "--id", "before")
        deployed(tmp_path, show, MACHINES)
        monkeypatch.delenv("CORVANE_INSECURE")
        if order == "one-by-one":
            for count, server in enumerate((a, b, c), 1):
                server.power_off()
                server.install()
                await_tls_at(count)
        else:
            for server in a, b, c:
                server.power_off()
            for server in a, b:
                server.install()
            await_tls_at(2)
            c.install()
            await_tls_at(3)
        assert etcd_ports_open_to(d) == []

        # Only the store has the log, and without the first member it needs the last.
        a.power_off()
        crew("route", "delay", "amp-2", "10ms", "--id", "after", "--emergency")
        assert {"before", "after"} <= {entry["id"] for entry in json.loads(crew("log", "--json"))["entries"]}


def await_success(machine, *words):
    command = crew_command(machine.hall.folder, *words)
    return CONTENT.wait_for(lambda: (done := machine.run(*command)).returncode == 0 and done.stdout, 30, lambda: machine.run(*command))


def test_a_standby_passes_on_a_mute_when_only_certificates_have_been_added(tmp_path, safe_defaults):
    write_noise(tmp_path / "music.wav")
    index, out = deployed_without_tls(tmp_path, as_file(SHOW, tmp_path / "show.toml")), tmp_path / "out"
    assert corvane("key", "tls", "10.9.0.1", "10.9.0.2", "--out", out).returncode == 0
    for file in out.rglob("control-*.toml"):
        file.write_text(f'{file.read_text()}\ntls-cert = "{out}/machine.crt"\ntls-key = "{out}/machine.key"\n')
    with open_hall(tmp_path, own_mounts=True) as hall:
        *_, d = (server.install() for server in servers_in(hall, index))
        for address in "10.9.0.1:8480", "10.9.0.2:8480":
            assert "acknowledged" in await_success(d, "output", "mute", "amp-1", "--controller", address)


def test_the_manuals_way_back_from_tls_keeps_the_store_and_so_does_the_next_upgrade(tmp_path):
    write_noise(tmp_path / "music.wav")
    show = as_file(SHOW, tmp_path / "show.toml")
    edit = re.search(r"`(sed .*) /etc/corvane/etcd`", (REPOSITORY / "docs/manual/upgrades.md").read_text())[1]

    def go_back():
        patterns = "etcd", "machine.*", "authority.*"
        kept = {file: (file.read_bytes(), file.stat().st_mode) for pattern in patterns for file in (tmp_path / "out").rglob(pattern)}
        deployed_without_tls(tmp_path, show)
        for file, (content, mode) in kept.items():
            file.write_bytes(content)
            file.chmod(mode)
        subprocess.run(f"{edit} out/*/etc/corvane/etcd", shell=True, cwd=tmp_path, check=True)

    with open_hall(tmp_path, own_mounts=True) as hall:
        *members, d = (server.install() for server in servers_in(hall, deployed(tmp_path, show, MACHINES)))
        await_success(d, "output", "mute", "amp-1", "--id", "before")
        for step in go_back, lambda: deployed(tmp_path, show, MACHINES):
            for server in members:
                server.power_off()
            step()
            for server in members:
                server.install()
            assert "before" in {entry["id"] for entry in json.loads(await_success(d, "log", "--json"))["entries"]}


def test_etcd_starts_where_a_machines_own_name_means_loopback(tmp_path):
    write_noise(tmp_path / "music.wav")
    index = deployed(tmp_path, as_file(SHOW, tmp_path / "show.toml"), re.sub(r'host = "[^"]*", ', "", MACHINES))
    addresses = {name: f"10.9.0.{number}" for number, name in enumerate("abcd", 1)}
    for machine in index["machines"]:
        machine["host"] = addresses[machine["name"]]
    with open_hall(tmp_path, own_mounts=True) as hall:
        for server in (servers := servers_in(hall, index)):
            hosts = "".join(f"{address} {name}\n" for name, address in {**addresses, server.name: "127.0.1.1"}.items())
            server.must("mount", "--bind", as_file(hosts, tmp_path / f"{server.name}.hosts"), "/etc/hosts")
            server.install()
        assert "acknowledged" in await_success(servers[-1], "output", "mute", "amp-1")
