"""Outputs' settings and the line check, as a crew works them: by command, and in the console at a desk and on a phone."""

import json
import re
import wave

import pytest
from browser import Keys, chromium
from live import PATIENCE_S, eventually, rig_module, running
from patching import Api
from product import as_file
from test_console_handling import BE_PATIENT, IS_IN_SIGHT, TOO_WIDE

pytestmark = rig_module("outputs")

SHOW = """
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = "box", kind = "stage-box", switch = "core" },
  { name = "wedge-{1..2}", kind = "amplifier", switch = "core", outputs = 3 },
  { name = "wall", kind = "led-processor", switch = "core", outputs = 1 },
]
stream = [{ name = ["mix", "unrouted"], from = "box", wav = "levels.wav" }]
route = [{ stream = "mix", to = "wedge-*" }]
"""
PLAIN = {"muted": False, "gain_db": 0, "polarity": "normal", "locked": False, "silence_alarm_s": 0, "clipping_alarm": False}


@pytest.fixture(scope="module")
def house(tmp_path_factory):
    folder = tmp_path_factory.mktemp("house")
    with wave.open(str(folder / "levels.wav"), "wb") as file:
        file.setparams((3, 2, 48_000, 0, "NONE", ""))
        file.writeframes(bytes.fromhex("0040 0000 ff7f") * 4800)  # -6 dBFS, silence and full scale
    with running("up", as_file(SHOW, folder / "show.toml")) as plant:
        api = Api(plant.status()["controllers"][0]["api"])
        eventually(api.is_settled)
        yield plant, api


@pytest.fixture
def api(house):
    yield house[1]
    assert house[1].send("POST", "/outputs?wait_ms=10000", {"edits": [{"receiver": "*", **PLAIN}]}).status == 200
    assert house[1].send("POST", "/outputs/tone?wait_ms=10000", {"receiver": "*", "seconds": 0}).status == 200
    eventually(lambda: not having(house[1], tone=True))


@pytest.fixture
def ask(house, api):
    def run(line, code=0):
        done = house[0].ask(*line.split(), "--wait", PATIENCE_S)
        assert done.returncode == code, done.stdout + done.stderr
        return done.stdout + done.stderr

    return run


def having(api, **wanted):
    return [f"{it['receiver']}:{it['output']}" for it in api.get("/outputs")["outputs"] if wanted.items() <= it.items()]


def test_the_commands_set_and_list_each_setting(house, ask, api):
    for line in "mute wedge-*:2-3", "unmute wedge-2", "gain wedge-1:1 -3.5", "polarity wedge-2:1 inverted", "lock wall":
        assert ask("output " + line).startswith("acknowledged")
    assert having(api, muted=True) == ["wedge-1:2", "wedge-1:3"]
    assert having(api, polarity="inverted") == ["wedge-2:1"] and having(api, locked=True) == ["wall:1"]
    assert re.search(r"3 outputs, 2 muted\n+.*\n *wedge-1 +1 +mix +1 +-3.5 dB *\n", ask("output list wedge-1"))
    assert [it["gain_db"] for it in json.loads(ask("output list wedge-*:1 --json"))["outputs"]] == [-3.5, 0]
    assert "mute wedge-*:2-3" in ask("log")
    eventually(lambda: "2 outputs are muted" in house[0].ask("status").stdout)


def test_a_mistake_or_a_lock_is_refused_and_changes_nothing(ask, api):
    ask("output lock wedge-2:2")
    for line, why in {
        "output mute wedg-1": 'did you mean "wedge-1"', "output mute amp-*": "no receiver matches", "output list wedg-1": "wedge-1",
        "output mute wedge-1:4": "has no output 4", "output mute wedge-1:0": "counting from 1", "output mute wall": "audio output",
        "output gain wedge-1 13": "-60 to 12", "output gain wedge-1 nan": "not a level", "output polarity wedge-1 up": "inverted",
        "output gain wedge-* -6dB": "output 2 of wedge-2 is locked", "route remove wedge-*": "locked", "output tone wedge-2": "locked",
        "output tone wedge-1 --level 3": "-90 to 0", "output tone wedge-1 --for 1h": "0 to 600",
    }.items():
        assert why in ask(line, 2)
    assert len(having(api, **PLAIN, tone=False, stream="mix")) == 5


def test_a_delay_takes_a_pattern_and_feet_and_a_recall_can_keep_it(ask, api):
    ask("scene save undelayed")
    ask("route delay wedge-*:1-3 100ft")
    ask("scene recall undelayed --keep-delays")
    assert len(having(api, delay_samples=round(30.48 / 343 * 48_000))) == 6
    ask("scene recall undelayed")
    assert len(having(api, delay_samples=0)) == 7


def test_a_tone_is_listed_until_it_is_stopped(ask, api):
    assert "440 Hz at -30 dBFS, for 600 s" in ask("output tone wedge-1:2 --level -30 --frequency 440 --for 600s")
    eventually(lambda: having(api, tone=True) == ["wedge-1:2"])
    ask("output tone wedge-1 --stop")
    eventually(lambda: not having(api, tone=True))


