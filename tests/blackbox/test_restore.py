"""Backup and restore, on a plant that is playing."""

import contextlib
import http.client
import json
import os
import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from live import PATIENCE_S, eventually, running, sleep
from patching import add, apis_of, ask, labels, patchable, playing, remove, show_file
from product import REPOSITORY, as_file, corvane, key_file
from sound import write_noise

pytestmark = pytest.mark.rig

SAVED = {("array", 1, "main"), ("wedge-1", 1, "keys"), ("wedge-2", 3, "dj")}


def prepare(plant, api, folder):
    """Something of every kind that a backup holds."""
    later = show_file(folder).read_text().replace("outputs = 16", 'outputs = 16, latency = "6ms"')
    ask(plant, "show", "apply", as_file(later, folder / "later.toml"))
    ask(plant, "stream", "add", "dj", "--from", "box", "--label", "DJ ♫")
    api.acknowledged(add("keys", "wedge-1", delay_samples=96), add("dj", "wedge-2", 3), add("vocal", "wedge-3", delay_samples=7))
    ask(plant, "route", "backup", "drums:3", "wedge-1:1-2")
    ask(plant, "scene", "save", "act one")
    given = {"routes": [{"receiver": "wedge-3", "output": 2, "stream": "vocal"}]}
    assert api.send("PUT", "/scenes/given?wait_ms=10000", given).status == 200
    api.acknowledged(remove("wedge-3"))
    for words in (("gain", "wedge-1:2", "-6.5"), ("polarity", "wedge-2:3", "inverted"), ("mute", "wedge-3"), ("lock", "array:1")):
        ask(plant, "output", *words)
    ask(plant, "label", "wedge-1:1", "Åsa")


def spoil(plant, api, folder):
    api.acknowledged(add("vocal", "wedge-1", 2, delay_samples=0), add("drums", "wedge-3", delay_samples=9))
    ask(plant, "scene", "delete", "act one")
    ask(plant, "scene", "save", "stray")
    ask(plant, "output", "unmute", "wedge-3")
    ask(plant, "output", "lock", "wedge-3")
    ask(plant, "label", "wedge-1:1", "")
    ask(plant, "label", "keys:1", "stray")
    ask(plant, "show", "apply", show_file(folder), "--remove-routes")


def state(api):
    """As the ordinary lists give it, and so without the code that makes backups."""
    eventually(api.is_settled)
    scenes = [api.get("/scenes/" + each["name"].replace(" ", "%20")) for each in api.get("/scenes")["scenes"]]
    show = api.get("/show")
    return api.get("/routes"), api.get("/outputs"), scenes, labels(api), show["devices"], show["streams"]


def test_a_previewed_restore_with_scenes_goes_ahead_unless_a_scene_was_saved_since(tmp_path):
    def restore_after(*meanwhile):
        file = {"text": (tmp_path / "backup").read_text()}
        digest = api.send("POST", "/restore/preview", file).json["digest"]
        ask(plant, *meanwhile)
        body = file | {"id": meanwhile[1], "if_changes": digest}
        return eventually(lambda: {api.send("POST", "/restore", body).json["outcome"]} - {"pending", "unavailable"})

    with patchable(tmp_path) as (plant, api):
        ask(plant, "scene", "save", "act one")
        ask(plant, "backup", tmp_path / "backup")
        assert restore_after("scene", "list") == {"acknowledged"}
        assert restore_after("scene", "save", "act two") == {"refused"}


def test_a_restore_brings_everything_back_here_and_on_blank_boxes(tmp_path):
    backup, blank = tmp_path / "friday.backup", tmp_path / "blank"
    with patchable(tmp_path, "--out", tmp_path / "night") as (plant, api):
        prepare(plant, api, tmp_path)
        wanted = state(api)
        ask(plant, "backup", backup)
        assert "makes no change" in ask(plant, "restore", backup, "--preview")
        secrets = re.findall(r"\w{32,}", key_file(tmp_path).read_text())
        assert secrets and not any(secret in backup.read_text() for secret in secrets)

        spoil(plant, api, tmp_path)
        spoilt = state(api)
        (tmp_path / "cut").write_bytes(backup.read_bytes()[:-20])
        assert "cut short" in ask(plant, "restore", tmp_path / "cut", code=2)
        preview = " ".join(ask(plant, "restore", backup, "--preview").split())
        for words in ("add stream dj", "add scene act one", "remove scene stray", "mute from off to on", "latency from none to 6ms"):
            assert words in preview
        assert state(api) == spoilt

        ask(plant, "restore", backup)
        assert state(api) == wanted and not plant.harmed("array")
        eventually(lambda: playing(plant) >= SAVED and not playing(plant, "wedge-3"))
        plant.interrupt()
    judged = corvane("check", tmp_path / "night")
    assert judged.returncode == 0, judged.stdout

    blank.mkdir()
    with patchable(blank) as (plant, api):
        ask(plant, "restore", backup)
        assert state(api) == wanted and not plant.harmed("array")
        eventually(lambda: playing(plant) >= SAVED)


