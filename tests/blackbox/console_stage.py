"""A small stage with a console open on it, which the tests of one module share."""

import pytest
from browser import chromium
from live import eventually, running
from patching import Api
from product import as_file
from test_console_handling import BE_PATIENT

SHOW = """
name = "Small stage"
switch = [{ name = "core", zone = "foh" }, { name = "field", zone = "field", uplink = "core" }]
grandmaster = [{ name = ["gm-main", "gm-backup"], switch = "core", priority1 = [100, 110] }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = ["box-vocals", "box-drums"], kind = "stage-box", switch = "core", outputs = 2 },
  { name = "desk", kind = "console", switch = "core", outputs = 8 },
  { name = "bar-amp", kind = "amplifier", switch = "core", outputs = 4 },
  { name = "box-field", kind = "stage-box", switch = "field", outputs = 2 },
  { name = "wedge-{1..2}", kind = "amplifier", switch = "field", outputs = 4 },
]
stream = [
  { name = ["lead-vocal", "drums", "crowd"], from = ["box-vocals", "box-drums", "box-field"], channels = [1, 2, 2] },
  { name = ["main", "bar"], from = "desk", channels = 2 },
]
route = [
  { stream = ["lead-vocal", "drums"], to = "desk" },
  { stream = "main", to = "wedge-1" },
  { stream = "crowd", to = "wedge-2" },
  { stream = "bar", to = "bar-amp" },
]
"""


@pytest.fixture(scope="module")
def stage(tmp_path_factory):
    folder = tmp_path_factory.mktemp("stage")
    with running("up", as_file(SHOW, folder / "show.toml"), "--disks", folder / "disks") as plant, chromium() as page:
        api = Api(plant.status()["controllers"][0]["api"])
        eventually(api.is_settled)
        yield plant, api, page


def has_recovered(health):
    """A cut cable cannot be mended, so that stays."""
    return health["verdict"] in ("protected", "unprotected") and all(each["cause"] == "cable-cut" and not each["clearing"] for each in health["alarms"])


@pytest.fixture(name="plant")
def stage_plant(stage):
    return stage[0]


@pytest.fixture(name="api")
def stage_api(stage):
    api = stage[1]
    eventually(lambda: has_recovered(api.get("/health")), 40)
    return api


@pytest.fixture(name="page")
def stage_page(stage, api):
    page = stage[2]
    page.resize(1440, 900)
    page.open(api.address.geturl())
    be_patient(page)
    yield page
    assert not [each["message"] for each in page.driver.get_log("browser") if each["source"] != "network"]


def be_patient(page):
    page.find("main > *")
    page.run(BE_PATIENT)
    page.find("main:not(.stale)")


def set_outputs(api, receiver, **edit):
    answer = api.send("POST", "/outputs?wait_ms=10000", {"edits": [{"receiver": receiver, **edit}]})
    assert answer.json["outcome"] == "acknowledged"
