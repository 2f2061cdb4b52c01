"""A feed from another clock as a part of the show: its commands, files, backups and console."""

import json
import shutil
import tomllib

import pytest
from browser import chromium
from deployment import MACHINES, SHOW, deployed
from guests import sdp_by_hand
from live import eventually, running
from patching import add, apis_of, ask, patchable, show_file
from product import REPOSITORY, as_file, corvane
from sound import write_noise

ON_PTP = "a=ts-refclk:ptp=IEEE1588-2008:00-11-22-FF-FE-33-44-55:0\na=mediaclk:direct=0\n"
TRUCK = sdp_by_hand("audio", "L24/48000/8", "239.69.0.1", "239.69.1.1", more=ON_PTP)
OTHER_SHOW = TRUCK.replace("t=0 0\n", "t=0 0\na=x-corvane-plant:77\n")
VIDEO = sdp_by_hand("video", "raw/90000", "239.69.0.1", more="a=fmtp:96 sampling=YCbCr-4:2:2; width=8; height=2; depth=10; exactframerate=25\n")


def stream(sdp, more="", name="truck", sender="box"):
    return f"\n[[stream]]\nname = '{name}'\nfrom = '{sender}'\n{more}\nsdp = '''\n{sdp}'''\n"


def with_streams(folder, text):
    """The usual show's streams are an inline list, to which no block can be added."""
    head = "".join(line for line in show_file(folder).read_text().splitlines(True) if not line.startswith(("stream", "route")))
    return as_file(head + text, folder / "feeds.toml")


def feed_of(api, name):
    return next((each.get("feed") for each in api.get("/streams")["streams"] if each["name"] == name), None)


UNICAST = sdp_by_hand("audio", "L16/48000/2", "10.1.0.5")
MISTAKES = {
    "only audio can be resampled": stream(VIDEO),
    "the feed has 8 channels, not 2": stream(TRUCK, "channels = 2"),
    "a stream has one source": stream(TRUCK, "card_inputs = '1-8'"),
    "`buffer` must be": stream(TRUCK, "buffer = '1ms'"),
    "`buffer` is for a feed": "[[stream]]\nname = 'a'\nfrom = 'box'\nbuffer = '5ms'",
    "port 319 is not for media": stream(UNICAST.replace("5004", "319")),
    "both come to port 5004 of box": stream(UNICAST) + stream(UNICAST, name="van"),
    "the group of this show's own": stream(TRUCK.replace("239.69.0.1", "239.1.0.9"), "group = '239.1.0.9'"),
    "thin.red": stream(TRUCK.replace("/48000/8", "/48000/6"), sender="thin") + stream(TRUCK.replace("239.69", "239.70"), name="van", sender="thin"),
}


@pytest.mark.parametrize("words", MISTAKES)
def test_a_file_with_a_feed_that_cannot_be_taken_in_is_refused_with_the_cause(tmp_path, words):
    done = corvane("plan", with_streams(tmp_path, MISTAKES[words]))
    assert done.returncode == 2 and words in done.stderr, done.stderr


def test_deploy_gives_every_machine_the_feed(tmp_path):
    write_noise(tmp_path / "music.wav")
    text = SHOW.replace('wav = "music.wav"', f"sdp = {json.dumps(TRUCK.replace('/48000/8', '/48000/2'))}")
    assert text != SHOW
    deployed(tmp_path, as_file(text, tmp_path / "show.toml"), MACHINES)
    copies = list((tmp_path / "out").rglob("show.toml"))
    assert copies and all("239.69.1.1" in tomllib.loads(each.read_text())["stream"][0]["sdp"] for each in copies)


@pytest.mark.rig
def test_a_feed_is_added_listed_alarmed_exported_backed_up_and_restored(tmp_path):
    sdp, backup = as_file(OTHER_SHOW, tmp_path / "truck.sdp"), tmp_path / "backup"
    with patchable(tmp_path) as (plant, api):
        refused = api.patch(add("truck", "wedge-1", sdp=OTHER_SHOW)).json
        assert refused["outcome"] == "refused" and "corvane stream add" in refused["reason"]
        direct = as_file(f"[[route]]\nstream = 'truck'\nto = 'wedge-1'\nsdp = '''\n{OTHER_SHOW}'''", tmp_path / "route").read_text()
        file = with_streams(tmp_path, "[[stream]]\nname = 'main'\nfrom = 'box'\n" + direct)
        assert "corvane stream add" in plant.ask("show", "diff", file).stderr and corvane("plan", file).returncode == 0
        assert api.patch(add("truck", "wedge-1", sdp=TRUCK), wait_ms=0).status == 202, "another grandmaster's id proves nothing"
        ask(plant, "route", "remove", "wedge-1:1")

        said = ask(plant, "stream", "add", "truck", "--from", "wedge-2", "--sdp", sdp, "--buffer-ms", 7.5, "--label", "Kick")
        assert "truck is resampled from 239.69.0.1:5004 and 239.69.1.1:5004" in said
        eventually(lambda: "The feed of truck does not reach wedge-2" in plant.ask("alarm", "list").stdout)
        assert feed_of(api, "truck")["state"] == "absent"
        exported = as_file(api.send("GET", "/export").body.decode(), tmp_path / "export.toml")
        assert "no change" in plant.ask("show", "diff", exported).stdout
        moved = as_file(exported.read_text().replace("239.69.1.1", "239.69.1.2"), tmp_path / "moved.toml")
        assert "and 239.69.1.2:5004" in plant.ask("show", "diff", moved).stdout

        ask(plant, "backup", backup)
        ask(plant, "stream", "remove", "truck")
        eventually(lambda: "The feed of" not in plant.ask("alarm", "list").stdout.replace("cleared", "\0").split("\0")[0])
        ask(plant, "restore", backup)
        assert api.send("GET", "/export").body.decode().count('buffer = "7.5ms"') == 1
        eventually(lambda: feed_of(api, "truck")["state"] == "absent")
        assert not plant.harmed("array")


@pytest.mark.rig
def test_the_console_takes_in_a_feed_and_says_how_it_stands(tmp_path):
    with patchable(tmp_path) as (_, api), chromium(390, 844) as page:
        page.open(api.address.geturl())
        page.find("main > *")
        page.go("devices/box")
        page.press("Take in a feed")
        page.type("#new-feed [name=name]", "truck")
        page.type("#new-feed textarea", TRUCK)
        page.press("Take in")
        page.shows("#feeds [role=status]", "Take in the feed truck: acknowledged")
        page.shows("#feeds table", "Not arriving")
        assert page.run("const main = document.querySelector('main'); return main.scrollWidth <= main.clientWidth")


@pytest.mark.rig
def test_a_recorded_plant_with_a_feed_still_has_it(tmp_path):
    shutil.unpack_archive(REPOSITORY / "tests/samples/feed/plant.tar.xz", tmp_path)
    with running("up", REPOSITORY / "tests/samples/show.toml", "--disks", tmp_path) as plant:
        api = apis_of(plant)["control"]
        eventually(lambda: "239.69.0.1:5004 and 239.69.1.1:5004: absent" in plant.ask("stream", "list").stdout)
        assert 'buffer = "20ms"' in api.send("GET", "/export?unconfirmed=true").body.decode()