def test_a_controller_on_an_old_store_writes_no_file_until_it_has_caught_up(tmp_path):
    def power(state, *nodes):
        for node in nodes:
            assert plant.ask("fault", f"power-{state}", f"node={node}").returncode == 0

    def answer(path):
        with contextlib.suppress(OSError, http.client.HTTPException):
            return api.send("GET", path)

    def restart_after_copying_the_store(source, target):
        power("off", "control")
        eventually(lambda: answer("/controller") is None)
        for file in target.glob("control.db*"):
            file.unlink()
        assert [shutil.copy(file, target) for file in source.glob("control.db*")]
        power("on", "control")
        eventually(lambda: (status := answer("/status")) and status.status == 200)

    files, boxes = ("/backup", "/sheet", "/export"), ("gm", "box", "array", "wedge-1", "wedge-2", "wedge-3", "thin")
    with patchable(tmp_path) as (plant, api):
        restart_after_copying_the_store(tmp_path / "disks", tmp_path)
        ask(plant, "label", "array:1", "Later")
        power("off", *boxes)
        restart_after_copying_the_store(tmp_path, tmp_path / "disks")
        sleep(2)  # by when it has stopped listening for nodes
        for path in files:
            assert api.send("GET", path).status in (409, 503), path
            stored = api.send("GET", path + "?unconfirmed=true")
            assert stored.status == 200 and b"Later" not in stored.body
        assert not api.get("/status")["show_confirmed"]

        power("on", *boxes)
        for path in files:
            assert b"Later" in eventually(lambda: (file := api.send("GET", path)).status == 200 and file.body)


def test_a_backup_waits_for_most_keepers_though_every_receiver_is_heard(tmp_path):
    # By default two devices would be keepers too, and with gm-1 they would be most of the five.
    show = as_file(show_file(tmp_path).read_text().replace('"gm"', '"gm-{1..3}", keeper = true'), tmp_path / "three.toml")
    with running("up", show, "--disks", tmp_path / "disks") as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        epoch = api.get("/controller")["epoch"]
        for words in (("node=gm-2",), ("node=gm-3",), ("node=control", "for=100ms")):
            assert plant.ask("fault", "power-off", *words).returncode == 0

        def has_heard_every_receiver():
            with contextlib.suppress(OSError, http.client.HTTPException):
                status = api.send("GET", "/status").json
                return "devices" in status and status["controller"]["epoch"] > epoch and all(it["reconciled"] for it in status["devices"])

        eventually(has_heard_every_receiver)
        for path in ("/backup", "/sheet", "/export"):
            refusal = api.send("GET", path)
            assert refusal.status == 503 and "keepers" in refusal.json["error"]
        assert plant.ask("fault", "power-on", "node=gm-2").returncode == 0
        ask(plant, "backup", tmp_path / "backup")


@pytest.mark.parametrize("folder", ["backup-1", "backup-1-as-written", "before-0.2.0"])
def test_the_sample_backup_alone_is_enough_for_a_blank_plant(tmp_path, folder):
    sample, show = REPOSITORY / "tests/samples" / folder / "room.backup", tmp_path / "show.toml"
    assert corvane("restore", sample, "--extract-show", show, "--preview").returncode == 2 and not show.exists()
    assert corvane("restore", sample, "--extract-show", show).returncode == 0
    with running("up", show, "--disks", tmp_path / "disks") as plant:
        ask(plant, "restore", sample)
        eventually(lambda: playing(plant) >= SAVED)
        again, first = apis_of(plant)["control"].get("/backup"), json.loads(sample.read_text())
        assert all(again[part] == first[part] for part in ("routes", "outputs", "scenes"))
        assert labels(apis_of(plant)["control"]) == {"dj:1": "DJ ♫", "wedge-1:1": "Åsa"}


