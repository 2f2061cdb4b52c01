"""Watching a plant without the console: Prometheus, the show log and the terminal."""

import json
import re
import subprocess
import urllib.request

import pytest
from live import eventually, rig_module, sleep
from patching import patchable
from product import CORVANE, REPOSITORY, corvane

pytestmark = rig_module("monitoring")


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("room")


@pytest.fixture(scope="module")
def room(folder):
    with patchable(folder) as both:
        yield both


def promtool(*words, **options):
    done = subprocess.run(["promtool", *words], capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr


def test_promtool_accepts_the_example_alert_rules():
    promtool("check", "rules", REPOSITORY / "deploy" / "alerts.yml")


def test_the_metrics_pass_promtool_name_a_cut_cable_and_have_all_that_the_rules_use(room):
    plant, api = room

    def scrape():
        with urllib.request.urlopen(f"http://{api.address.netloc}/metrics") as answer:
            return answer.read().decode()

    eventually(lambda: 'corvane_show_verdict{verdict="protected"} 1' in scrape())
    plant.fault("cut", "link=array.blue", "for=3s")
    eventually(lambda: 'corvane_alarm{key="cable-cut array.blue"' in scrape())
    metrics = scrape()
    promtool("check", "metrics", input=metrics)
    rules = (REPOSITORY / "deploy" / "alerts.yml").read_text()
    assert all(f"# TYPE {name} " in metrics for name in re.findall(r"corvane_\w+", rules))


def test_the_show_log_keeps_its_past_and_gets_what_happened_while_the_controller_was_off(room, folder):
    plant, api = room
    before = api.get("/show-log")["entries"]
    plant.fault("power-off", "node=control")
    plant.fault("cut", "node=array", "for=300ms")
    sleep(1.5)
    plant.fault("power-on", "node=control")
    eventually(api.is_settled)

    entries = api.get("/show-log?last=5000")["entries"]
    assert before and entries[: len(before)] == before
    missed = sum(each["packets"] for each in entries[len(before) :] if each["kind"] == "gap" and each["device"] == "array")
    assert missed >= 290
    on_disk = [json.loads(line) for line in (folder / "disks" / "control.jsonl").read_text().splitlines()]
    assert on_disk[: len(before)] == before


def test_status_gives_the_verdict_and_the_alarms_of_a_rig_or_of_any_controller(room):
    plant, api = room
    plant.fault("cut", "link=array.red", "for=4s")
    eventually(lambda: "Cable array.red is cut" in plant.ask("status").stdout)
    said = corvane("status", "--controller", api.address.geturl()).stdout
    assert "1 unprotected" in said and "Cable array.red is cut. Only blue now carries 1 route to array." in said


def test_status_can_be_watched(room):
    command = [CORVANE, "status", "--watch", "--plant", str(room[0].launcher.pid)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as watcher:
        headlines = (line for line in watcher.stdout if "running for" in line)
        first, _, third = next(headlines), next(headlines), next(headlines)
        watcher.terminate()
    assert first != third
