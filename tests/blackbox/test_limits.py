"""Each of docs/reference/limits.md's limits, as two runs that a node cannot tell apart and the answer that it gives in both."""

import subprocess

import pytest
from product import CORVANE, REPOSITORY, as_file, corvane, rehearse


@pytest.fixture(autouse=True)
def usual_voters(monkeypatch):
    monkeypatch.delenv("CORVANE_VOTERS", raising=False)


def night(folder, show, seconds, *events, seed=1):
    run = rehearse(folder, show, f'duration = "{seconds}s"\nevent = [{", ".join(events)}]', "--sim", "--seed", seed)
    assert run.code in (0, 1), run.stderr
    return run


def records(run, node, kind, from_s=0):
    rows = (line.split() for line in (run.out / "evidence" / "nodes" / f"{node}.txt").read_text().splitlines())
    return [row for row in rows if row[1:2] == [kind] and int(row[0]) >= from_s * 1e9]


def states(run, node, from_s):
    return {row[2] for row in records(run, node, "status", from_s)}


def broken(run):
    return {name for name, verdict in run.report["promises"].items() if verdict == "broken"}


PLAIN = """name = "Plain"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
device = [{ name = ["near", "amp"], kind = "amplifier", switch = "core" }]
"""
EVEN_DELAY = '{ at = "10s", for = "4s", do = "delay", node = "amp", by = "2us" }'
HEAT = '{ at = "13.8s", do = "heat", node = "amp", ppm = 0.1, ramp = "0.4s" }'


def turning_to(**delays):
    return [f'{{ at = "14s", do = "delay", node = "amp", direction = "{way}", from = "2us", by = "{by}", ramp = "20s" }}'
            for way, by in delays.items()]


def test_a_steady_delay_both_ways_gives_holdover_as_does_one_whose_turning_heat_hides(tmp_path):
    nights = {"steady": turning_to(down="2us", up="2us"), "hidden": [*turning_to(down="0us", up="4us"), HEAT]}
    for name, events in nights.items():
        run = night(tmp_path / name, PLAIN, 33, EVEN_DELAY, *events)
        run.assert_holds("time", "status")
        assert states(run, "amp", 12) == {"holdover"} and states(run, "near", 12) == {"locked"}


def test_either_of_the_two_alone_gives_holdover(tmp_path):
    for name, events in {"turning": turning_to(down="0us", up="4us"), "heat": [*turning_to(down="2us", up="2us"), HEAT]}.items():
        run = night(tmp_path / name, PLAIN, 33, EVEN_DELAY, *events)
        assert "time" not in broken(run) and states(run, "amp", 20) == {"holdover"}


@pytest.mark.xfail(reason="a limit: it looks like a cable of that length", strict=True, raises=pytest.fail.Exception)
def test_a_delay_one_way_that_fits_in_an_overstated_length_gives_no_lock(tmp_path):
    as_file(PLAIN.replace('"amplifier",', '"amplifier", link = { length_m = 1000 },'), tmp_path / "long.toml")
    run = night(tmp_path, PLAIN, 10, '{ at = "0s", do = "delay", node = "amp", direction = "up", by = "9us" }',
                '{ at = "1s", for = "1s", do = "power-off", node = "amp", show = "long.toml", disk = "empty" }')
    assert states(run, "near", 5) == {"locked"}
    if "locked" in states(run, "amp", 5):
        pytest.fail("it says locked, 4.5 µs out")


EAST = """name = "East and west"
switch = [{ name = "east", zone = "east" }]
grandmaster = [{ name = "gm-main", switch = "east" }]
device = [{ name = "east-{1..2}", kind = "amplifier", switch = "east" }]
"""
EAST_AND_WEST = """name = "East and west"
switch = [{ name = "east", zone = "east" }, { name = "west", zone = "west", uplink = "east", link = { length_m = 2000 } }]
grandmaster = [{ name = "gm-main", switch = "east", priority1 = 100 }, { name = "gm-backup", switch = "SIDE" }]
controller = [{ name = "controller", switch = "SIDE" }]
device = [{ name = "west-desk", kind = "console", switch = "west", voter = true },
          { name = "east-{1..2}", kind = "amplifier", switch = "east" }, { name = "west-{1..2}", kind = "amplifier", switch = "west" }]
"""


def split(folder, earlier_file):
    """The east is cut off, and restarts on empty disks from another file."""
    as_file(earlier_file, folder / "earlier.toml")
    return night(folder, EAST_AND_WEST.replace("SIDE", "west"), 20, '{ at = "4s", do = "cut", link = "west-*.up" }',
                 '{ at = "4s", for = "1s", do = "power-off", zone = "east", show = "earlier.toml", disk = "empty" }')


