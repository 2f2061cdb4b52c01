"""A route's backup source, judged by the sound that the arrays fired."""

import json

import numpy as np
import pytest
from browser import Keys, chromium
from forgery import SECOND, Forgery, stamp_at
from live import RIG, eventually, running
from pace import at_real_limits
from patching import Api
from product import Run, as_file, corvane, rehearse
from sound import RATE, assert_unbroken, from_first_sound, read_sound, write_noise

SHOW = """
name = "Mirrored desks"
switch = [{ name = "core" }, { name = "field", uplink = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = "desk-{a,b}", kind = "console", switch = ["core", "field"] },
  { name = "array-{1,2}", kind = "amplifier", switch = ["core", "field"], outputs = 2 },
]
stream = [
  { name = "mix-a", from = "desk-a", wav = "a.wav" },
  { name = "mix-b", from = "desk-b", wav = "b.wav", packet_samples = 24 },
]
route = [{ stream = "mix-a", backup = "mix-b", to = "array-*" }]
"""
MIRRORED = SHOW.replace("b.wav", "a.wav")
WITHOUT_BACKUP = SHOW.replace(' backup = "mix-b",', "")
ARRAYS = ("array-1", "array-2")
LISTEN = ("--listen", "array-1", "--listen", "array-2")


def write_mixes(folder):
    return {desk: write_noise(folder / f"{desk}.wav") for desk in "ab"}


