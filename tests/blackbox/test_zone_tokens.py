"""A token that is limited to a zone changes that zone's routes and outputs, and nothing else by any path."""

import contextlib

import pytest
from browser import chromium
from live import eventually, running
from patching import Api, add, playing, remove
from product import as_file, corvane

SHOW = """
switch = [{ name = "core", zone = "foh" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = "box", kind = "stage-box", switch = "core" },
  { name = "wedge", kind = "amplifier", switch = "core", zone = "side stage", outputs = 2 },
  { name = "array", kind = "amplifier", switch = "core" },
]
stream = [{ name = ["main", "vocal"], from = "box", channels = 1 }]
route = [{ stream = "main", to = "array" }]
"""
OPERATOR, GUEST = "anna-0123456789abcdef", "gina-0123456789abcdef"
TOKENS = f"operator anna {OPERATOR}\r\noperator gina {GUEST} zone=lake, side stage\r\n"


@pytest.mark.parametrize("line", ["operator gina T stage", "operator gina T zone=", "viewer gina T zone=stage"])
def test_a_limit_that_is_mistyped_gives_no_token_at_all(tmp_path, line):
    tokens = as_file(line.replace("T", GUEST), tmp_path / "tokens")
    done = corvane("up", as_file(SHOW, tmp_path / "show.toml"), "--tokens", tokens)
    assert done.returncode == 2 and "tokens:1:" in done.stderr and "zone=ZONE" in done.stderr


@pytest.mark.rig
def test_a_guest_patches_its_own_zone_and_is_refused_every_other_change(tmp_path):
    show, tokens = as_file(SHOW, tmp_path / "show.toml"), as_file(TOKENS, tmp_path / "tokens")
    with running("up", show, "--tokens", tokens, "--nmos", "serve") as plant:
        url = plant.status()["controllers"][0]["api"]
        operator, guest = Api(url, OPERATOR), Api(url, GUEST)
        eventually(operator.is_settled)
        assert guest.get("")["you"] == {"role": "guest", "name": "gina", "zones": ["lake", "side stage"]}

        assert plant.ask("route", "add", "vocal", "wedge", "--token", GUEST).returncode == 0
        refused = plant.ask("route", "add", "vocal", "array", "--token", GUEST)
        assert refused.returncode == 2 and "gina has a token for zone lake, side stage" in refused.stderr
        assert guest.patch(remove("wedge"), remove("array")).status == 403
        assert guest.patch(remove("wedge"), at="2027-07-11T21:30:00Z").status == 403
        assert guest.patch(remove("*")).status == 403

        def output(*words):
            return plant.ask("output", *words, "--token", GUEST, "--wait", 120).returncode

        assert output("mute", "w*") == 0
        assert [output("mute", "*"), output("tone", "array:1"), output("lock", "wedge")] == [2, 2, 2]

        changes = [each for each in operator.get("")["endpoints"] if each["method"] != "GET"]
        open_to_guests = {each["path"] for each in changes if each["needs"] != "operator"}
        assert open_to_guests == {"/api/v1/routes", "/api/v1/outputs", "/api/v1/outputs/tone"}
        for each in changes:
            if each["needs"] == "operator":
                assert guest.send(each["method"], each["path"].removeprefix("/api/v1")).status == 403
        for method, path in (("PATCH", "single/receivers/any/staged"), ("POST", "bulk/receivers")):
            with contextlib.closing(guest.connect()) as connection:
                connection.request(method, "/x-nmos/connection/v1.1/" + path, headers=guest.headers)
                assert connection.getresponse().status == 403
        assert [entry["who"] for entry in operator.get("/log")["entries"]] == ["gina", "gina"]

        for deed in ("save", "recall"):
            assert plant.ask("scene", deed, "<b>doors", "--token", OPERATOR).returncode == 0
        with chromium() as page:
            page.open(url, GUEST)
            page.shows("#caller", "gina, guest in lake, side stage")
            page.shows("#active-scene", "<b>doors")
            page.choose_crosspoint("main", "array")
            page.press("Unpatch output 1")
            page.shows("#news", "array is not within that")

        moved = as_file(SHOW.replace("side stage", "foh"), show)
        assert plant.ask("show", "apply", moved, "--token", OPERATOR, "--wait", 120).returncode == 0
        assert guest.patch(add("main", "wedge")).status == 403
        eventually(lambda: playing(plant) == {("array", 1, "main"), ("wedge", 1, "vocal")})
