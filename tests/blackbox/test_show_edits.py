"""A show is edited while it plays: by a scenario, and by `corvane show`. What the edit does not touch never stops."""

import contextlib
import http.client
import json
import subprocess
import time

import pytest
from forgery import SECOND, Forgery
from live import RIG, eventually, running, sleep
from patching import add, apis_of, patchable, playing, show_file
from product import CLUB, CORVANE, Run, as_file, rehearse
from show_edits import ShowFile, write_edit
from test_check import assert_names

STENHOLT = CLUB.with_name("stenholt.toml")
SMALL = {"devices": 3, "streams": 5, "renames": 10}
LARGE = {"devices": 20, "streams": 30, "renames": 50}


def records(run, node, *words):
    lines = (run.out / "evidence" / "nodes" / f"{node}.txt").read_text().splitlines()
    return [line.split() for line in lines if line.split()[1] in words]


def assert_only_the_replaced_box_is_missed(run, box, size):
    """By the receivers' own records, so that none of the checker's allowances plays a part."""
    run.assert_holds("play", "gaps", "ack", "keep")
    assert run.report["requests_acknowledged"] == run.report["requests"] == 4
    show = json.loads((run.out / "evidence" / "manifest.json").read_text())["show"]
    names = [node["name"] for node in show["nodes"]]
    of_box = {str(index) for index, stream in enumerate(show["streams"]) if names[stream["sender"]] == box}
    new_routes = 0
    for name in (node["name"] for node in show["nodes"] if node["role"] == "device" and node["name"] != box):
        after_the_patch = [each for each in records(run, name, "gap", "stopped", "started") if int(each[0]) > 7 * SECOND]
        if name.startswith("guest-"):
            new_routes += len({each[2] for each in records(run, name, "played") if int(each[0]) > 19 * SECOND})
        else:
            assert all(each[1] == "gap" and each[3] in of_box for each in after_the_patch), (name, after_the_patch)
    assert new_routes == size["streams"]
    assert any(int(each[0]) > 19 * SECOND for each in records(run, box, "captured"))


@pytest.mark.parametrize(
    "show, size, world",
    [
        pytest.param(CLUB, SMALL, ("--sim", "--latency-ms", 4), id="club-sim"),
        pytest.param(CLUB, SMALL, RIG, id="club-rig", marks=pytest.mark.rig),
        pytest.param(STENHOLT, LARGE, ("--sim", "--latency-ms", 4), id="stenholt-sim", marks=pytest.mark.soak),
        pytest.param(STENHOLT, LARGE, RIG, id="stenholt-rig", marks=[pytest.mark.rig, pytest.mark.soak]),
    ],
)
def test_an_edit_a_spare_and_new_keys_cost_no_other_route_a_sample(tmp_path, show, size, world):
    scenario, box = write_edit(show, tmp_path, **size)
    assert_only_the_replaced_box_is_missed(rehearse(tmp_path, show, scenario, "--voters", "few", *world), box, size)


# ---- The checker, on forged evidence

NO_DRUMS = (', "drums"], from = "box", channels = [2, 1, 2, 8]', '], from = "box", channels = [2, 1, 2]')
REMOVAL = """duration = "9s"
event = [
  { at = "3s", do = "add-route", node = "wedge-1", stream = "drums" },
  { at = "3s", do = "add-route", node = "wedge-2", stream = "keys" },
  { at = "5s", do = "apply-show", file = "edited.toml", remove_routes = true },
]"""


def edited(folder, *replacements):
    text = show_file(folder).read_text()
    for old, new in replacements:
        assert old in text
        text = text.replace(old, new)
    return as_file(text, folder / "edited.toml")


@pytest.fixture
def forged(tmp_path):
    edited(tmp_path, NO_DRUMS)
    honest = rehearse(tmp_path, show_file(tmp_path), REMOVAL, "--sim")
    honest.assert_holds("play", "ack", "keep")
    return Forgery(honest, tmp_path)


def test_an_apply_that_removes_a_route_without_being_told_to_breaks_keep(forged):
    forged.find("control", "request", 5)[0][3] = "apply"
    assert_names(forged, keep="wedge-1.*was not told to remove any")


def test_a_route_that_stops_at_an_apply_which_left_its_stream_alone_breaks_keep(forged):
    version = forged.find("control", "request", 5)[0][4]
    drums = [each["name"] for each in forged.manifest["show"]["streams"]].index("drums")
    forged.add("control", 5 * SECOND, "show-stream", version, drums, drums)
    assert_names(forged, keep="wedge-1.*drums.*route was not running", play="not running", gaps="fell silent")


