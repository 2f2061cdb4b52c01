"""A rig of two zones, with one route and an idle wedge."""

import pytest
from live import eventually, running
from patching import apis_of
from product import as_file

SHOW = """
name = "Field"
switch = [{ name = "core", zone = "foh" }, { name = "field", zone = "field", uplink = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = ["box", "guest"], kind = "stage-box", switch = "core" },
  { name = "wedge", kind = "amplifier", switch = "core", outputs = 4, delay_samples = 0 },
  { name = ["array", "sub"], kind = "amplifier", switch = "field" },
]
stream = [{ name = "main", from = "box" }, { name = "keys", from = "guest" }]
route = [{ stream = "main", to = "array" }]
"""


@pytest.fixture(name="plant")
def field_plant(tmp_path):
    with running("up", as_file(SHOW, tmp_path / "show.toml"), "--disks", tmp_path / "disks") as plant:
        eventually(apis_of(plant)["control"].is_settled)
        yield plant


@pytest.fixture(name="api")
def field_api(plant):
    return apis_of(plant)["control"]


def switch_off(plant, node):
    plant.fault("power-off", f"node={node}")
    eventually(lambda: plant.node(node)["power"] == "off")