@pytest.mark.parametrize("store", ["kept", "empty"])
def test_a_restore_outlasts_a_dead_controller_and_a_receiver_that_is_off_and_runs_once(tmp_path, store):
    backup = tmp_path / "backup"
    with patchable(tmp_path) as (plant, api):
        api.acknowledged(add("keys", "wedge-1"), add("vocal", "wedge-3"))
        ask(plant, "scene", "save", "one")
        ask(plant, "label", "keys:1", "saved")
        wanted = state(api)
        ask(plant, "backup", backup)
        api.acknowledged(remove("wedge-1"), add("keys", "wedge-3"))
        ask(plant, "scene", "delete", "one")
        ask(plant, "label", "keys:1", "spoilt")
        plant.fault("power-off", "node=wedge-3")

        def kill_controller():
            plant.fault("power-off", "node=control")
            plant.fault("power-on", "node=control", f"disk={store}")

        def outcome():
            said = json.loads(plant.ask("restore", backup, "--id", "back", "--json", "--wait", 0).stdout)
            if store == "kept" or "wedge-3 may have taken an earlier try" not in said.get("error", ""):
                return said.get("outcome")
            # No rack that can be heard has the patch, so only a client that has seen no outcome may go on.
            body = {"id": "back", "text": backup.read_text(), "ticket": api.get("/log")["ticket"]}
            return api.send("POST", "/restore?wait_ms=0", body).json.get("outcome")

        # A client that does not wait has only the show restored, and is told to send it again.
        def sends_until_the_show_is_back():
            if labels(api) == {"keys:1": "saved"}:
                return True
            if not any("restore" in entry["what"] for entry in api.get("/log")["entries"]):
                assert api.send("POST", "/restore?wait_ms=0", {"id": "back", "text": backup.read_text()}).status in (202, 503)

        eventually(sends_until_the_show_is_back)
        kill_controller()
        eventually(lambda: outcome() == "pending" and playing(plant, "wedge-1"))
        kill_controller()
        plant.fault("power-on", "node=wedge-3")
        ask(plant, "restore", backup, "--id", "back")
        assert state(api) == wanted

        ask(plant, "label", "keys:1", "later")
        api.acknowledged(remove("wedge-1"))
        kill_controller()
        ask(plant, "restore", backup, "--id", "back")
        assert eventually(lambda: labels(api)) == {"keys:1": "later"} and not api.routes("wedge-1")
        assert not plant.harmed("array")


def test_a_restore_across_a_rename_previews_only_that_and_an_armed_scene_stops_all_of_it_for_good(tmp_path):
    backup = tmp_path / "backup"
    with patchable(tmp_path) as (plant, api):
        renamed = show_file(tmp_path).read_text().replace('name = "thin"', 'name = "slim", was = "thin"')
        api.acknowledged(add("vocal", "thin"))
        ask(plant, "backup", backup)
        ask(plant, "show", "apply", as_file(renamed, tmp_path / "renamed.toml"))
        assert "makes 1 change" in ask(plant, "restore", backup, "--preview")

        ask(plant, "scene", "save", "later")
        plant.ask("scene", "recall", "later", "--id", "armed", "--at", "+3600s", "--wait", 0)
        eventually(lambda: [change["unconfirmed"] for change in api.get("/armed")["changes"]] == [[]])
        told = ask(plant, "restore", backup, "--id", "back", code=2)
        assert "refused" in told and "is armed" in told
        ask(plant, "armed", "withdraw", "armed")
        plant.fault("power-off", "node=control")
        plant.fault("power-on", "node=control", "disk=empty")
        assert "refused" in ask(plant, "restore", backup, "--id", "back", code=2)
        assert "later" in ask(plant, "scene", "list") and api.routes("slim")


def stop_at_the_apply(plant, api, path, body):
    """Sends a file as its keepers go out of reach, until its apply has been taken. Returns the answer."""
    plant.fault("cut", "node=gm-{1..2}", "traffic=control", "for=4s")

    def send():
        answer = api.send("POST", path + "?wait_ms=0", body)
        assert answer.status == 503, answer.body
        return answer.json.get("step") == "apply" and answer.json

    return eventually(send)


def finish(api, path, body):
    return eventually(lambda: (answer := api.send("POST", path, body)).status not in (202, 503) and answer.json)


@contextlib.contextmanager
def with_two_grandmasters(folder):
    text = show_file(folder).read_text().replace('"gm"', '"gm-{1..2}"')
    with running("up", as_file(text, folder / "show.toml"), "--disks", folder / "disks") as plant:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        yield plant, api