def test_a_files_first_night_locks(tmp_path):
    first = night(tmp_path, EAST, 20, '{ at = "0s", for = "5s", do = "power-off", zone = "east" }')
    first.assert_holds("time", "status")
    assert states(first, "east-1", 10) == {"locked"}


@pytest.mark.xfail(reason="a limit: the file names no controller, so none can be asked", strict=True, raises=pytest.fail.Exception)
def test_an_island_whose_file_names_nothing_else_does_not_lock(tmp_path):
    island = split(tmp_path, EAST)
    assert states(island, "west-1", 10) == {"locked"}
    if "locked" in states(island, "east-1", 10):
        pytest.fail("both halves say locked")


def test_a_copy_of_one_of_many_voters_gives_no_second_lock_behind_transparent_switches(tmp_path):
    show = EAST_AND_WEST.replace("SIDE", "west", 1).replace("SIDE", "east").replace("{1..2}", "{1..8}").replace(
        "device = [", 'device = [{ name = "spare", kind = "console", switch = "east", voter = false }, ')
    run = night(tmp_path, f'voters = "devices"\ndefaults.switch.ptp = "transparent"\n{show}', 15,
                '{ at = "4s", do = "cut", link = "west-*.up" }',
                '{ at = "4s", for = "1s", do = "power-off", node = "spare", spare = "west-desk" }')
    # Each half has nine votes, and eight of the first sixteen.
    assert states(run, "west-1", 10) == states(run, "east-1", 10) == {"holdover"}


def test_a_new_show_on_real_gear_is_refused_with_over_16_voters(tmp_path):
    as_file('voters = "devices"\n' + EAST_AND_WEST.replace("SIDE", "west").replace("{1..2}", "{1..8}"), tmp_path / "many.toml")
    words = "--show", tmp_path / "many.toml", "--red", "none0", "--blue", "none1", "--store", tmp_path / "store.db", "--insecure"
    done = subprocess.run([CORVANE, "controller", "controller", *words], capture_output=True, text=True)
    assert done.returncode != 0 and "it has 17 voters" in done.stderr


def test_a_first_night_without_a_zone_looks_like_a_split_and_is_in_holdover_until_the_crew_says(tmp_path):
    show, zone_off = EAST_AND_WEST.replace("SIDE", "east"), '{ at = "0s", do = "power-off", node = ["controller", "west-*"] }'
    first = night(tmp_path / "first", show, 20, zone_off)
    island = split(tmp_path / "island", EAST_AND_WEST.replace(', { name = "gm-backup", switch = "SIDE" }', "")
                   .replace("SIDE", "west").replace(", voter = true", ""))
    assert states(first, "east-1", 12) == states(island, "east-1", 12) == {"holdover"}
    assert states(island, "west-1", 12) == {"locked"} and "time" not in broken(island)
    declared = night(tmp_path / "declared", show, 20, zone_off, '{ at = "8s", do = "declare-off", node = "gm-main" }')
    assert states(declared, "east-1", 15) == {"locked"}


GIG = """name = "Gig"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "desk", kind = "console", switch = "core" }, { name = ["amp", "wedge"], kind = "amplifier", switch = "core" }]
stream = [{ name = "mix", from = "desk" }]
route = [{ stream = "mix", to = "amp" }]
"""


def test_a_sender_with_only_an_edited_file_is_a_reported_silence_until_a_controller_is_back(tmp_path):
    edited = GIG.replace("stream = [", 'stream = [{ name = "click", from = "desk" }, ')
    as_file(edited.replace("route = [", 'route = [{ stream = "mix", to = "wedge" }, '), tmp_path / "edited.toml")
    run = night(tmp_path, GIG, 18, '{ at = "4s", for = "8s", do = "power-off", node = "control" }',
                '{ at = "5s", for = "1s", do = "power-off", node = "desk", show = "edited.toml", disk = "empty" }')
    run.assert_holds("play", "gaps")
    assert 7000 <= run.report["gaps_true"] == run.report["gaps_reported"] < 11000


