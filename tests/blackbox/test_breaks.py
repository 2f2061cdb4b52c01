"""`corvane report`, and the console's page of it: why the sound broke."""

import json
import time
from datetime import datetime, timedelta
from pathlib import Path

import live
import pytest
from browser import Keys, chromium
from live import PATIENCE_S, eventually, running
from pace import CONTENT
from patching import apis_of, ask, patchable, show_file
from product import as_file, key_file
from test_installed_rehearsal import installed_plant

MARKUP = "<img src=x onerror=window.harmed=1> Бóчка"
SAMPLE = Path(__file__).parents[1] / "samples" / "breaks"

# The desk's sound crosses the `field` switches to reach the tower, and no other fault shares a cable with that.
SHOW = """
name = "Two stages"
switch = [{ name = "core" }, { name = ["stage", "field"], uplink = "core" }, { name = "far", uplink = "field" }]
grandmaster = [{ name = ["gm", "gm-2"], switch = "core", priority1 = [100, 110] }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = "desk", kind = "console", switch = "core" },
  { name = ["array", "wedge"], kind = "amplifier", switch = "stage", outputs = 2 },
  { name = "tower", kind = "amplifier", switch = "far", outputs = 2 },
]
stream = [{ name = "main", from = "desk" }]
route = [{ stream = "main", to = ["array", "wedge", "tower"] }]
"""


def report(plant, *options):
    return json.loads(ask(plant, "report", "--json", *options))


def faults(entries):
    return [(it["cause"], it["names"], sorted({each["receiver"] for each in it["outputs"]})) for it in entries]


def when(entry):
    return datetime.fromisoformat(entry["local_time"])


def test_installed_nodes_list_each_of_four_faults_once_with_its_cause_after_the_controller_has_restarted(tmp_path):
    """On the wall clock, the host's stalls are breaks too. So each fault is looked for among the entries of its own time."""
    latency_s = CONTENT.latency_ms / 1000
    with installed_plant("up", as_file(SHOW, tmp_path / "show.toml"), "--disks", tmp_path / "disks") as plant:

        def play_on():
            """Until every rack has played for 3 s more."""
            for rack in ("array", "wedge", "tower"):
                CONTENT.wait_for(lambda: (plant.route_to(rack) or {}).get("played"), PATIENCE_S)
            begun = {rack: plant.route_to(rack)["played"] for rack in ("array", "wedge", "tower")}
            CONTENT.wait_for(lambda: all(plant.route_to(rack)["played"] > count + 3000 for rack, count in begun.items()), PATIENCE_S)

        def cause(seconds, *words):
            plant.fault(*words, f"for={seconds}s")
            time.sleep(seconds + latency_s)
            play_on()

        play_on()
        ask(plant, "label", "wedge:1", "Singer")
        cause(latency_s + 0.5, "freeze", "node=desk")
        cause(2, "loss", "link=wedge.*", "share=0.2")
        ask(plant, "label", "wedge:1", "Drummer")
        cause(2, "power-off", "node=field-*")
        cause(2, "power-off", "node=array")
        before = report(plant)["entries"]
        cause(0.5, "power-off", "node=control")
        entries = report(plant)["entries"]

        expected = [
            ("sender", ["desk"], ["array", "tower", "wedge"]),
            ("cable", ["wedge.blue", "wedge.red"], ["wedge"]),
            ("cable", ["field-blue", "field-red"], ["tower"]),
            ("receiver", ["array"], ["array"]),
        ]
        lengths_s = [(0.4, latency_s + 0.6), (1.5, 2.5), (1.9, 3.5), (2, 8)]
        found = [
            [it for it in entries if faults([it]) == [fault] and least <= it["length_ms"] / 1000 <= most]
            for fault, (least, most) in zip(expected, lengths_s)
        ]
        assert [len(each) for each in found] == [1, 1, 1, 1], ask(plant, "report")
        stall, cable, switches, restart = (each[0] for each in found)
        assert when(stall) < when(cable) < when(switches) < when(restart)
        assert [it for it in faults(entries) if it[0] == "cable"] == expected[1:3]
        assert cable["gaps"] > 20 and cable["outputs"][0]["labels"] == ["Singer"]
        assert faults(entries)[: len(before)] == faults(before)


def breaks_of(api):
    return [it for it in api.get("/report")["entries"] if "confirmed" not in it["summary"]]


def cut_the_array(plant, api):
    count = len(breaks_of(api))
    plant.fault("cut", "node=array", "for=400ms")
    return eventually(lambda: [it for it in breaks_of(api)[count:] if it["cause"] == "cable" and not it["ongoing"] and it["length_ms"] > 390])[0]