def test_an_import_that_has_stopped_names_its_step_and_goes_on_with_the_delay_of_its_row(tmp_path):
    sheet = {"id": "sheet", "text": "receiver,output,stream,channel,delay,label\nwedge-1,1,vocal,1,0,Drummer\n"}
    with with_two_grandmasters(tmp_path) as (plant, api):
        assert "stopped at its apply step" in stop_at_the_apply(plant, api, "/sheet", sheet)["error"]
        api.acknowledged(add("keys", "wedge-1", delay_samples=2415))
        assert finish(api, "/sheet", sheet)["outcome"] == "acknowledged"
        route = api.get("/routes?receiver=wedge-1")["routes"][0]
        assert (route["stream"], route["delay_samples"], labels(api)) == ("vocal", 0, {"wedge-1:1": "Drummer"})


def test_a_previewed_restore_that_has_stopped_mutes_nothing_and_keeps_a_later_one(tmp_path):
    def muted():
        return {(it["receiver"], it["output"]) for it in api.get("/outputs")["outputs"] if it["muted"]}

    with with_two_grandmasters(tmp_path) as (plant, api):
        ask(plant, "backup", tmp_path / "backup")
        streams = '["vocal", "keys", "drums"], from = "box", channels = [1, 2, 8] }, { name = "main", from = "wedge-2", channels = 2'
        later = re.sub(r'\["main", "vocal".*8\]', streams, (tmp_path / "show.toml").read_text())
        ask(plant, "show", "apply", as_file(later, tmp_path / "later.toml"))
        ask(plant, "output", "mute", "wedge-1:1")
        body = {"text": (tmp_path / "backup").read_text()}
        body |= {"id": "back", "if_changes": api.send("POST", "/restore/preview", body).json["digest"]}

        stopped = stop_at_the_apply(plant, api, "/restore", body)
        assert stopped["muted"] == [] and muted() == {("wedge-1", 1)} and playing(plant, "array")
        ask(plant, "output", "mute", "array:2")
        done = finish(api, "/restore", body)
        assert (done["outcome"], done["reason"], muted()) == ("acknowledged", "left muted: array:2", {("array", 2)})


def test_a_restore_lifts_no_mute_that_came_while_its_command_read_the_file(tmp_path):
    slow = tmp_path / "slow"
    os.mkfifo(slow)
    with patchable(tmp_path) as (plant, api), ThreadPoolExecutor() as pool:
        ask(plant, "backup", tmp_path / "backup")
        ask(plant, "output", "mute", "wedge-1:1")
        restore = pool.submit(ask, plant, "restore", slow, "--yes")
        with slow.open("w") as file:
            ask(plant, "output", "mute", "array:2")
            file.write((tmp_path / "backup").read_text())
        assert "left muted: array:2" in restore.result()
        assert [(it["receiver"], it["output"]) for it in api.get("/outputs")["outputs"] if it["muted"]] == [("array", 2)]


def test_a_restore_that_began_with_no_leader_lifts_only_the_earlier_mutes(tmp_path):
    slow = tmp_path / "slow"
    os.mkfifo(slow)
    with patchable(tmp_path) as (plant, api), ThreadPoolExecutor() as pool:
        ask(plant, "backup", tmp_path / "backup")
        ask(plant, "output", "mute", "wedge-1:1")
        plant.fault("power-off", "node=control")
        restore = pool.submit(ask, plant, "restore", slow, "--yes")
        with slow.open("w") as file:
            plant.fault("power-on", "node=control")
            ask(plant, "output", "mute", "array:2")
            file.write((tmp_path / "backup").read_text())
        assert "left muted: array:2" in restore.result()
        assert [(it["receiver"], it["output"]) for it in api.get("/outputs")["outputs"] if it["muted"]] == [("array", 2)]


def test_a_preview_tells_that_the_apply_would_be_refused(tmp_path):
    with patchable(tmp_path) as (plant, api):
        ask(plant, "backup", tmp_path / "backup")
        api.acknowledged(add("keys", "wedge-1"))
        ask(plant, "show", "apply", as_file('latency = "6ms"' + show_file(tmp_path).read_text(), tmp_path / "later.toml"))
        plant.fault("power-off", "node=wedge-1")
        eventually(lambda: "would echo" in plant.ask("restore", tmp_path / "backup", "--preview").stderr)
        assert "latency from 6ms" in ask(plant, "restore", tmp_path / "backup", "--preview", "--switched-off", "wedge-1")


