"""Labels and guests' streams, on a plant that is playing."""

import pytest
from live import eventually
from nmos import Client
from patching import add, ask, labels, patchable, playing, show_file
from product import as_file

pytestmark = pytest.mark.rig


def test_a_label_is_listed_found_and_given_to_other_gear(tmp_path):
    with patchable(tmp_path, "--nmos", "serve") as (plant, api):
        ask(plant, "label", "main:2", "Große Trömmel ドラム")
        ask(plant, "label", "array:1", "يسار")
        assert "-, Große Trömmel ドラム" in ask(plant, "route", "list") and "يسار" in ask(plant, "route", "list", "--json")
        for words in (("label",), ("route", "list"), ("stream", "list")):
            assert "main" in ask(plant, *words, "--find", "GROSSE trom") and "main" not in ask(plant, *words, "--find", "snare")

        for leg in ((), ("--leg", "blue")):
            assert "\ni=2 channels: 1, Große Trömmel ドラム\nc=" in ask(plant, "stream", "sdp", "main", *leg)
        source = Client(api).resource("sources", "main")
        assert [channel["label"] for channel in source["channels"]] == ["1", "Große Trömmel ドラム"]
        assert Client(api).resource("receivers", "array:1")["description"] == "يسار"

        assert "control characters" in ask(plant, "label", "main:1", "a\r\na=recvonly", code=2)
        assert "no channel 3" in ask(plant, "label", "main:3", "a", code=2)
        assert 'did you mean "vocal"' in ask(plant, "label", "vocals:1", "a", code=2)
        ask(plant, "label", "main:2", "")
        assert labels(api) == {"array:1": "يسار"} and not plant.harmed()


def test_a_label_outlives_a_retry_an_apply_and_the_loss_of_the_store(tmp_path):
    with patchable(tmp_path) as (plant, api):
        ask(plant, "label", "vocal:1", "first", "--id", "once")
        ask(plant, "label", "vocal:1", "second")
        assert "another request" in ask(plant, "label", "vocal:1", "third", "--id", "once", code=2)
        renamed = show_file(tmp_path).read_text().replace('"vocal", ', "").replace("[2, 1, 2, 8]", "[2, 2, 8]")
        renamed = renamed.replace("stream = [{", 'stream = [{ name = "voice", was = "vocal", from = "box", channels = 1 }, {')
        ask(plant, "show", "apply", as_file(renamed, tmp_path / "renamed.toml"))
        plant.fault("power-off", "node=control")
        plant.fault("power-on", "node=control", "disk=empty")
        ask(plant, "label", "vocal:1", "first", "--id", "once")
        assert eventually(lambda: labels(api)) == {"voice:1": "second"}


def test_a_guests_stream_is_added_played_and_removed_without_a_file(tmp_path):
    with patchable(tmp_path) as (plant, api):
        ask(plant, "stream", "add", "dj", "--from", "box", "--label", 'DJ "L"', "--label", "DJ R")
        api.acknowledged(add("dj", "wedge-1"))
        eventually(lambda: playing(plant, "wedge-1") == {("wedge-1", 1, "dj")})
        assert labels(api) == {"dj:1": 'DJ "L"', "dj:2": "DJ R"}
        assert '"box"' in ask(plant, "stream", "add", "mc", "--from", "bax", code=2)
        assert "wedge-1" in ask(plant, "stream", "remove", "dj", code=2)
        ask(plant, "stream", "remove", "dj", "--remove-routes")
        assert api.routes() == {("array", 1, "main")} and labels(api) == {} and not plant.harmed("array")
