#!/usr/bin/python3
"""A large edit of any show, and a scenario that makes it in mid-show.

    tests/blackbox/show_edits.py SHOW DIR      writes DIR/edited.toml and DIR/scenario.toml
"""

import datetime
import json
import sys
import tomllib
from pathlib import Path

from product import corvane

SCENARIO = """\
# The show is edited, a stage box is replaced and the keys are changed, with a route and a scene that must outlive it all.
duration = "20s"
event = [
  {{ at = "5s", do = "add-route", node = "{receiver}" }},
  {{ at = "6s", do = "save-scene", scene = "before" }},
  {{ at = "8s", do = "apply-show", file = "edited.toml" }},
  {{ at = "11s", for = "1s", do = "power-off", node = "{box}", spare = "spare-box" }},
  {{ at = "13s", do = "replace", node = "{box}" }},
  {{ at = "16s", do = "change-keys" }},
]
"""

# The keys that refer to a node, in each kind of block.
REFERENCES = {"stream": ("from",), "route": ("to",), "switch": ("uplink",)}
REFERENCES |= {host: ("red", "blue") for host in ("device", "grandmaster", "controller", "wall")}


def spread(items, count):
    return [items[index * len(items) // count] for index in range(count)]


class ShowFile:
    """A show in listed form, with a block for each thing."""

    def __init__(self, path):
        listed = corvane("plan", path, "--listed")
        assert listed.returncode == 0, listed.stderr
        self.keys = tomllib.loads(listed.stdout)

    def devices(self, kind):
        return [device for device in self.keys["device"] if device["kind"] == kind]

    def rename(self, kind, block, name):
        was = block["was"] = block["name"]
        block["name"] = name
        for other_kind, keys in ({"route": ("stream",)} if kind == "stream" else REFERENCES).items():
            for other in self.keys.get(other_kind, []):
                other.update({key: name for key in keys if other.get(key) == was})
        for link in self.keys["link"] if kind != "stream" else []:
            node, _, end = link["name"].rpartition(".")
            link["name"] = f"{name if node == was else node}.{end}"

    def save(self, path):
        def lines(table):
            text = lambda value: value.isoformat() if isinstance(value, datetime.datetime) else json.dumps(value)
            return "".join(f"{key} = {text(value)}\n" for key, value in table.items() if not isinstance(value, list))

        blocks = [(kind, each) for kind, value in self.keys.items() if isinstance(value, list) for each in value]
        path.write_text(lines(self.keys) + "".join(f"\n[[{kind}]]\n{lines(block)}" for kind, block in blocks))
        return path


def write_edit(show, folder, devices=20, streams=30, renames=50):
    """Returns the scenario's path, and the name of the stage box that it replaces. What is new comes first in each list."""
    file = ShowFile(show)
    box, receiver = file.devices("stage-box")[0], file.devices("amplifier")[0]["name"]
    scenario = SCENARIO.format(box=box["name"], receiver=receiver)

    others = [device for device in file.keys["device"] if device is not box]
    renamed = [("switch", each) for each in spread(file.keys["switch"], renames // 10)]
    renamed += [("device", each) for each in spread(others, renames * 4 // 10)]
    renamed += [("stream", each) for each in spread(file.keys["stream"], renames - len(renamed))]
    for kind, block in renamed:
        if "was" not in block:  # a small show has too few things, so some are drawn twice
            file.rename(kind, block, "new-" + block["name"])

    guests = [
        {"name": f"guest-{number}", "kind": "console", "red": beside["red"], "blue": beside["blue"], "outputs": 8}
        for number, beside in enumerate(spread(others, devices), 1)
    ]
    senders = guests + spread(file.devices("console"), streams - devices)
    feeds = [{"name": f"feed-{number}", "from": sender["name"], "channels": 2} for number, sender in enumerate(senders, 1)]
    file.keys["route"] += [
        {"stream": feed["name"], "to": guests[(index + 1) % devices]["name"]} for index, feed in enumerate(feeds)
    ]
    file.keys["device"][:0], file.keys["stream"][:0] = guests, feeds

    folder.mkdir(parents=True, exist_ok=True)
    file.save(folder / "edited.toml")
    (folder / "scenario.toml").write_text(scenario)
    return folder / "scenario.toml", box["name"]


if __name__ == "__main__":
    write_edit(Path(sys.argv[1]), Path(sys.argv[2]))