def test_a_new_key_file_has_no_older_key_since_that_may_have_been_stolen(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for words in "new show.key", "box show.key amp", "change show.key", "box show.key gm":
        assert corvane("key", *words.split()).returncode == 0
    generations = [[line.split()[1] for line in (tmp_path / f"{box}.key").read_text().splitlines() if line.startswith("box ")]
                   for box in ("amp", "gm")]
    assert generations == [["1"], ["2"]]


@pytest.mark.parametrize("seed", [31410303, 61230064, 61230098, 77400109, 77400165, 99501186])
def test_a_grandmaster_too_noisy_to_know_the_rate_is_slow_to_lead_and_breaks_nothing_else(tmp_path, seed):
    files = (REPOSITORY / "tests" / "cases" / "noisy-grandmaster" / str(seed) / f"{name}.toml" for name in ("show", "scenario"))
    assert broken(rehearse(tmp_path, *files, "--sim", "--seed", seed)) <= {"election"}


def test_a_standby_with_another_shows_file_founds_nothing_in_an_empty_shared_store(tmp_path):
    case = REPOSITORY / "tests" / "cases" / "standby-of-another-show"
    run = rehearse(tmp_path, case / "show.toml", case / "scenario.toml", "--sim", "--seed", 116)
    assert not broken(run)
    assert run.report["requests_acknowledged"] > 0 and run.report["requests_pending"] == 0


def silent_towers():
    tables = (REPOSITORY / "shows" / "towers.toml").read_text().split("\n[")
    return "\n[".join(table for table in tables if not table.startswith(("[stream", "[route", "[scene")))


def test_a_delay_both_ways_on_every_link_of_a_deep_plant_costs_the_lock_and_breaks_nothing(tmp_path):
    run = night(tmp_path, silent_towers(), 38, '{ at = "5s", do = "delay", link = "*", traffic = "timing", by = "2ms", ramp = "10s" }')
    assert not broken(run) and run.report["clock_spread_ns"] < 1000
    assert states(run, "amp-10-01", 16) == {"unlocked"}


def test_that_plant_plays_through_the_delay_and_locks_under_it_once_it_is_accepted(tmp_path):
    scenario = """duration = "35s"
    event = [{ at = "8s", do = "delay", link = "*", traffic = "timing", by = "2ms", ramp = "10s" }, { at = "20s", do = "accept-cable", node = "*" }]"""
    run = rehearse(tmp_path, REPOSITORY / "shows" / "towers.toml", scenario, "--sim", "--latency-ms", 4)
    assert {run.report["promises"][name] for name in ("play", "gaps", "time", "align", "slew")} == {"held"}
    assert run.report["evidence_complete"]
    assert next(int(row[0]) for row in records(run, "amp-10-01", "status", 20) if row[2] == "locked") < 28e9


def test_and_keeps_that_lock(tmp_path):
    run = night(tmp_path, silent_towers(), 60, '{ at = "8s", do = "delay", link = "*", traffic = "timing", by = "2ms" }',
                '{ at = "20s", do = "accept-cable", node = "*" }')
    assert not broken(run) and run.report["all_locked_at_end"]


def drifting_apart(folder, show):
    """The wedge's timing is cut while its sound still comes, and it warms."""
    return night(folder, show.replace('to = "amp"', 'to = ["amp", "wedge"]'), 24,
                 '{ at = "4s", for = "14s", do = "cut", node = "wedge", traffic = "timing" }',
                 '{ at = "5s", do = "heat", node = "wedge", ppm = 5, ramp = "11s" }')


def test_an_output_with_sound_but_no_time_plays_marked_and_comes_back_into_line_or_else_is_a_gap(tmp_path):
    played = drifting_apart(tmp_path / "played", GIG)
    muted = drifting_apart(tmp_path / "muted", GIG.replace('"amplifier",', '"amplifier", mute_when_unlocked = true,'))
    for run in played, muted:
        run.assert_holds("play", "gaps", "align", "slew")
        assert states(run, "wedge", 22) == {"locked"}
    assert played.report["echo_s"] > 1 and played.report["gaps_true"] == 0
    assert muted.report["echo_s"] == 0 and muted.report["gaps_true"] > 10_000


def test_a_clock_that_is_an_hour_out_steps_only_when_it_is_told_to(tmp_path):
    show = PLAIN.replace('"amplifier",', '"amplifier", voter = false,')
    apart = ('{ at = "4s", for = "8s", do = "cut", node = "amp" }',
             '{ at = "4s", for = "1s", do = "power-off", node = "*", except = "amp", clock_error = "1h" }')
    slewing = night(tmp_path / "slewing", show, 20, *apart)
    assert slewing.report["largest_step_ns"] < 1000 and states(slewing, "amp", 13) == {"unlocked"}
    told = night(tmp_path / "told", show, 20, *apart, '{ at = "15s", do = "set-clock", node = "amp" }')
    told.assert_holds("time", "slew")
    assert states(told, "amp", 17) == {"locked"}
