"""Nobody else patches: tokens, TLS, and the refusal to listen beyond loopback without them."""

import contextlib
import json
import re
import shutil
import socketserver
import ssl
import subprocess
import threading

import pytest
from pace import CONTENT
from patching import Api, add, ask, patchable, show_file
from product import CORVANE, REPOSITORY, as_file, corvane

OPERATOR, VIEWER = "0123456789abcdef-operator", "0123456789abcdef-viewer"
TOKENS = f"# The crew\noperator anna {OPERATOR}\nviewer producer {VIEWER}\n"


@pytest.mark.parametrize(
    "options, tokens, words",
    [
        (["--api", "0.0.0.0:0"], None, "add --tokens"),
        (["--api", "nonsense"], None, "HOST:PORT"),
        (["--store", "postgres://db"], None, "neither a file nor etcd"),
        (["--store", "etcd://"], None, "name etcd's members"),
        (["--tls-cert", "absent.pem", "--tls-key", "absent.key"], None, "absent.pem"),
        ([], "operator anna 1234", "tokens:1: that token could be guessed"),
        ([], f"\nadmin anna {OPERATOR}", "tokens:2: write `operator NAME TOKEN`"),
        ([], "# nobody yet", "it has no tokens"),
    ],
)
def test_a_plant_does_not_start_with_an_unsafe_or_unusable_controller(tmp_path, options, tokens, words):
    if tokens:
        options = ["--tokens", as_file(tokens, tmp_path / "tokens")]
    done = corvane("up", show_file(tmp_path), *options, timeout=20)
    assert done.returncode == 2 and words in done.stderr, done.stderr


def test_tokens_are_not_taken_in_the_clear_beyond_loopback(tmp_path, safe_defaults):
    done = corvane("up", show_file(tmp_path), "--api", "192.0.2.1:0", "--tokens", as_file(TOKENS, tmp_path / "tokens"), timeout=20)
    assert done.returncode == 2 and "corvane key tls" in done.stderr, done.stderr


@pytest.mark.rig
@pytest.mark.parametrize("is_service", [False, True], ids=["by-hand", "service"])
def test_a_token_is_revoked_without_a_restart_and_no_copy_of_its_line_brings_it_back(tmp_path, monkeypatch, is_service):
    tokens, edited = as_file(TOKENS, tmp_path / "tokens"), tmp_path / ("edited" if is_service else "tokens")
    if is_service:
        (tmp_path / "run").mkdir()
        monkeypatch.setenv("CREDENTIALS_DIRECTORY", str(tmp_path))
        monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path / "run"))
    with patchable(tmp_path, "--tokens", tokens, token=OPERATOR) as (_, anna):
        events = anna.events()
        next(events)

        def edit(text):
            edited.write_text(text) if text else edited.unlink()
            if is_service:
                reload = re.search(r"ExecReload=\+(.*)", (REPOSITORY / "deploy/corvane-controller.service").read_text())[1]
                reload = reload.replace("/etc/corvane/tokens", str(edited)).replace("%t/corvane-controller", str(tmp_path / "run"))
                subprocess.run(reload, shell=True, check=True)

        edit(f"operator ben {OPERATOR}-2\n")
        CONTENT.wait_for(lambda: anna.send("GET", "/log").status == 401, 1)
        CONTENT.wait_for(lambda: next(events, None) is None, 2)
        ben = Api(anna.address.geturl(), f"{OPERATOR}-2")
        ben.acknowledged(add("keys", "wedge-2"))

        edit(None)
        CONTENT.wait_for(lambda: ben.send("GET", "/log").status == 401, 1)
        edit(f"{TOKENS}operator ben {OPERATOR}-2\n")
        CONTENT.wait_for(lambda: ben.send("GET", "/log").status == 200, 1)
        assert anna.send("GET", "/log").status == 401
    with patchable(tmp_path, "--tokens", tokens, token=f"{OPERATOR}-2") as (_, ben):
        assert Api(ben.address.geturl(), OPERATOR).send("GET", "/log").status == 401


@pytest.mark.rig
def test_a_certificate_from_key_tls_serves_the_command_line_and_nmos(tmp_path):
    assert corvane("key", "tls", "desk", "--out", tmp_path).returncode == 0
    tls = ssl.create_default_context(cafile=tmp_path / "authority.crt")
    tls.verify_flags |= ssl.VERIFY_X509_STRICT
    options = "--tls-cert", tmp_path / "machine.crt", "--tls-key", tmp_path / "machine.key", "--nmos", "serve"
    with patchable(tmp_path, *options, tls=tls) as (plant, api), contextlib.closing(api.connect()) as connection:
        ask(plant, "route", "list", "--ca", tmp_path / "authority.crt")
        connection.request("GET", "/x-nmos/node/v1.3/self")
        assert json.load(connection.getresponse())["api"]["endpoints"][0]["protocol"] == "https"


def once_answered(command):
    """What a command says of an answer. On a slow host it may truly have had none, and is then run again."""
    return CONTENT.wait_for(lambda: "no answer in time" not in (said := command().stderr) and [said], 10)[0]