def test_a_route_that_keeps_its_streams_old_format_after_an_apply_breaks_ack(tmp_path):
    edited(tmp_path, ("[2, 1, 2, 8]", "[2, 1, 4, 8]"))
    honest = rehearse(tmp_path, show_file(tmp_path), REMOVAL, "--sim")
    honest.assert_holds("play", "ack")
    forged = Forgery(honest, tmp_path)
    old = forged.find("wedge-2", "started", 3, 4)[0][4]
    forged.find("wedge-2", "started", 5)[0][4] = old
    assert_names(forged, ack="wedge-2.*had not begun", play="wedge-2", gaps="")


def test_a_route_that_falls_silent_when_its_stream_takes_an_unforeseen_form_breaks_ack(tmp_path):
    edited(tmp_path, ("[2, 1, 2, 8]", "[2, 1, 4, 8]"))
    forged = Forgery(rehearse(tmp_path, show_file(tmp_path), REMOVAL, "--sim"), tmp_path)
    form, unforeseen = forged.find("wedge-2", "started", 5)[0][4], 2**31 + 1
    [listed] = [record for record in forged.find("control", "show-stream", 5) if record[3] == form]
    listed[3] = unforeseen
    forged.add("control", listed[0], "show-form", unforeseen, 4)
    field = {"started": 4, "played": 4, "stats": 3, "gap": 3}
    forged.remove("wedge-2", [r for r in forged.records("wedge-2") if r[1] in field and r[field[r[1]]] == form])
    assert_names(forged, ack="wedge-2.*had not begun", gaps="wedge-2.*fell silent")


def test_a_route_that_plays_on_though_its_stream_was_removed_breaks_play(forged):
    forged.remove("wedge-1", forged.find("wedge-1", "stopped", 5))
    assert_names(forged, play="wedge-1.*taken away", ack="wedge-1", gaps="")


def test_an_output_that_changes_its_latency_one_sample_from_the_recorded_one_breaks_play(tmp_path):
    edited(tmp_path, ("switch = [", 'latency = "9ms"\nswitch = ['))
    honest = rehearse(tmp_path, show_file(tmp_path), REMOVAL, "--sim")
    honest.assert_holds("play", "align")
    forged = Forgery(honest, tmp_path)
    for reply in forged.find("control", "reply", 5):
        reply[-1] = int(reply[-1]) - 1
    assert_names(forged, play="latency of 4.00 ms, when the show's was 9.00 ms")


def test_wrong_content_from_a_file_that_has_lost_its_was_breaks_play_where_the_receiver_knows_of_the_rename(tmp_path):
    main = 'stream = [{ name = ["main", "vocal", "keys", "drums"], from = "box", channels = [2, 1, 2, 8] }'
    renamed = main.replace('"main"', '"spare"') + ', { name = "support", was = "main", from = "box" }'
    text = edited(tmp_path, (main, renamed), ('stream = "main"', 'stream = "support"')).read_text()
    as_file(text.replace('was = "main", from = "box" }', 'from = "box" }, { name = "main", from = "box" }'), tmp_path / "tidied.toml")
    night = """duration = "9s"
    event = [
      { at = "2s", do = "apply-show", file = "edited.toml" },
      { at = "5s", do = "power-off", node = "control" },
      { at = "6s", for = "100ms", do = "power-off", node = "box", show = "tidied.toml", disk = "empty" },
    ]"""
    honest = rehearse(tmp_path, show_file(tmp_path), night, "--sim")
    honest.assert_holds("play")
    forged = Forgery(honest, tmp_path)
    forged.find("array", "played", 5)[-1][6] = "wrong"
    assert_names(forged, play="array.*wrong content")


def test_a_box_with_no_time_after_losing_its_disk_breaks_status_unless_its_keys_were_retired(tmp_path):
    night = """duration = "20s"
event = [
  { at = "2s", do = "change-keys" },
  { at = "8s", do = "power-off", node = "control" },
  { at = "8s", for = "100ms", do = "power-off", node = "wedge-1", disk = "empty" },
]"""
    honest = rehearse(tmp_path, show_file(tmp_path), night, "--sim")
    honest.assert_holds("status")
    forged = Forgery(honest, tmp_path)
    forged.remove("control", forged.find("control", "keys-retired"))
    assert_names(forged, status="wedge-1")


