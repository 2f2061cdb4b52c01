"""Nobody else patches: tokens, TLS, and the refusal to listen beyond loopback without them."""

import ssl
import subprocess

import pytest
from patching import Api, add, patchable, show_file
from product import as_file, corvane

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

        assert "does not know that token" in route_add("--ca", certificate, "--token", "guess").stderr
        assert "viewer's token" in route_add("--ca", certificate, "--token", VIEWER).stderr
        assert "certificate verify failed" in route_add("--token", OPERATOR).stderr
        route_add("--ca", certificate, "--token", OPERATOR)
        operator.acknowledged(add("keys", "wedge-2"))
        assert [entry["who"] for entry in viewer.get("/log")["entries"]] == ["anna", "anna"]