def test_a_sheet_that_is_sent_again_under_its_id_lists_no_change_that_it_will_not_make(tmp_path):
    sheet = as_file("receiver,output,stream,channel,label\nwedge-1,1,vocal,1,Drummer\n", tmp_path / "sheet.csv")
    with patchable(tmp_path) as (plant, api):
        assert "Drummer" in ask(plant, "route", "import", sheet, "--id", "once")
        ask(plant, "label", "wedge-1:1", "Singer")
        said = ask(plant, "route", "import", sheet, "--id", "once")
        assert "not carried out again" in said and "Drummer" not in said


def test_a_file_that_cannot_be_written_whole_leaves_the_earlier_one(tmp_path):
    no_room = ("sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$@"', "sh")
    with patchable(tmp_path) as (plant, api):
        for *words, name in (("backup", "old.backup"), ("route", "export", "old.toml"), ("route", "export", "old.csv")):
            file = as_file("earlier", tmp_path / name)
            file.chmod(0o640)
            done = corvane(*words, file, "--controller", api.address.geturl(), "--wait", PATIENCE_S, prefix=no_room)
            assert "File too large" in done.stderr and done.returncode != 0 and file.read_text() == "earlier"
            ask(plant, *words, file)
            assert "array" in file.read_text() and file.stat().st_mode & 0o777 == 0o640


def test_a_file_that_goes_to_standard_output_has_nothing_added(tmp_path):
    with patchable(tmp_path) as (plant, api):
        ask(plant, "route", "export", tmp_path / "export")
        for onward in (">", "| cat >"):
            for name, *words in (("backup", "backup"), ("show", "route", "export")):
                shell = ("sh", "-c", f'"$@" {onward} "$0"', str(tmp_path / name))
                corvane(*words, "/dev/stdout", "--controller", api.address.geturl(), "--wait", PATIENCE_S, prefix=shell)
            assert "makes no change" in ask(plant, "restore", tmp_path / "backup", "--preview")
            assert (tmp_path / "show").read_text() == (tmp_path / "export").read_text()


def test_an_export_needs_no_copy_of_a_wav_that_the_plant_plays(tmp_path):
    write_noise(tmp_path / "walk-in.wav", 2)
    text = show_file(tmp_path).read_text().replace("8] }]", '8] }, { name = "walk-in", from = "box", wav = "walk-in.wav" }]')
    with running("up", as_file(text, tmp_path / "show.toml"), "--disks", tmp_path / "disks") as plant:
        eventually(apis_of(plant)["control"].is_settled)
        ask(plant, "route", "export", export := tmp_path / "export.toml")
        (tmp_path / "walk-in.wav").rename(tmp_path / "elsewhere.wav")
        assert "makes no change" in ask(plant, "show", "apply", export)
        mistyped = as_file(export.read_text().replace("walk-in.wav", "walk-out.wav"), tmp_path / "mistyped.toml")
        assert "there is no file" in ask(plant, "show", "apply", mistyped, code=2)


def test_show_diff_tells_of_a_live_patch_that_an_apply_would_leave_wrong(tmp_path):
    with patchable(tmp_path) as (plant, api):
        assert "makes no change" in ask(plant, "show", "diff", show_file(tmp_path))
        api.acknowledged(add("vocal", "array", 2))
        told = ask(plant, "show", "diff", show_file(tmp_path))
        assert "no change" not in told and "live patch differs" in told and "from vocal:1 to main:2" in told


def test_the_previews_name_an_armed_change_that_loses_its_stream_and_it_silences_nothing(tmp_path):
    backup = tmp_path / "backup"
    with patchable(tmp_path) as (plant, api):
        ask(plant, "backup", backup)
        before = playing(plant)
        ask(plant, "stream", "add", "dj", "--from", "box")
        plant.ask("route", "add", "dj", "array:1", "--id", "dj-cue", "--at", "+3600s", "--wait", 0)
        eventually(lambda: [change["unconfirmed"] for change in api.get("/armed")["changes"]] == [[]])
        assert re.search(r"array +1-2 +dj +an armed change", ask(plant, "show", "diff", show_file(tmp_path)))
        assert "armed change will no longer put dj on output 1 of array" in ask(plant, "restore", backup)
        eventually(lambda: api.send("GET", "/requests/dj-cue").json["outcome"] == "superseded")
        assert api.get("/armed")["changes"] == [] and playing(plant) == before