@pytest.mark.parametrize("world", [pytest.param(["--sim"], id="sim"), pytest.param(RIG, id="rig", marks=pytest.mark.rig)])
def test_not_one_sample_is_lost_when_the_main_desk_dies_with_the_controller_off(tmp_path, world):
    song = write_noise(tmp_path / "a.wav")
    night = """
    duration = "7s"
    event = [{ at = "4s", do = "power-off", node = "control" }, { at = "5.0004s", do = "power-off", node = "desk-a" }]
    """
    run = rehearse(tmp_path, MIRRORED, night, *world, *LISTEN)
    run.assert_holds("play", "gaps")
    assert run.report["gaps_true"] == 0
    for array in ARRAYS:
        assert_unbroken(read_sound(run.out / "listen" / f"{array}.wav")[: -RATE // 100], song, 3)


# The main desk drops out briefly, and then for long enough. Neither its return, a recall, a delay nor a restart leaves
# the backup. The crew's revert does.
NIGHT = """
duration = "20s"
event = [
  { at = "4s", do = "save-scene", scene = "song" },
  { at = "5s", for = "10ms", do = "cut", node = "desk-a", traffic = "audio" },
  { at = "6s", for = "30ms", do = "cut", node = "desk-a", traffic = "audio" },
  { at = "7s", do = "recall-scene", scene = "song" },
  { at = "8s", do = "delay-route", delay_samples = 48 },
  { at = "9s", for = "6s", do = "power-off", node = "control" },
  { at = "10s", for = "500ms", do = "power-off", node = "array-2" },
  { at = "18s", do = "revert-route" },
]
"""


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    folder = tmp_path_factory.mktemp("night")
    mixes = write_mixes(folder)
    run = rehearse(folder, SHOW, NIGHT, "--sim", *LISTEN)
    run.assert_holds("play", "gaps", "ack")
    return run, mixes


def sources_heard(run, array, mixes):
    """Each change of desk, and the true time at which it fired. Silence is passed over."""
    desks = {frame.tobytes(): desk for desk, mix in mixes.items() for frame in mix}
    heard = read_sound(run.out / "listen" / f"{array}.wav")
    marks, true_ns = np.loadtxt(run.out / "listen" / f"{array}.csv", delimiter=",", skiprows=1).T
    changes = []
    for sample in np.flatnonzero(heard.any(axis=(1, 2))):
        desk = desks[heard[sample].tobytes()]
        if not changes or changes[-1][0] != desk:
            changes.append((desk, np.interp(sample, marks, true_ns) / 1e9))
    return changes


def test_arrays_stay_on_the_backup_until_the_crew_reverts_them_on_one_sample(night):
    near, far = (sources_heard(night[0], array, night[1]) for array in ARRAYS)
    for changes in near, far:
        assert [(desk, round(at)) for desk, at in changes[1:]] == [("b", 5), ("a", 5), ("b", 6), ("a", 18)]
    assert abs(near[-1][1] - far[-1][1]) < 0.5 / RATE


def fill_of(forged, second):
    """The last line of what the backup played in the main desk's place at that time."""
    return [record for record in forged.find("array-1", "played", second, second + 0.9) if record[4] == 1][-1]


def report_a_gap_in_place_of_the_backup(forged):
    fill = fill_of(forged, 5)
    forged.remove("array-1", [fill])
    forged.add("array-1", fill[0], "gap", 0, 0, fill[9] // 48, 10, "lost")


def play_the_backup_for_no_reason(forged):
    forged.single_out("array-1", 4.5)[4] = 1


def play_both_sources(forged):
    packet = forged.single_out("array-1", 4.5)
    forged.add("array-1", *packet[:4], 1, *packet[5:])


def move_failover(forged, milliseconds):
    for word in "stopped", "started":
        forged.find("array-1", word, 6, 6.5)[0][-1] += 48 * milliseconds


def restart_on_the_first_source(forged):
    forged.find("array-2", "other-source", 10, 17)[0][2:] = 1, 0, 0
    forged.find("array-2", "started", 10, 17)[0][4] = 0


def restart_with_no_backup(forged):
    restart_on_the_first_source(forged)
    forged.remove("array-2", forged.find("array-2", "other-source", 10, 17))


def ignore_the_revert(forged):
    for word in "stopped", "other-source", "started":
        forged.remove("array-1", forged.find("array-1", word, 18))


@pytest.mark.parametrize(
    "forge, complaint",
    [
        (report_a_gap_in_place_of_the_backup, "owed, but not played"),
        (play_the_backup_for_no_reason, "owed, but played from the route's other source"),
        (play_both_sources, "played from both its sources"),
        (lambda forged: move_failover(forged, -10), "failed over before 20 ms"),
        (lambda forged: move_failover(forged, 15), "should have been selected"),
        (restart_on_the_first_source, "left its backup source"),
        (restart_with_no_backup, "ran a route that nobody asked for"),
        (ignore_the_revert, "had not gone back to mix-a"),
    ],
)
def test_the_checker_finds_each_way_to_mishandle_a_backup(night, tmp_path, forge, complaint):
    forged = Forgery(night[0], tmp_path)
    forge(forged)
    verdict = forged.check()
    assert verdict.code == 1 and complaint in json.dumps(verdict.report["violations"]), verdict.stdout


@pytest.mark.parametrize("has_controller, spare_restarts", [(True, "10s"), (False, "8.5s")])
def test_the_checker_allows_a_failover_to_end_only_with_no_controller_and_both_ends_off_together(tmp_path, has_controller, spare_restarts):
    write_mixes(tmp_path)
    night = f"""
    duration = "14s"
    event = [{{ at = "4s", for = "1s", do = "power-off", node = "desk-a" }}, {{ at = "10s", for = "1s", do = "power-off", node = "array-2" }},
             {{ at = "{spare_restarts}", for = "1s", do = "power-off", node = "desk-b" }}]
    """
    run = rehearse(tmp_path, SHOW if has_controller else SHOW.replace("controller =", "#"), night, "--sim")
    run.assert_holds("play")
    forged = Forgery(run, tmp_path)
    restart_on_the_first_source(forged)
    assert "left its backup source" in json.dumps(forged.check().report["violations"])


def test_nor_may_it_end_when_the_spare_desk_restarts_long_after_the_rack(tmp_path):
    write_mixes(tmp_path)
    night = """
    duration = "14s"
    event = [{ at = "4s", for = "1s", do = "power-off", node = "desk-a" }, { at = "6s", for = "1s", do = "power-off", node = "array-2" },
             { at = "10s", for = "1s", do = "power-off", node = "desk-b" }]
    """
    run = rehearse(tmp_path, SHOW.replace("controller =", "#"), night, "--sim")
    run.assert_holds("play")
    forged = Forgery(run, tmp_path)
    for record in ("stopped", 0), ("other-source", 1, 0, 0), ("started", 0, 2, 0, 0, 0):
        forged.add("array-2", 13 * SECOND, *record, *[stamp_at(forged.manifest, 13)] * (record[0] != "other-source"))
    assert "left its backup source" in json.dumps(forged.check().report["violations"])


@pytest.mark.parametrize(
    "keys, complaint",
    [
        ('backup = "mix-c"', "mix-c"),
        ('backup = "mix-a"', "cannot be its own backup"),
        ('backup = "mix-*"', "name one, or one for each"),
        ('backup = "mix-b", backup_first_channel = 2', "mix-b has no channel 3"),
    ],
)
def test_a_file_with_a_backup_that_cannot_play_is_refused(tmp_path, keys, complaint):
    write_mixes(tmp_path)
    done = corvane("plan", as_file(SHOW.replace('backup = "mix-b"', keys), tmp_path / "show.toml"))
    assert done.returncode == 2 and complaint in done.stderr, done.stderr


def test_a_backup_needs_room_on_the_links(tmp_path):
    thin = "outputs = 2, link = { rate = '10M' } }"
    write_noise(tmp_path / "a.wav", channels=4)
    for show, code in (WITHOUT_BACKUP, 0), (SHOW, 2):
        text = show.replace("outputs = 2 }", thin).replace("wav = ", "channels = 4, wav = ").replace("b.wav", "a.wav")
        text = 'latency = "20ms"' + text.replace(" to = ", " channels = 2, to = ")
        done = corvane("plan", as_file(text, tmp_path / f"show-{code}.toml"))
        assert done.returncode == code and ("array-1" in done.stderr) == bool(code), done.stderr
    crew = 'duration = "5s"\nevent = [{ at = "4s", do = "backup-route", node = "array-1", stream = "mix-b" }]'
    run = rehearse(tmp_path, tmp_path / "show-0.toml", crew, "--sim")
    assert " refused overload " in (run.out / "evidence" / "nodes" / "control.txt").read_text()


@pytest.mark.rig
def test_the_crew_gives_a_backup_is_told_of_a_failover_and_reverts_it(tmp_path):
    write_mixes(tmp_path)
    show = as_file(WITHOUT_BACKUP, tmp_path / "show.toml")
    with running("up", show, "--disks", tmp_path / "disks", "--out", tmp_path / "out") as plant, chromium() as page:
        url = plant.status()["controllers"][0]["api"]
        api = Api(url)
        eventually(api.is_settled)

        def ask(*words, code=0):
            done = plant.ask(*words)
            assert done.returncode == code, done.stdout + done.stderr
            return done.stdout + done.stderr

        def on_backup():
            return [route.get("on_backup") for route in api.send("GET", "/routes").json["routes"]]

        def alarm(cause):
            return next((it for it in api.send("GET", "/health").json["alarms"] if it["cause"] == cause), None)

        assert "none of those outputs has a backup" in ask("route", "revert", "array-1", code=2)
        assert "no channel 3" in ask("route", "backup", "mix-b:2", "array-1", code=2)
        ask("route", "backup", "mix-b", "array-1")
        page.open(url)
        page.choose_crosspoint("mix-a", "array-2")
        page.find(".backup-source summary").click()
        page.find("[aria-label='Backup stream']").send_keys("mix-b", Keys.TAB)
        page.press("Set backup")
        page.shows("#news", "with mix-b: acknowledged")
        assert on_backup() == [False, False]
        assert api.send("GET", "/export").body.count(b'backup = "mix-b"') == 2
        assert "backed up by mix-b" in plant.ask("show", "diff", as_file(SHOW, tmp_path / "next.toml")).stdout

        # Only the far array loses the main desk.
        plant.fault("cut", "link=field-*.up", "traffic=audio", "direction=down", "for=100ms")
        split = eventually(lambda: alarm("split-sources"))
        assert "mix-b plays on array-2:1-2, and mix-a on array-1:1-2" in split["effect"] and on_backup() == [False, True]
        page.press("Revert")
        page.shows("#news", "Revert to mix-a: acknowledged")
        eventually(lambda: not alarm("split-sources"))

        plant.fault("power-off", "node=desk-a")
        assert eventually(lambda: on_backup() == [True, True] and alarm("backup-source"))
        assert "its backup plays on" in ask("route", "revert", "array-1", code=1)
        ask("route", "delay", "array-1", "1ms")
        plant.fault("power-on", "node=desk-a")
        eventually(lambda: "arriving again" in alarm("backup-source")["advice"])
        ask("route", "revert", "array-*")
        ask("route", "backup", "--remove", "array-2")
        assert on_backup() == [False, None]
        ask("route", "backup", "mix-b:1", "array-2:2")
        assert on_backup() == [False, None, False]
        Run(tmp_path / "out", *plant.interrupt(), "").assert_holds("play", "ack")


NATIVE = """
name = "Mirrored desks"
latency = "100ms"
grandmaster = [{ name = "gm" }]
device = [{ name = "desk-{a,b}", kind = "console" }, { name = "array", kind = "amplifier" }]
stream = [{ name = "mix-{a,b}", from = "desk-{a,b}", wav = ["a.wav", "b.wav"] }]
route = [{ stream = "mix-a", backup = "mix-b", to = "array" }]
"""


@at_real_limits
def test_an_installed_amplifier_goes_on_with_the_very_next_sample_of_the_backup(hall):
    mixes = write_mixes(hall.folder)
    show = as_file(NATIVE, hall.folder / "show.toml")
    hall.add_machine("gm", 1).start_node("grandmaster", show)
    desks = [hall.add_machine(name, number).start_node("device", show) for number, name in ((2, "desk-a"), (3, "desk-b"))]
    options = ("--listen", hall.folder, "--lanes", 2, "--evidence", hall.folder / "evidence")
    array = hall.add_machine("array", 4).start_node("device", show, *options)
    array.await_line("output 1 plays mix-a")
    hall.pace.sleep(2)
    desks[0].process.kill()
    array.await_line("output 1 plays mix-b")
    hall.pace.sleep(1)
    array.interrupt()

    heard = from_first_sound(read_sound(hall.folder / "array.wav"))[RATE:]
    places = (mixes["a"] == heard[0]).all(axis=(1, 2)).argmax() + np.arange(len(heard))
    is_main, is_backup = ((heard == mix[places % len(mix)]).all(axis=(1, 2)) for mix in mixes.values())
    died = is_main.argmin()
    assert RATE / 2 < died < len(heard) - RATE / 2 and is_backup[died:].all()
    checked = corvane("check", hall.folder / "evidence")
    assert checked.returncode == 0, checked.stdout + checked.stderr