# ---- The commands


@pytest.mark.rig
def test_a_controller_that_lost_its_store_answers_nothing_from_its_file(tmp_path):
    with running("up", show_file(tmp_path), "--out", tmp_path / "out") as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        patch = {"id": "before-the-rename", "edits": [add("keys", "wedge-2")]}
        assert api.send("POST", "/routes?wait_ms=30000", patch).status == 200
        piano = 'stream = [{ name = "piano", was = "keys", from = "box" }, '
        file = edited(tmp_path, (', "keys"', ""), ("[2, 1, 2, 8]", "[2, 1, 8]"), ("stream = [", piano))
        assert plant.ask("show", "apply", file).returncode == 0
        assert plant.ask("fault", "power-off", "node=control", "for=300ms", "disk=empty").returncode == 0

        def knows_the_show():
            with contextlib.suppress(OSError, http.client.HTTPException):
                answers = [api.send("GET", path) for path in ("/show", "/export", "/routes?stream=piano")]
                assert all(each.status in (409, 503) or b"piano" in each.body and each.status == 200 for each in answers[:2]), answers
                assert answers[2].status != 404
                diff = api.send("POST", "/show/diff", {"text": file.read_text()})
                assert diff.status == 503 or diff.json["changes"] == [], diff
                return all(each.status == 200 for each in answers)

        deadline = time.monotonic() + 120
        while not knows_the_show():  # without a pause, since the controller soon catches up
            assert time.monotonic() < deadline
        retry = lambda: api.send("POST", "/routes", patch).json["outcome"]
        eventually(lambda: retry() not in ("unavailable", "pending"))
        assert retry() == "acknowledged"


@pytest.mark.rig
def test_an_acknowledged_apply_stays_so_after_another_and_a_loss_of_the_store(tmp_path):
    with running("up", show_file(tmp_path)) as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)

        def apply(name, channels):
            text = edited(tmp_path, ("[2, 1, 2, 8]", f"[2, {channels}, 2, 8]")).read_text()
            with contextlib.suppress(OSError, http.client.HTTPException):
                outcome = api.send("PUT", "/show", {"id": name, "text": text}).json.get("outcome")
                return outcome not in ("unavailable", "pending") and outcome

        assert eventually(lambda: apply("first", 2)) == eventually(lambda: apply("second", 3)) == "acknowledged"
        plant.fault("power-off", "node=control", "for=300ms", "disk=empty")
        sleep(4)
        for name, channels in (("third", 4), ("first", 2), ("second", 3)):
            assert eventually(lambda: apply(name, channels)) == "acknowledged", name


@pytest.mark.rig
def test_the_crew_compares_applies_and_is_told_how_to_say_yes(tmp_path):
    with running("up", show_file(tmp_path), "--out", tmp_path / "out") as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        api.acknowledged(add("drums", "wedge-1"), add("keys", "wedge-2"))
        assert plant.ask("scene", "save", "one").returncode == 0
        version = api.get("/show")["version"]
        more = 'stream = [{ name = "click", from = "wedge-3" }, { name = "piano", was = "keys", from = "box" }, '
        file = edited(tmp_path, NO_DRUMS, (', "keys"', ""), ("stream = [", more))

        compared = plant.ask("show", "diff", file)
        lines = [" ".join(line.split()) for line in compared.stdout.splitlines()]
        assert compared.returncode == 0, compared.stderr
        assert {
            "remove stream drums 8 channels from box",
            "rename stream piano was keys",
            "add stream click 2 channels from wedge-3",
            "wedge-1 1-8 drums the live patch drums is removed",
            "wedge-1 1-8 drums scene one drums is removed",
        } <= set(lines), compared.stdout

        refused = plant.ask("show", "apply", file, "--remove-routes-of", "wedge-2")
        assert refused.returncode == 2 and f"corvane show apply {file} --remove-routes" in refused.stdout
        assert api.get("/show")["version"] == version

        applied = plant.ask("show", "apply", file, "--remove-routes")
        assert applied.returncode == 0, applied.stdout + applied.stderr
        assert api.routes() == {("array", 1, "main"), ("wedge-2", 1, "piano")}
        assert {each["name"] for each in api.get("/streams")["streams"]} == {"main", "vocal", "piano", "click"}
        assert "makes no change" in plant.ask("show", "diff", file).stdout

        api.acknowledged(add("click", "wedge-1"))
        eventually(lambda: len(playing(plant)) == 3 and api.get("/health")["verdict"] == "protected")
        assert not plant.harmed("array") and not plant.harmed("wedge-2")
        Run(tmp_path / "out", *plant.interrupt(), "").assert_holds("play", "ack", "keep")