@pytest.mark.rig
def test_the_command_gives_times_outputs_margins_and_one_page(tmp_path):
    with patchable(tmp_path) as (plant, api):
        assert "No breaks in the sound" in eventually(lambda: "from" in (text := ask(plant, "report")) and text)
        ask(plant, "label", "array:1", MARKUP)
        entry = cut_the_array(plant, api)
        ask(plant, "output", "mute", "array:2")
        eventually(lambda: [it["cause"] for it in breaks_of(api)] == ["cable", "command"])

        text = ask(plant, "report")
        assert f"{entry['local_time'][11:21]}" in text and "Cables array.blue and array.red carried none of the sound." in text
        assert f"array:1-2 ({MARKUP}) from main: 40" in text and "and going on" in text

        def causes(**times):
            options = [word for end, it in times.items() for word in (f"--{end.strip('_')}", it.strftime("%H:%M:%S.%f"))]
            return [it["cause"] for it in report(plant, *options)["entries"]]

        ended = when(entry) + timedelta(milliseconds=entry["length_ms"] + 10)
        assert causes(from_=ended) == ["command"] and causes(to=ended) == ["cable"]
        assert causes(from_=when(entry) - timedelta(hours=23), to=ended) == ["cable"]
        assert "time of day" in ask(plant, "report", "--from", "teatime", code=2)
        assert "before" in ask(plant, "report", "--from", "2027-01-02T10:00", "--to", "2027-01-01T10:00", code=2)

        [route] = eventually(lambda: [it for it in report(plant)["margins"] if it["histogram"] and it["seconds_with_gaps"]])
        lowest = route["histogram"][-1]
        assert route["stream"] == "main" and lowest["margin_ms"] <= route["least_margin_ms"] < route["latency_ms"]
        assert lowest["margin_ms"] + lowest["latency_ms"] == route["latency_ms"]
        assert "NEEDS" in ask(plant, "report", "--margins", "arr*") and "NEEDS" not in ask(plant, "report", "--margins", "wedge-*")

        ask(plant, "report", "--html", tmp_path / "night.html")
        assert api.send("GET", "/report.html").status == 200
    with chromium() as page:
        page.driver.get((tmp_path / "night.html").as_uri())
        assert page.texts(".entry b") == ["cable", "command"] and MARKUP in page.texts("#breaks details td")[0]
        assert page.texts("#margins .bars span") and not page.run("return window.harmed")
        assert page.run("return performance.getEntriesByType('resource').length") == 0


@pytest.mark.rig
@pytest.mark.parametrize("size", [(1440, 900), (390, 844)], ids=["desk", "phone"])
def test_the_console_lists_a_break_as_it_happens_finds_it_by_label_and_exports_it(tmp_path, size):
    with patchable(tmp_path) as (plant, api), chromium(*size) as page:
        page.driver.execute_cdp_cmd("Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(tmp_path)})
        ask(plant, "label", "array:1", MARKUP)
        page.open(api.address.geturl())
        page.find("main > *")
        page.go("report")
        page.shows(".empty", "No breaks.")
        entry = cut_the_array(plant, api)
        page.shows(".break", "Cables array.blue and array.red carried none of the sound.")
        page.shows(".break li", MARKUP)
        page.shows(".break time", entry["local_time"][11:19])
        page.shows("#margins .histogram", "the least margin was")
        assert page.run("const main = document.querySelector('main'); return main.scrollWidth <= main.clientWidth")

        page.type("[type=search]", "no such label")
        page.shows(".empty", "No break matches.")
        page.type("[type=search]", Keys.CONTROL, "a", Keys.NULL, "бoЧКА")
        page.shows(".break li", "array:1–2")
        page.press("Export as one page")
        file = tmp_path / "Rehearsal room-report.html"
        eventually(lambda: file.exists() and "array.red" in file.read_text())

        page.type("#from", "teatime", Keys.ENTER)
        page.shows("#mistake", "time of day")
        assert not page.run("return window.harmed")


@pytest.mark.rig
def test_a_standby_that_takes_over_has_the_report_though_the_racks_have_restarted(tmp_path):
    with running("up", show_file(tmp_path, ("one", "two")), "--disks", tmp_path / "disks", "--key", key_file(tmp_path)) as plant:
        apis = apis_of(plant)
        leader = eventually(lambda: next((name for name, api in apis.items() if api.is_settled()), None), 60)
        entry = cut_the_array(plant, apis[leader])
        live.sleep(3)
        plant.fault("power-off", f"node={leader}")
        plant.fault("power-off", "node=array", "for=100ms", "disk=empty")
        del apis[leader]
        [other] = apis.values()
        eventually(other.is_settled, 60)
        eventually(lambda: [it["cause"] for it in breaks_of(other)] == ["cable", "receiver"], explain=lambda: breaks_of(other))
        kept = breaks_of(other)[0]
        assert faults([kept]) == faults([entry]) and abs(when(kept) - when(entry)) < timedelta(milliseconds=100)


@pytest.mark.rig
def test_a_backup_brings_the_report_to_blank_boxes_once_and_a_restore_erases_no_later_break(tmp_path):
    file = tmp_path / "friday.backup"
    (tmp_path / "old").mkdir()
    with patchable(tmp_path / "old") as (plant, api):
        ask(plant, "label", "array:1", "Left")
        first = cut_the_array(plant, api)
        ask(plant, "backup", file)
        live.sleep(11)
        cut_the_array(plant, api)
        ask(plant, "restore", file)
        assert faults(breaks_of(api)) == faults([first, first])
    with patchable(tmp_path) as (plant, api):
        for _ in range(2):
            ask(plant, "restore", file)
            [entry] = [it for it in breaks_of(api) if it["cause"] == "cable"]
            assert entry["outputs"][0]["labels"] == ["Left"] and faults([entry]) == faults([first])


@pytest.mark.rig
@pytest.mark.parametrize("source", ["store", "backup"])
def test_a_recorded_log_of_breaks_is_read(tmp_path, source):
    if source == "store":
        (tmp_path / "disks").mkdir()
        (tmp_path / "disks" / "control.db").write_bytes((SAMPLE / "control.db").read_bytes())
    with running("up", show_file(tmp_path), "--disks", tmp_path / "disks") as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        if source == "backup":
            ask(plant, "restore", SAMPLE / "room.backup")
        listed = faults(breaks_of(api))
        assert ("cable", ["array.blue", "array.red"], ["array"]) in listed and ("sender", ["box"], ["array"]) in listed