def test_only_watched_feeds_raise_alarms_for_silence_and_clipping(ask, api):
    def alarms():
        standing = [it for it in api.get("/health")["alarms"] if not it["clearing"]]
        return {it["cause"]: it["title"].split(" of ")[-1] for it in standing if it["cause"] in ("silence", "clipping")}

    ask("output watch wedge-2 --silence 1s")
    eventually(lambda: alarms() == {"silence": "wedge-2:2", "clipping": "wedge-2:3"}, explain=alarms)
    ask("output gain wedge-2:1 +7")
    eventually(lambda: having(api, clipping=True) == ["wedge-2:1", "wedge-2:3"])
    ask("output unwatch wedge-2")
    eventually(lambda: not alarms())


def test_a_sender_meters_a_stream_that_nobody_plays(ask):
    eventually(lambda: re.search(r"unrouted +1 +-6.0 dBFS +#+\n *unrouted +2 +silent", ask("meters box")))


def test_the_inventory_has_every_box_with_its_build_and_addresses(ask, api):
    eventually(lambda: all(box["red"] and box["blue"] for box in api.get("/inventory")["boxes"]))
    boxes = json.loads(ask("box inventory --json"))["boxes"]
    assert {box["name"] for box in boxes} == {"gm", "control", "box", "wedge-1", "wedge-2", "wall"}
    (build,) = {box["build"] for box in boxes}
    assert re.fullmatch(r"[\d.]+\+[0-9a-f]{8}", build) and ask("box inventory").count(build) == 6
    assert len({box[leg] for box in boxes for leg in ("red", "blue")} - {None}) == 12


@pytest.fixture(scope="module")
def page():
    with chromium() as opened:
        yield opened


@pytest.mark.parametrize("size", [(1440, 900), (390, 720)], ids=["desk", "phone"])
def test_the_console_does_the_same(page, api, size):
    page.resize(*size)
    page.open(api.address.geturl())
    page.find("main > *")
    page.run(BE_PATIENT)
    page.find("main:not(.stale)")
    page.go("outputs")
    page.type("[aria-label='Gain of wedge-1:1']", "-4.5", Keys.ENTER)
    page.shows("#news", "Gain of wedge-1:1: acknowledged")
    page.press("Tone wedge-1:2")
    page.shows("#news", "Tone on wedge-1:2: acknowledged")
    assert api.send("POST", "/outputs/tone?wait_ms=10000", {"receiver": "wedge-1", "output": 1, "seconds": 600}).status == 200
    page.find("[aria-label='Tone wedge-1:1'][aria-pressed=true]")
    for word, pressed in ("Tone", "false"), ("Invert", "true"), ("Mute", "true"), ("Watch", "true"), ("Lock", "true"):
        page.press(f"{word} wedge-1:1")
        page.find(f"[aria-label='{word} wedge-1:1'][aria-pressed={pressed}]")
    assert having(api, gain_db=-4.5, polarity="inverted", muted=True, clipping_alarm=True, locked=True) == ["wedge-1:1"]
    page.find("[aria-label='Invert wedge-1:1']:disabled")

    page.press("Mute all")
    page.press("Mute now")
    page.shows("nav .count.muted", "6")
    page.type("[aria-label='Find receivers']", "-2")
    page.press("Unmute these")
    page.press("Unmute now")
    page.shows("#news", "Unmute every output of *-2*: acknowledged")
    assert having(api, muted=True) == ["wedge-1:1", "wedge-1:2", "wedge-1:3"]
    assert page.run(IS_IN_SIGHT, page.find("#news")) and page.run(TOO_WIDE) == []

    page.go("devices/box")
    page.shows("#inputs tr", "unroutedCLIP")
    page.go("devices")
    page.find(".inventory summary").click()
    page.shows("#inventory", "wedge-2")
    assert page.run(TOO_WIDE) == []
    assert not [each["message"] for each in page.driver.get_log("browser") if each["source"] != "network"]


def test_a_rack_is_not_made_a_grandmaster_in_place_and_keeps_its_output_alarms(tmp_path):
    show = SHOW.replace(', wav = "levels.wav"', "").replace('"wedge-{1..2}"', '"wedge-1"')
    with running("up", as_file(show, tmp_path / "show.toml")) as plant:
        api = Api(plant.status()["controllers"][0]["api"])
        eventually(api.is_settled)
        assert plant.ask("output", "watch", "wedge-1:1", "--silence", "30s", "--wait", PATIENCE_S).returncode == 0
        assert having(api, silence_alarm_s=30) == ["wedge-1:1"]
        edited = as_file(show.replace("outputs = 3", "outputs = 3, grandmaster = true"), tmp_path / "show.toml")
        applied = plant.ask("show", "apply", edited, "--remove-routes", "--wait", PATIENCE_S)
        assert applied.returncode == 2 and "a change of `grandmaster`" in applied.stdout + applied.stderr, applied
        assert having(api, silence_alarm_s=30) == ["wedge-1:1"]