@pytest.mark.rig
def test_the_latency_changes_only_if_every_receiver_with_routes_is_heard_or_said_to_be_off(tmp_path):
    with running("up", show_file(tmp_path), "--out", tmp_path / "out") as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        api.acknowledged(add("keys", "wedge-1"))
        version = api.get("/show")["version"]
        listed = ShowFile(show_file(tmp_path))
        listed.keys["latency"] = "19ms"
        file = listed.save(tmp_path / "slow.toml")

        assert plant.ask("fault", "power-off", "node=wedge-{1,2}").returncode == 0
        refused = plant.ask("show", "apply", file, "--remove-routes", "--wait", 60)
        assert refused.returncode == 2 and "wedge-1 cannot be heard" in refused.stdout + refused.stderr, refused
        assert "wedge-2" not in refused.stdout + refused.stderr  # it has no routes
        assert api.get("/show")["version"] == version

        plant.ask("show", "apply", file, "--switched-off", "wedge-1", "--wait", 5)
        eventually(lambda: api.get("/show")["version"] > version)


@pytest.mark.parametrize("ptp", ["transparent", "unaware"])
def test_a_change_of_keys_does_not_wait_for_switches_that_never_speak(tmp_path, ptp):
    show = f"""name = "Small"
        switch = [{{ name = "core", ptp = "{ptp}" }}]
        grandmaster = [{{ name = "gm", switch = "core" }}]
        controller = [{{ name = "control", switch = "core" }}]
        device = [{{ name = "desk", kind = "console", switch = "core" }}, {{ name = "amp", kind = "amplifier", switch = "core" }}]
        stream = [{{ name = "mix", from = "desk" }}]
        route = [{{ stream = "mix", to = "amp" }}]
    """
    run = rehearse(tmp_path, show, 'duration = "14s"\nevent = [{ at = "4s", do = "change-keys" }]', "--sim")
    run.assert_holds("play")
    assert Forgery(run, tmp_path).find("control", "keys-retired", 4, 8)


def test_a_rehearsals_latency_is_neither_exported_as_the_shows_nor_kept_for_a_night_in_lockstep(tmp_path):
    show = as_file('latency = "6ms"\nrehearsal_latency = "100ms"\n' + show_file(tmp_path).read_text(), tmp_path / "gig.toml")
    with running("up", show, "--disks", tmp_path / "disks", rig=()) as plant:
        exported = eventually(lambda: plant.ask("route", "export", "--unconfirmed", "--wait", 300).stdout)
        assert '\nlatency = "6ms"\nrehearsal_latency = "100ms"\n' in exported
        eventually(lambda: plant.ask("route", "add", "keys", "wedge-1", "--id", "once", "--wait", 300).returncode == 0)
        plant.interrupt()
    with running("up", show, "--disks", tmp_path / "disks", rig=("--lockstep",)) as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        assert api.routes("wedge-1") == {("wedge-1", 1, "keys")}
        edited = as_file(show.read_text().replace('"6ms"', '"8ms"'), tmp_path / "edited.toml")
        assert "latency from 6ms to 8ms" in plant.ask("show", "diff", edited, "--wait", 300).stdout


@pytest.mark.rig
def test_after_a_clean_stop_the_stores_file_alone_has_every_route(tmp_path):
    show = show_file(tmp_path)
    with running("up", show, "--store", tmp_path / "first.db") as plant:
        eventually(lambda: plant.ask("route", "add", "keys", "wedge-1", "--id", "once", "--wait", 300).returncode == 0)
        plant.interrupt()
    (tmp_path / "copy.db").write_bytes((tmp_path / "first.db").read_bytes())
    with running("up", show, "--store", tmp_path / "copy.db") as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        assert api.routes("wedge-1") == {("wedge-1", 1, "keys")}


def test_an_export_to_a_full_disk_is_an_error_and_no_crash(tmp_path):
    with patchable(tmp_path) as (plant, _), open("/dev/full", "w") as full:
        command = [CORVANE, "route", "export", "--plant", str(plant.launcher.pid), "--wait", "300"]
        done = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True)
        assert done.returncode == 2 and "cannot write" in done.stderr


