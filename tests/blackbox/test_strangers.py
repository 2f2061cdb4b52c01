"""In a plant made by `deploy` with no options, or by the manual's first page, a client with no secret changes nothing."""

import json
import os
import subprocess
import tomllib

import pytest
from deployment import MACHINES, SHOW, certificate_in, crew_command, deployed, etcd_ports_open_to, servers_in, status_of
from model_card import plug_in
from namespaces import Machine, open_hall
from pace import CONTENT, at_paces
from product import CORVANE, as_file
from sound import write_noise
from test_small_gig import GIG, PORTS, Gig, commands_of_step

pytestmark = pytest.mark.usefixtures("safe_defaults")


def outcome_under_a_false_controller(machine, enter, controller, *change):
    """The stranger has the show file, and runs a controller with no key on red and blue."""
    false = machine.start(*enter, CORVANE, "controller", *controller, "--store", machine.hall.folder / "false.db", "--insecure")
    false.await_that(lambda: '"verdict"' in machine.run(*enter, CORVANE, "status", "--json").stdout)
    return json.loads(machine.run(*enter, CORVANE, *change, "--wait", 3, "--json").stdout)["outcome"]


def test_a_deployed_plant_obeys_only_the_crew(tmp_path):
    write_noise(tmp_path / "music.wav")
    index, out = deployed(tmp_path, as_file(SHOW, tmp_path / "show.toml"), MACHINES), tmp_path / "out"
    with open_hall(tmp_path, own_mounts=True) as hall:
        a, b, _, d = (server.install() for server in servers_in(hall, index))
        CONTENT.wait_for(lambda: d.run(*crew_command(tmp_path, "route", "delay", "amp-1", "10ms")).returncode == 0, 30)

        assert etcd_ports_open_to(d) == []
        d.must(CORVANE, "key", "tls", "10.9.0.4", "--out", tmp_path)
        assert etcd_ports_open_to(d, *certificate_in(tmp_path)) == []
        assert len(etcd_ports_open_to(d, *certificate_in(out / "a/etc/corvane"))) == 6

        trust, token = ("--cacert", out / "authority.crt"), ("--oauth2-bearer", (out / "tokens").read_text().split()[2])
        for url, machine in zip(index["controllers"], (a, b)):
            endpoints = json.loads(d.must("curl", "-q", "--noproxy", "*", *trust, f"{url}/api/v1"))["endpoints"]
            assert {status_of(d, url + it["path"], "-gX", it["method"], *trust) for it in endpoints if it["method"] != "GET"} == {401}
            assert (status_of(d, url, *trust), status_of(d, f"{url}/metrics", *trust, *token)) == (200, 200)
            plain = url.replace("https", "http")
            assert (status_of(d, plain), status_of(d, f"{plain}/metrics", *token)) == (307, 400)
            assert "in the clear" in d.run(*crew_command(tmp_path, "log", "--controller", plain)).stderr
            # One of the two stands by, and so redirects.
            for asker, address in (d, url.removeprefix("https://")), (machine, "127.0.0.1:8480"):
                CONTENT.wait_for(lambda: "crew" in asker.run(*crew_command(tmp_path, "log", "--controller", address)).stdout, 30)

        d.services[-1].process.kill()
        cables = tomllib.loads((out / "d/etc/corvane/nodes/amp-2.toml").read_text())
        alone = as_file(SHOW.replace("control-{1..2}", "control-1"), tmp_path / "alone.toml")
        controller = ("control-1", "--show", alone, "--red", cables["red"], "--blue", cables["blue"])
        assert outcome_under_a_false_controller(d, (), controller, "route", "delay", "amp-1", "20ms") in ("pending", "unavailable")
        CONTENT.wait_for(lambda: "10.00 ms" in d.run(*crew_command(tmp_path, "route", "list")).stdout, 30)


@pytest.fixture
def gig(tmp_path, pace, monkeypatch):
    plug_in(tmp_path, monkeypatch, desk="only capture", amp="only playback")
    with open_hall(tmp_path, pace) as hall:
        gig = Gig(hall, has_switches=True)
        for box, line in (*commands_of_step(2), *commands_of_step(3)):
            gig.type(box, line)
        gig.start("amp")
        gig.start("desk").await_that(lambda: gig.health().get("verdict") == "protected")
        gig.type("desk", "corvane route delay amp 10ms")
        yield gig


@at_paces("deadlines")
def test_the_first_pages_plant_obeys_no_other_machine(gig):
    stranger = Machine(gig.hall, "stranger", (*gig.hall.enter, "unshare", "--net"))
    for leg, port in enumerate(PORTS, 1):
        gig.hall.ip(f"link add name stranger-{port} master {port} up type veth peer name {port} netns {stranger.id}")
        stranger.ip(f"address add 10.{leg}.0.9/24 dev {port}", f"link set dev {port} up")
    assert [line.split()[3] for box in gig.boxes for line in gig.type(box, "ss -Hltn").splitlines()] == ["127.0.0.1:8480"]
    controller = ("controller", "--show", GIG, "--red", "eth0", "--blue", "eth1")
    assert outcome_under_a_false_controller(stranger, (), controller, "route", "delay", "amp", "20ms") in ("pending", "unavailable")
    assert "10.00 ms" in gig.type("desk", "corvane route list")


@at_paces("deadlines")
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can be two users")
def test_the_first_pages_plant_obeys_no_other_user_of_the_desk(gig):
    def ask(path, *options):
        other = ("nsenter", "--target", str(gig.boxes["desk"].id), "--net", "--setuid=54321")
        curl = ("curl", "-q", "--noproxy", "*", "-s", *options, f"http://127.0.0.1:8480/api/v1/{path}")
        return json.loads(subprocess.run([*other, *curl], capture_output=True, check=True).stdout)

    removal = {"edits": [{"action": "remove", "receiver": "amp", "output": 1}]}
    refusal = ask("routes", "-d", json.dumps(removal)).get("error", "")
    assert "neither root nor the user who started" in refusal and "sudo" in refusal and "--tokens" in refusal
    assert len(ask("routes")["routes"]) == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can be two users")
def test_a_command_gives_no_token_to_another_user_who_has_the_usual_port(tmp_path):
    with open_hall(tmp_path) as hall:
        other = ("nsenter", "--target", str(hall.id), "--net", "--setuid=54321", "/usr/bin/python3", "-Ic")
        listen = "import socket, sys; held = socket.create_server(('', 8480)); print(flush=True); sys.stdin.read()"
        with subprocess.Popen([*other, listen], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as squatter:
            assert squatter.stdout.readline()
            for command in ("status",), ("route", "list"):
                assert "is another user's" in hall.run(CORVANE, *command, "--token", "root's").stderr
