"""A plant that f7a7247f deployed, with no TLS, comes through the next `deploy` with its store and its tokens."""

import json
import re

import pytest
from deployment import MACHINES, SHOW, certificate_in, crew_command, deployed, etcd_ports_open_to, servers_in
from namespaces import open_hall
from pace import CONTENT
from product import as_file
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
