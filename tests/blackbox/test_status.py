"""What the command line tells a crew: the verdict and its exit code, named nodes, and times of day."""

import datetime
import re

import pytest
from guests import GEAR, HOSTS
from live import PATIENCE_S, eventually, running
from patching import SHOW, apis_of
from product import as_file, corvane

in_one_rig = pytest.mark.xdist_group("status")


@pytest.fixture(scope="module")
def plant(tmp_path_factory):
    text = "time_zone_minutes = 120\n" + SHOW.replace("CONTROLLERS", '"control"')
    with running("up", as_file(text, tmp_path_factory.mktemp("status") / "show.toml")) as plant:
        eventually(apis_of(plant)["control"].is_settled)
        yield plant


@pytest.fixture
def api(plant):
    return apis_of(plant)["control"]


def status_of(api, *words):
    return corvane("status", *words, "--controller", api.address.geturl())


def saying(text, command):
    return eventually(lambda: text in (done := command()).stdout + done.stderr and done)


@pytest.mark.rig
@in_one_rig
def test_commands_replies_and_logs_have_the_time_of_the_crews_watches(plant, api):
    cue = ("route", "add", "keys", "wedge-1", "--at", "12:30", "--id", "cue", "--wait", 0)
    assert "switching at 12:30:00.000" in eventually(
        lambda: "switching" in (said := plant.ask(*cue).stdout) and "UTC" not in said and said
    )
    assert api.get("/armed")["changes"][0]["at"] == "2027-01-15T10:30:37.000000000Z"
    assert "2027-01-15 12:30:00.000" in plant.ask("armed", "list", "--wait", PATIENCE_S).stdout
    assert plant.ask("armed", "withdraw", "cue", "--wait", PATIENCE_S).returncode == 0

    def on_watches(entry):
        return datetime.datetime.fromisoformat(entry["time"][:19]) + datetime.timedelta(hours=2, seconds=-37)

    assert str(on_watches(api.get("/log")["entries"][-1])) in plant.ask("log", "--wait", PATIENCE_S).stdout
    entry = api.get("/show-log")["entries"][-1]
    assert re.fullmatch(on_watches(entry).isoformat() + r"\.\d{3}\+02:00", entry["local_time"])


def test_a_nodes_log_is_in_the_shows_time_zone_and_not_the_machines(hall, monkeypatch):
    monkeypatch.setenv("TZ", "PST8")
    began = datetime.datetime.now(datetime.timezone(datetime.timedelta(minutes=330)))
    show = as_file("time_zone_minutes = 330\n" + GEAR, hall.folder / "show.toml")
    node = hall.add_machine("amp", HOSTS["amp"]).start_node("device", show)
    node.await_line("red is")
    hours, minutes = map(int, re.search(r"(\d\d):(\d\d):\d\d\.\d+ info amp", node.log.read_text()).groups())
    assert (60 * (hours - began.hour) + minutes - began.minute) % (24 * 60) < 15


@pytest.mark.rig
@in_one_rig
def test_a_controller_is_asked_about_the_named_nodes_only(api):
    said = saying("RECEIVER", lambda: status_of(api, "arr*")).stdout
    assert re.search(r"^array +locked", said, re.M) and re.search(r"^array +1-2 +main .* acknowledged", said, re.M)
    assert not re.search(r"^(box|wedge)", said, re.M)
    assert saying('did you mean "array"', lambda: status_of(api, "aray")).returncode == 2


@pytest.mark.rig
@in_one_rig
def test_status_exits_1_while_it_says_failing(plant, api):
    assert saying("PROTECTED", lambda: plant.ask("status")).returncode == 0
    plant.fault("power-off", "node=box")
    assert saying("FAILING", lambda: plant.ask("status")).returncode == 1
    assert saying("FAILING", lambda: status_of(api)).returncode == 1
    assert saying('"verdict": "failing"', lambda: status_of(api, "--json")).returncode == 1