def test_a_looser_latency_by_option_is_only_the_rehearsals(tmp_path):
    show = as_file('latency = "6ms"\n' + show_file(tmp_path).read_text(), tmp_path / "gig.toml")
    with running("up", show, "--disks", tmp_path / "disks", rig=("--latency-ms", "100")) as plant:
        exported = eventually(lambda: plant.ask("route", "export", "--unconfirmed", "--wait", 300).stdout)
        assert '\nlatency = "6ms"\nrehearsal_latency = "100ms"\n' in exported
        eventually(lambda: plant.ask("route", "add", "keys", "wedge-1", "--id", "once", "--wait", 300).returncode == 0)
        plant.interrupt()
    with running("up", show, "--disks", tmp_path / "disks", rig=("--lockstep",)) as plant:
        eventually(apis_of(plant)["control"].is_settled)
        edited = as_file(show.read_text().replace('"6ms"', '"8ms"'), tmp_path / "edited.toml")
        assert "latency from 6ms to 8ms" in plant.ask("show", "diff", edited, "--wait", 300).stdout


def test_a_short_listing_that_cannot_be_written_is_no_success(tmp_path):
    with patchable(tmp_path) as (plant, _), open("/dev/full", "w") as full:
        command = [CORVANE, "scene", "list", "--json", "--plant", str(plant.launcher.pid), "--wait", "300"]
        done = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True)
        assert done.returncode == 2 and "cannot write" in done.stderr
        command[1:3] = "scene", "save", "saved"
        assert subprocess.run(command, stdout=full).returncode == 0


def test_the_export_loads_after_a_run_at_more_than_the_rehearsal_latency(tmp_path):
    show = as_file('latency = "6ms"\nrehearsal_latency = "100ms"\n' + show_file(tmp_path).read_text(), tmp_path / "gig.toml")
    with running("up", show, rig=("--lockstep", "--latency-ms", "200")) as plant:
        exported = as_file(plant.ask("route", "export", "--wait", 300).stdout, tmp_path / "exported.toml")
    assert subprocess.run([CORVANE, "plan", exported], capture_output=True).returncode == 0


def test_a_rigs_status_calls_streams_by_their_present_names(tmp_path):
    with patchable(tmp_path) as (plant, _):
        exported = plant.ask("route", "export", "--wait", 300).stdout
        renamed = exported.replace('name = "main"', 'name = "house"\nwas = "main"').replace('stream = "main"', 'stream = "house"')
        assert plant.ask("show", "apply", as_file(renamed, tmp_path / "renamed.toml"), "--wait", 300).returncode == 0
        eventually(lambda: plant.route_to("array")["stream"] == "house", 2)


def test_a_rigs_status_has_an_added_stream_and_the_applied_latency_even_once_the_controller_is_off(tmp_path):
    with patchable(tmp_path) as (plant, _):
        text = show_file(tmp_path).read_text().replace("stream = [", 'stream = [{ name = "dj", from = "box" }, ')
        text = 'latency = "8ms"\n' + text.replace("route = [", 'route = [{ stream = "dj", to = "wedge-1" }, ')
        assert plant.ask("show", "apply", as_file(text, tmp_path / "later.toml"), "--wait", 300).returncode == 0
        plant.fault("power-off", "node=control")
        eventually(lambda: (plant.route_to("wedge-1") or {}).get("stream") == "dj" and plant.status()["latency_ms"] == 8, 2)
        assert plant.route_to("array")["stream"] == "main"


def test_an_apply_with_a_rehearsals_latency_option_leaves_the_written_latency(tmp_path):
    show = as_file('latency = "6ms"\n' + show_file(tmp_path).read_text(), tmp_path / "gig.toml")
    with running("up", show, rig=("--latency-ms", "300")) as plant:
        assert plant.ask("show", "apply", show, "--latency-ms", 300, "--wait", 300).returncode == 0
        assert '\nlatency = "6ms"\n' in plant.ask("route", "export", "--wait", 300).stdout


def test_a_file_that_needs_the_latency_option_can_be_applied_with_it(tmp_path):
    show = as_file('skew_window = "20ms"\n' + show_file(tmp_path).read_text(), tmp_path / "wide.toml")
    with running("up", show, rig=("--lockstep", "--latency-ms", "50")) as plant:
        assert plant.ask("show", "apply", show, "--latency-ms", 50, "--wait", 300).returncode == 0
