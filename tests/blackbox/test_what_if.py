"""`what-if`, the map and the shelf, against one rig in which a blue trunk is cut already."""

import json

import pytest
from browser import chromium
from live import PATIENCE_S, eventually, rig_module, running
from patching import Api
from product import as_file
from selenium.webdriver.support.select import Select

pytestmark = rig_module("what-if")

SHOW = """
switch = [{ name = "core", zone = "foh" }, { name = "field", zone = "King's field", uplink = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = "box", kind = "stage-box", switch = "core" },
  { name = "wedge", kind = "amplifier", switch = "core" },
  { name = "array-{1,2}", kind = "amplifier", switch = "field" },
]
stream = [{ name = "main", from = "box" }]
route = [{ stream = "main", to = ["wedge", "array-*"] }]
"""
CUT = "cable-cut field-blue.up"


@pytest.fixture(scope="module")
def plant(tmp_path_factory):
    folder = tmp_path_factory.mktemp("what-if")
    with running("up", as_file(SHOW, folder / "show.toml"), "--disks", folder / "disks", "--voters", "few") as plant:
        eventually(api_of(plant).is_settled)
        plant.fault("cut", "link=field-blue.up", "carrier_down=true")
        yield plant


@pytest.fixture(autouse=True)
def only_that_cut(plant):
    eventually(lambda: set(alarms(plant)) == {CUT, "no-backup"} and alarms(plant)[CUT]["severity"] == "unprotected")
    calm = {"protected": 1, "unprotected": 2, "failing": 0, "pending": 0}
    eventually(lambda: api_of(plant).get("/health")["routes"] == calm)


@pytest.fixture(scope="module")
def page():
    with chromium() as page:
        yield page
        assert not [each["message"] for each in page.driver.get_log("browser") if each["source"] != "network"]


def api_of(plant):
    return Api(plant.status()["controllers"][0]["api"])


def ask(plant, *words):
    done = plant.ask(*words, "--wait", PATIENCE_S)
    assert done.returncode == 0, done.stderr
    return done.stdout


def alarms(plant):
    return {alarm["key"]: alarm for alarm in json.loads(ask(plant, "alarm", "list", "--json"))["alarms"]}


def named(plant, *words):
    lists = json.loads(ask(plant, "what-if", "--json", *words))
    keys = ("silent", "uncertain", "gaps", "unprotected", "unlocked")
    return {key: [each.get("receiver") or each["node"] for each in lists[key]] for key in keys if lists[key]}


def test_what_if_knows_what_is_broken_now_and_breaks_nothing(plant):
    arrays = ["array-1", "array-2"]
    assert named(plant, "cut", "link=field-red.up", "for=5s") == {"silent": arrays, "unlocked": arrays}
    assert named(plant, "cut", "link=box.red") == {"silent": arrays, "unprotected": ["wedge"]}
    assert named(plant, "cut", "link=box.blue", "cut", "link=wedge.red") == {"silent": ["wedge"]}
    assert named(plant, "power-off", "zone=King's field") == {"silent": arrays}
    assert named(plant, "power-off", "role=grandmaster") == {"unlocked": ["box", "wedge", *arrays]}
    assert ask(plant, "what-if", "power-off", "node=field-blue").startswith("Nothing would go silent.\n")
    told = ask(plant, "what-if", "cut", "link=array-2.red")
    assert told.startswith("1 route would go silent.") and "array-2:1-2" in told and "blue is down already" in told
    assert plant.harmed() == []


@pytest.mark.parametrize(
    "words, why",
    [
        ("cut link=feild-red.up", 'did you mean "field-red.up"'),
        ("cut wedge", "write node=wedge"),
        ("power-of node=box", 'did you mean "power-off"'),
        ("power-off role=device pick=any", "a draw cannot be foreseen"),
        ("cut node=box " * 40, "at most 64 words"),
    ],
    ids=lambda text: text[:20],
)
def test_a_mistake_is_named(plant, words, why):
    done = plant.ask("what-if", *words.split(), "--wait", PATIENCE_S)
    assert done.returncode == 2 and why in done.stderr


@pytest.mark.parametrize("size", [(1440, 900), (390, 720)], ids=["desk", "phone"])
def test_the_map_gives_the_commands_answer(plant, page, size):
    page.resize(*size)
    page.open(api_of(plant).address.geturl() + "/#map")
    page.shows(".rack", "blue uplink cut")
    for press, words in [
        ("Switch off zone King's field?", ["power-off", "zone=King*"]),
        ("Switch off box?", ["power-off", "node=box"]),
        ("Its blue cable", ["cut", "link=box.blue"]),
        ("And also…", ["cut", "link=box.blue"]),
        ("Unplug field-red.up?", ["cut", "link=box.blue", "cut", "link=field-red.up"]),
    ]:
        page.press(press)
        summary = ask(plant, "what-if", *words).splitlines()[0]
        page.until(lambda: page.texts("#forecast") == [summary])
    assert page.texts("#silent a") == page.texts("#trees .chip.filled.failing") == ["array-1", "array-2"]
    assert page.run("const main = document.querySelector('main'); return main.scrollWidth <= main.clientWidth")


def test_the_console_shelves_an_alarm_and_the_verdict_stands(plant, page):
    page.open(api_of(plant).address.geturl() + "/#alarms")
    Select(page.find(f"[aria-label='How long to shelve {CUT}']:enabled")).select_by_value("1h")
    page.press(f"Shelve {CUT}")
    page.shows("#shelved", "Cable field-blue.up is cut")
    page.until(lambda: (page.texts(".count"), page.texts("#verdict")) == (["1"], ["Unprotected"]))
    page.press("Unshelve")
    page.until(lambda: page.texts(".count") == ["2"])


def test_a_shelving_ends_by_itself_and_a_late_copy_does_not_renew_it(plant):
    assert "Add a second grandmaster" in ask(plant, "alarm", "list")
    ask(plant, "alarm", "shelve", "no-backup", "--for", "1s")
    eventually(lambda: not alarms(plant)["no-backup"]["shelved"])
    for words in (("shelve", "no-*", "--id", "first"), ("unshelve", "*"), ("shelve", "no-*", "--id", "first")):
        ask(plant, "alarm", *words)
    assert not alarms(plant)["no-backup"]["shelved"]
    assert plant.ask("alarm", "shelve", "skew red", "--wait", PATIENCE_S).returncode == 2


def test_a_shelving_outlives_the_controller_and_ends_when_the_alarm_gets_worse(plant):
    ask(plant, "alarm", "shelve", CUT, "--who", "anna")
    plant.fault("power-off", "role=controller", "for=1s")
    eventually(lambda: alarms(plant).get(CUT, {}).get("shelved"))
    assert alarms(plant)[CUT]["shelved"]["who"] == "anna"
    plant.fault("cut", "link=array-1.red")
    eventually(lambda: alarms(plant)[CUT]["severity"] == "failing")
    assert not alarms(plant)[CUT]["shelved"]