@pytest.mark.parametrize("then_is_silent", [False, True])
@pytest.mark.parametrize("has_tls, remedy", [(True, "authority.crt as --ca"), (False, "that address has no TLS")])
def test_a_failure_of_tls_is_given_its_own_remedy(tmp_path, has_tls, remedy, then_is_silent):
    assert corvane("key", "tls", "desk", "--out", tmp_path).returncode == 0
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "machine.crt", tmp_path / "machine.key")

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError):
                if has_tls:
                    return tls.wrap_socket(self.request, server_side=True).close()
                self.request.recv(1 << 16)
                self.request.sendall(b"HTTP/1.1 400 Bad Request\r\n\r\n")

    def list_routes():
        with socketserver.TCPServer(("127.0.0.1", 0), Handler) as server:
            threading.Thread(target=server.handle_request if then_is_silent else server.serve_forever, daemon=True).start()
            done = corvane("route", "list", "--controller", f"https://127.0.0.1:{server.server_address[1]}", "--wait", 0)
            if not then_is_silent:
                server.shutdown()
        return done

    assert remedy in once_answered(list_routes)


def test_two_controllers_are_refused_a_store_that_they_cannot_share(tmp_path):
    done = corvane("up", show_file(tmp_path, ("a", "b")), "--store", "sqlite", timeout=20)
    assert done.returncode == 2 and "must share an etcd" in done.stderr


@pytest.mark.rig
def test_over_tls_only_an_operators_token_patches_and_only_a_viewers_looks(tmp_path):
    certificate, key = tmp_path / "cert.pem", tmp_path / "key.pem"
    make = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=controller -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*make.split(), "-out", certificate, "-keyout", key], check=True, capture_output=True)
    tls = ssl.create_default_context(cafile=certificate)
    options = "--tokens", as_file(TOKENS, tmp_path / "tokens"), "--tls-cert", certificate, "--tls-key", key

    with patchable(tmp_path, *options, token=OPERATOR, tls=tls) as (plant, operator):
        url = operator.address.geturl()
        viewer = Api(url, VIEWER, tls)
        for stranger in (Api(url, None, tls), Api(url, OPERATOR[:-1], tls), Api(url, OPERATOR + "x", tls)):
            for endpoint in operator.get("")["endpoints"]:
                answer = stranger.send(endpoint["method"], endpoint["path"].removeprefix("/api/v1"))
                assert answer.status == (200 if endpoint["needs"] == "stranger" else 401)
                if endpoint["method"] != "GET":
                    assert viewer.send(endpoint["method"], endpoint["path"].removeprefix("/api/v1")).status == 403
        assert viewer.get("/log")["entries"] == []
        secret = (tmp_path / "show.key").read_bytes().split()[-1]
        assert secret not in operator.send("GET", "/export").body + operator.send("GET", "/keys").body

        def route_add(*more):
            return plant.ask("route", "add", "vocal", "wedge-1", "--wait", "0", "--who", "a liar", *more)

        assert "does not know that token" in once_answered(lambda: route_add("--ca", certificate, "--token", "guess"))
        assert "viewer's token" in once_answered(lambda: route_add("--ca", certificate, "--token", VIEWER))
        assert "certificate verify failed" in once_answered(lambda: route_add("--token", OPERATOR))
        route_add("--ca", certificate, "--token", OPERATOR)
        operator.acknowledged(add("keys", "wedge-2"))
        assert [entry["who"] for entry in viewer.get("/log")["entries"]] == ["anna", "anna"]


def test_certificates_begin_no_earlier_than_firefox_allows(tmp_path):
    assert corvane("key", "tls", "desk", "--out", tmp_path).returncode == 0
    starts = {subprocess.check_output(("openssl", "x509", "-noout", "-startdate", "-in", file)) for file in tmp_path.rglob("*.crt")}
    assert starts == {b"notBefore=Jan  1 00:00:00 1970 GMT\n"}


def test_a_second_controllers_certificate_does_not_replace_the_firsts(tmp_path):
    assert corvane("key", "tls", "first", "--out", tmp_path).returncode == 0
    before = {file: file.read_bytes() for file in tmp_path.glob("*.*")}
    refused = corvane("key", "tls", "second", "--out", tmp_path)
    assert refused.returncode == 2 and "empty folder" in refused.stderr
    assert corvane("key", "tls", "first", "--out", tmp_path).stdout.startswith("Kept")
    assert {file: file.read_bytes() for file in tmp_path.glob("*.*")} == before

    (other := tmp_path / "second").mkdir()
    for file in tmp_path.glob("authority.*"):
        shutil.copy(file, other)
    assert corvane("key", "tls", "second", "--out", other).returncode == 0
    subprocess.run(("openssl", "verify", "-CAfile", tmp_path / "authority.crt", "-verify_hostname", "second", other / "machine.crt"), check=True)


def test_a_command_says_what_it_lacks_to_ask_a_controller_with_tokens_and_no_tls(hall, safe_defaults):
    control, laptop = hall.add_machine("control", 1), hall.add_machine("laptop", 2)
    options = "--store", hall.folder / "store.db", "--api", "0.0.0.0:8480", "--tokens", as_file(TOKENS, hall.folder / "tokens")
    status = CORVANE, "status", "--controller", "10.1.0.1:8480", "--token", OPERATOR, "--json"
    node = control.start_node("controller", show_file(hall.folder), *options, "--insecure")
    node.await_that(lambda: '"verdict"' in laptop.run(*status, "--insecure").stdout)
    node.await_that(lambda: "add --insecure" in laptop.run(*status).stderr)
    node.await_that(lambda: "token" in control.run(CORVANE, "status").stderr)
