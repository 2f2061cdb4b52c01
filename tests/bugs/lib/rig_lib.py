"""A small rig in lockstep, inside operator_lib's namespaces, to compare `what-if` with the fault itself."""
import json
import subprocess
import time

import operator_lib
from operator_lib import CORVANE, running, soon, tool, write

SHOW = """name = "Tour"
latency = "20ms"
switch = [{ name = "core" }, { name = "foh", uplink = "core" },
          { name = "stage-red", network = "red", uplink = "core-red", ptp = "%s" }, { name = "stage-blue", network = "blue", uplink = "core-blue" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "desk", kind = "console", switch = "foh" },
          { name = "amp", kind = "amplifier", red = "stage-red", blue = "stage-blue", mute_when_unlocked = true }]
stream = [{ name = "mix", from = "desk", channels = 1 }]
route = [{ stream = "mix", to = "amp" }]
"""


def status():
    code, said = tool("status", "--json")
    return json.loads(said) if code == 0 else {"running_s": 0, "nodes": []}


def state_of(name):
    return next(((it["clock"] or {}).get("state") for it in status()["nodes"] if it["name"] == name), None)


def let_pass(seconds):
    """Of the rig's own time."""
    end = status()["running_s"] + seconds
    assert soon(lambda: status()["running_s"] >= end, 120), "the rig is too slow"


def up(show):
    operator_lib.ip("control", "link set lo up")
    write("show.toml", show)
    running["rig"] = subprocess.Popen([CORVANE, "up", "show.toml", "--lockstep"], stdout=open("rig.log", "w"), stderr=subprocess.STDOUT)
    assert soon(lambda: state_of("amp") == "locked", 120), "no lock"
    let_pass(6)


def fault(*words):
    code, said = tool("fault", *words)
    assert code == 0, said


def foretold_and_real(*words):
    print(tool("status")[1].partition("\n\n")[0], tool("what-if", *words)[1], sep="\n")
    forecast = json.loads(tool("what-if", *words, "--json")[1])
    fault(*words)
    let_pass(8)
    time.sleep(1)
    print(tool("status")[1].partition("\n\n")[0])
    return forecast, state_of("amp")
