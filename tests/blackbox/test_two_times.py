"""Two times meet, after a blackout or a split. Judged first by the recordings, and then the checker is made to fail."""

import json
import re
import sys
import wave

import numpy as np
import pytest
from forgery import SECOND, Forgery
from guests import API, HOSTS
from live import RIG
from namespaces import LEGS
from pace import at_paces
from product import CORVANE, REPOSITORY, as_file, rehearse
from sound import assert_played, await_more_sound, await_sound, read_sound, write_noise

RATE = 48_000
SAMPLE_NS = 20_800
CASES = REPOSITORY / "tests" / "cases"
SIM = ("--sim", "--latency-ms", 4)
WORLDS = [pytest.param(SIM, id="sim"), pytest.param(RIG, id="rig", marks=pytest.mark.rig)]

# Both streams carry a ramp, so each recorded sample says which one it is.
LOOP = 10 * RATE
RAMP = np.arange(LOOP) + 1
MAIN, CROWD = 0, 1  # far-amp-4's outputs
LISTENED = "near-amp-1", "far-amp-1", "far-amp-4", "desk"


def two_fields(folder, far_grandmaster=False, sound=RAMP):
    with wave.open(str(folder / "sound.wav"), "wb") as file:
        file.setparams((1, 3, RATE, LOOP, "NONE", ""))
        file.writeframes(sound.astype("<i4").view(np.uint8).reshape(-1, 4)[:, :3].tobytes())
    show = re.sub(r'(from = ".*"\n)', r'\1wav = "sound.wav"\n', (CASES / "two-fields.toml").read_text())
    return show + far_grandmaster * '\n[[grandmaster]]\nname = "gm-far"\nswitch = "far"\npriority1 = 120\n'


def play(folder, scenario, world=SIM, listened=LISTENED, **show):
    listening = (word for name in listened for word in ("--listen", name))
    run = rehearse(folder, two_fields(folder, **show), scenario, *world, "--voters", "few", *listening)
    run.assert_holds("play", "gaps", "align", "slew", "status")
    return run


def heard(run, name, output, start, end):
    """What an output fired between two true times: which sample of the ramp, or 0 for silence, and when in ns."""
    marks, true_ns = np.loadtxt(run.out / "listen" / f"{name}.csv", delimiter=",", skiprows=1).T
    first, last = (int(np.interp(second * SECOND, true_ns, marks)) for second in (start, end))
    with wave.open(str(run.out / "listen" / f"{name}.wav")) as file:
        file.setpos(first)
        raw = np.frombuffer(file.readframes(last - first), np.uint8).reshape(-1, file.getnchannels(), 3)[:, output]
    assert len(raw) > 0.99 * (end - start) * RATE
    return raw.astype(int) @ [1, 1 << 8, 1 << 16], np.interp(np.arange(first, last), marks, true_ns)


def assert_unbroken(samples):
    assert samples.all() and (np.diff(samples) % LOOP == 1).all()


def apart_ns(one, other):
    """The furthest apart that two unbroken recordings of about the same time fired any one sample."""
    ahead = (other[0][0] - one[0][0] + LOOP // 2) % LOOP - LOOP // 2
    _, ours, theirs = np.intersect1d(np.arange(len(one[0])), np.arange(len(other[0])) + ahead, return_indices=True)
    return np.abs(one[1][ours] - other[1][theirs]).max()


def assert_aligned(run, start, end):
    """Both fields play both streams, every sample of them, at the same instant."""
    for pair in [("near-amp-1", 0), ("far-amp-1", 0)], [("desk", 0), ("far-amp-4", CROWD)]:
        near, far = (heard(run, *output, start, end) for output in pair)
        assert_unbroken(near[0])
        assert_unbroken(far[0])
        assert apart_ns(near, far) < SAMPLE_NS


def blackout(error, *more, duration=16):
    """All loses power but the far field, which is cut off until 9 s. The near field's calendars are out by `error`."""
    return f"""
        duration = "{duration}s"
        event = [
          {{ at = "5s", for = "1s", do = "power-off", zone = "near", clock_error = "{error}" }},
          {{ at = "5s", for = "4s", do = "cut", link = "far-*.up" }},
          {",".join(more)}
        ]"""


def records(run, node, word):
    lines = (run.out / "evidence" / "nodes" / f"{node}.txt").read_text().splitlines()
    return [fields for fields in map(str.split, lines) if fields[1] == word]


# ---- The recordings


@pytest.mark.parametrize("world", WORLDS)
@pytest.mark.parametrize("error", ["37ms", "-1h"])
def test_after_a_blackout_both_fields_are_aligned_in_2_s_and_the_far_microphone_loses_nothing(tmp_path, world, error):
    run = play(tmp_path, blackout(error), world)
    assert_aligned(run, 11, 15.5)
    assert_unbroken(heard(run, "far-amp-4", CROWD, 4, 15.5)[0])
    assert run.report["echo_s"] < 1
    assert records(run, "far-amp-1", "status")[-1][2:4] == ["unlocked", "slewing"]


@pytest.mark.parametrize("error", ["1h", "-37ms", "7ms", "-7ms", "2ms", "-2ms"])
def test_so_it_is_whichever_time_is_ahead_and_by_however_little(tmp_path, error):
    run = play(tmp_path, blackout(error))
    assert_aligned(run, 11, 15.5)
    assert_unbroken(heard(run, "far-amp-4", CROWD, 4, 15.5)[0])


@pytest.mark.parametrize("world", WORLDS)
def test_a_field_that_began_alone_on_a_calendar_an_hour_out_joins_without_a_break(tmp_path, world):
    scenario = """
        duration = "16s"
        event = [
          { at = "2s", for = "7s", do = "cut", link = "far-*.up" },
          { at = "2s", for = "100ms", do = "power-off", node = "*", except = "gm-far" },
          { at = "2s", for = "500ms", do = "power-off", node = "gm-far", clock_error = "1h" },
        ]"""
    run = play(tmp_path, scenario, world, far_grandmaster=True)
    assert_aligned(run, 11, 15.5)
    assert_unbroken(heard(run, "far-amp-4", CROWD, 6, 15.5)[0])
    assert run.report["all_locked_at_end"]


def drift(traffic):
    """A long split, made short by a heat that no field could have. The far clocks gain 2 ms by the repair at 29 s."""
    return f"""
        duration = "38s"
        event = [
          {{ at = "4s", for = "25s", do = "cut", link = "far-*.up", traffic = "{traffic}" }},
          {{ at = "7s", for = "20s", do = "heat", zone = "far", ppm = 100, ramp = "1s" }},
        ]"""


@pytest.mark.parametrize("world", WORLDS)
def test_after_a_split_in_which_the_clocks_drifted_both_fields_are_aligned_in_2_s(tmp_path, world):
    run = play(tmp_path, drift("all"), world)
    assert_aligned(run, 31, 37.5)
    assert_unbroken(heard(run, "far-amp-4", CROWD, 3, 37.5)[0])


@pytest.fixture(scope="module")
def sounded_across(tmp_path_factory):
    return play(tmp_path_factory.mktemp("across"), drift("timing"))


def test_an_early_output_that_sounded_across_the_split_pauses_and_repeats_nothing_while_its_neighbour_stays(sounded_across):
    assert_unbroken(heard(sounded_across, "far-amp-4", CROWD, 3, 37.5)[0])
    assert_aligned(sounded_across, 31, 37.5)
    samples = heard(sounded_across, "far-amp-4", MAIN, 28, 37.5)[0]
    assert_unbroken(samples[samples != 0])
    [gap] = [each for each in records(sounded_across, "far-amp-4", "gap") if int(each[0]) > 28 * SECOND]
    assert (int(gap[5]) * 48, gap[6]) == ((samples == 0).sum(), "realigned") and int(gap[5]) == 2


LATE = """
    duration = "16s"
    event = [
      { at = "4s", for = "8s", do = "cut", node = "far-amp-1", traffic = "timing" },
      { at = "5s", for = "1s", do = "power-off", node = "*", except = ["far-amp-1", "controller"], clock_error = "150ms" },
    ]"""


@pytest.fixture(scope="module")
def late(tmp_path_factory):
    return play(tmp_path_factory.mktemp("late"), LATE)


def test_a_late_output_is_in_line_2_s_after_the_repair_and_reports_the_samples_that_it_skipped(late):
    assert apart_ns(*(heard(late, name, MAIN, 11, 11.9) for name in ("near-amp-1", "far-amp-1"))) > 100e6
    assert_aligned(late, 14, 15.5)
    samples = heard(late, "far-amp-1", MAIN, 11, 15.5)[0]
    steps = np.diff(samples[samples != 0]) % LOOP
    gaps = [each for each in records(late, "far-amp-1", "gap") if int(each[0]) > 12.1 * SECOND]
    assert list(steps[steps != 1] - 1) == [sum(int(gap[5]) for gap in gaps) * 48]
    assert {gap[6] for gap in gaps} == {"realigned"}
    assert (samples == 0).sum() == 2 * 48


SET_CLOCKS = '{ at = "12s", do = "set-clock", zone = "far" }'


@pytest.mark.parametrize("world", WORLDS)
def test_an_operator_sets_the_far_off_clocks_again_and_no_output_moves(tmp_path, world):
    run = play(tmp_path, blackout("1h", SET_CLOCKS), world)
    assert_aligned(run, 11, 15.5)
    assert run.report["all_locked_at_end"]


@pytest.mark.parametrize("error", ["1h", "-1h"])
def test_a_scene_switches_both_fields_on_one_sample_while_the_far_clocks_are_an_hour_out(tmp_path, error):
    swap = '{ at = "12s", do = "swap-route", output = 1, node = ["near-amp-1", "far-amp-1"], stream = "crowd", together = true }'
    run = play(tmp_path, blackout(error, swap))
    assert run.report["requests_acknowledged"] == 1

    def switched_ns(name):
        samples, times = heard(run, name, 0, 11.5, 15.5)
        [edge] = np.flatnonzero(np.diff(samples) % LOOP != 1)
        return times[edge]

    assert abs(switched_ns("near-amp-1") - switched_ns("far-amp-1")) < SAMPLE_NS


@pytest.mark.soak
@pytest.mark.parametrize(
    "case, repair, change",
    [
        ("echo-after-a-blackout", 1830, ""),
        ("echo-after-a-blackout", 1830, ', clock_error = "1h"'),
        ("echo-after-a-blackout", 1830, ', clock_error = "-1h"'),
        ("long-split", 1820, ""),
    ],
)
def test_the_two_long_cases(tmp_path, case, repair, change):
    run = play(tmp_path, (CASES / f"{case}.toml").read_text().replace('zone = "near"', 'zone = "near"' + change))
    assert_aligned(run, repair + 2, repair + 79)
    if case == "long-split":  # in the other, the far field's own switches are off
        assert_unbroken(heard(run, "far-amp-4", CROWD, repair - 20, repair + 20)[0])
    for recording in (run.out / "listen").glob("*.wav"):
        recording.unlink()


# ---- On real interfaces

FETCH = "import sys, urllib.request; print(urllib.request.urlopen(sys.argv[1]).read().decode())"
NATIVE = """
name = "Native"
latency = "100ms"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = "box", kind = "stage-box", switch = "core", voter = false },
  { name = "amp", kind = "amplifier", switch = "core", outputs = 2, voter = false },
  { name = "spare", kind = "amplifier", switch = "core", voter = false },
]
stream = [{ name = "music", from = "box", wav = "music.wav" }]
route = [{ stream = "music", to = "amp" }]
"""


@at_paces("content", "deadlines")
def test_native_nodes_play_on_unbroken_as_their_time_moves_by_an_hour_and_one_command_sets_their_clocks(hall, monkeypatch):
    monkeypatch.delenv("CORVANE_VOTERS")
    show = as_file(hall.pace.show(NATIVE), hall.folder / "show.toml")
    noise, recording = write_noise(hall.folder / "music.wav"), hall.folder / "amp.wav"
    machines = {name: hall.add_machine(name, number) for name, number in (HOSTS | {"spare": 7}).items()}

    def await_clocks(holds):
        def clocks():
            done = machines["control"].run(sys.executable, "-c", FETCH, f"http://{API}/api/v1/status")
            return [each["clock"] for each in json.loads(done.stdout)["devices"] if each["name"] != "spare"]

        hall.pace.wait_for(lambda: all(clock and holds(clock) for clock in clocks()), 30, clocks)

    def plug_into(bridges):
        hall.ip(*(f"link set dev {name}-{leg} master {bridges}{leg}" for name in ("gm", "spare") for leg in LEGS))

    grandmaster = machines["gm"].start_node("grandmaster", show, "--disk", hall.folder / "gm")
    machines["control"].start_node("controller", show, "--store", hall.folder / "control.db", "--api", API)
    machines["box"].start_node("device", show)
    amp = machines["amp"].start_node("device", show, "--listen", hall.folder)
    amp.await_line("plays music")
    hall.pace.sleep(1.5)
    await_sound(hall.pace, recording, 1)
    await_clocks(lambda clock: clock["reason"] not in ("no-show-time", "provisional-time"))

    # The only voter starts again on a network of its own, with a calendar that is an hour out.
    grandmaster.interrupt()
    hall.ip(*(f"link add name own{leg} up type bridge mcast_snooping 0" for leg in LEGS))
    plug_into("own")
    machines["spare"].start_node("device", show)
    machines["gm"].start_node("grandmaster", show, "--disk", hall.folder / "gm", "--error-seconds", "3600").await_line("clock locked")
    plug_into("")
    await_clocks(lambda clock: 7.1e6 < clock["slew_left_s"] < 7.3e6)

    alarms = (sys.executable, "-c", FETCH, f"http://{API}/api/v1/health")
    hall.pace.wait_for(lambda: "Wrong time at box and amp" in machines["control"].run(*alarms).stdout, 30, lambda: "")
    done = machines["control"].run(CORVANE, "order", "set-clock", "--controller", API, "--wait", "300")
    assert done.returncode == 0, done.stdout + done.stderr
    await_clocks(lambda clock: clock["slew_left_s"] == 0)
    hall.pace.sleep(2)
    await_more_sound(hall.pace, recording)
    amp.interrupt()
    assert_played(hall.pace, read_sound(recording), noise, 3)


# ---- The checker can fail


@pytest.fixture(scope="module")
def honest(tmp_path_factory):
    return play(tmp_path_factory.mktemp("honest"), blackout("-37ms", SET_CLOCKS, duration=20), listened=())


@pytest.fixture
def forged(honest, tmp_path):
    return Forgery(honest, tmp_path)


def assert_names(forged, **complaints):
    run = forged.check()
    assert set(run.report["violations"]) == set(complaints), run.stdout
    assert all(re.search(words, run.stdout) for words in complaints.values()), run.stdout
    return run


def played(forged, node, output, start, end=10**6):
    return [run for run in forged.find(node, "played", start, end) if run[2] == output]


def test_a_marked_output_that_stays_out_of_line_breaks_align_and_is_counted_as_echo(honest, forged):
    for reading in forged.find("far-amp-1", "sample-clock", 10):
        reading[2] += round(min(reading[0] / SECOND - 10, 1) * 100_000)
    for run in played(forged, "far-amp-1", MAIN, 10):
        run[7] = 1
    run = assert_names(forged, align=r"at 10\.2\d+ s, far-amp-1: fired main .* over 2 s after a sound timing path")
    assert 9 < run.report["echo_s"] < 11 and honest.report["echo_s"] < 1


def stray(forged, node, start, marked=True):
    """From `start` on, its sample clock gains 100 µs in a second."""
    forged.bend_clock(node, start, by_ns=100_000, over_s=1)
    for reading in (r for r in forged.records(node) if r[1] == "sample-clock" and r[0] >= start * SECOND):
        reading[2] += round(min(reading[0] / SECOND - start, 1) * 100_000)
    if marked:
        forged.say(node, start - 1, 10**6, "unlocked")


def test_neighbours_must_be_aligned_though_their_time_comes_by_a_faulty_path(tmp_path):
    jitter = '{ at = "3s", do = "jitter", link = "far-*.up", traffic = "timing", by = "1ms" }'
    forged = Forgery(play(tmp_path, f'duration = "12s"\nevent = [{jitter}]', listened=()), tmp_path)
    stray(forged, "far-amp-1", 9)
    assert_names(forged, align="far-amp-1: fired main .* before far-amp-.*, over 2 s after a sound timing path")


def test_a_false_declaration_excuses_unmarked_outputs_only_under_different_leaders(tmp_path):
    scenario = """
        duration = "16s"
        event = [
          { at = "0s", do = "cut", link = "far-*.up", traffic = "timing" },
          { at = "0s", for = "500ms", do = "power-off", node = "gm-far", clock_error = "1ms" },
          { at = "2s", do = "declare-off", node = ["gm-far", "gm-main"] },
        ]"""
    run = play(tmp_path, scenario, listened=(), far_grandmaster=True)
    assert run.report["clock_spread_ns"] > 500_000
    forged = Forgery(run, tmp_path)
    stray(forged, "near-amp-1", 13, marked=False)
    assert "neither was marked unlocked" in forged.check().stdout


def test_a_displaced_output_has_only_2_s_to_move(sounded_across, tmp_path):
    """The far field is renumbered at 29.1 s."""
    forged = Forgery(sounded_across, tmp_path)
    for run in played(forged, "far-amp-1", MAIN, 30):
        run[7], run[13:] = 1, [0, 0]
    assert re.search(r"at 31\.\d+ s, .* fired main .* over 2 s after", forged.check().stdout)


def test_a_marked_output_that_had_not_sounded_before_the_renumbering_has_no_time_to_move(sounded_across, tmp_path):
    """The same output, silent until just before the renumbering, is named as soon as its neighbours have moved."""
    forged = Forgery(sounded_across, tmp_path)
    for run in played(forged, "far-amp-1", MAIN, 30):
        run[7], run[13:] = 1, [0, 0]
    forged.remove("far-amp-1", played(forged, "far-amp-1", MAIN, 20, 28.5))
    [found] = forged.check().report["violations"]["align"]["first"]
    assert found["who"] == "far-amp-1" and 29 < found["at_s"] < 31, found


def test_a_receiver_on_the_controllers_time_may_not_miss_a_scene_while_others_are_on_another(tmp_path):
    swap = '{ at = "8s", do = "swap-route", output = 1, node = ["desk"], stream = "main", together = true }'
    forged = Forgery(play(tmp_path, blackout("1h", swap, duration=12).replace('for = "4s"', 'for = "7s"'), listened=()), tmp_path)
    forged.find("controller", "settled", 8)[0][4] = 1
    assert_names(forged, ack="missed the scene's sample")


def test_a_scene_is_judged_from_2_s_after_a_renumbering(tmp_path):
    swap = '{ at = "12s", do = "swap-route", output = 1, node = ["far-amp-1"], stream = "crowd", together = true }'
    forged = Forgery(play(tmp_path, blackout("1h", swap), listened=()), tmp_path)
    forged.find("controller", "reply", 12)[-1][6] += 1
    assert_names(forged, ack="switched 1 sample before the rest of its scene")


def test_a_stream_that_sounded_throughout_may_lose_no_packet_to_a_renumbering(forged):
    [[at, _, stamp, _]] = forged.find("far-amp-4", "renumbered")
    lost = (stamp // 48 + 5) * 48
    run = next(run for run in played(forged, "far-amp-4", CROWD, 0) if run[9] <= lost < run[9] + run[8])
    before = lost - run[9]
    forged.add("far-amp-4", *run[:8], run[8] - before - 48, lost + 48, run[10] + before + 48, *run[11:])
    run[8] = before
    forged.add("far-amp-4", at + SECOND // 10, "gap", CROWD, run[4], lost // 48, 1, "lost")
    assert_names(forged, play=r"far-amp-4 output 2 \(crowd\): 1 packet owed")


def test_a_route_that_is_still_silent_2_s_after_the_repair_breaks_play(forged):
    for run in played(forged, "far-amp-1", MAIN, 9, 12.1):
        forged.remove("far-amp-1", [run])
        forged.add("far-amp-1", run[0], "gap", MAIN, run[4], run[9] // 48, run[8] // 48, "lost")
    assert re.search(r"play +BROKEN(?s:.*)far-amp-1 output 1 \(main\): .* owed, but not played", forged.check().stdout)


def test_an_output_that_jumps_while_it_sounds_breaks_slew_and_plays_samples_twice(forged):
    for run in played(forged, "far-amp-1", MAIN, 15):
        run[13] += 1
    assert_names(forged, slew="moved 1.00 ms within a millisecond while it sounded", play="twice", align="far-amp-1")


def test_a_sample_clock_that_steps_breaks_slew_though_the_clock_was_ordered_to(forged):
    for reading in forged.find("far-amp-1", "sample-clock", 12)[1:]:
        reading[2] += 2000
    assert_names(forged, slew=r"far-amp-1: its sample clock moved 2\.\d+ µs")


def test_a_clock_that_is_set_again_without_an_order_breaks_slew(forged):
    forged.remove("conductor", [r for r in forged.find("conductor", "node-fault", 12) if r[-1] == "set-clock"])
    assert_names(forged, slew=r"its clock moved [34]\d\.\d+ ms")


def test_an_output_that_fires_between_its_samples_is_named_though_it_is_marked(sounded_across, tmp_path):
    forged = Forgery(sounded_across, tmp_path)
    run = played(forged, "far-amp-1", MAIN, 33)[0]
    run[7], run[14] = 1, -1500
    assert_names(forged, slew="far-amp-1 output 1 .* moved 1", play="played .* early")


def lose_first_packet(forged, node, run):
    forged.add(node, run[0], "gap", run[2], run[4], run[9] // 48, 1, "lost")
    run[8:11] = run[8] - 48, run[9] + 48, run[10] + 48


@pytest.mark.parametrize("night, node", [("sounded_across", "far-amp-4"), ("late", "far-amp-1")])
def test_an_output_that_moves_may_lose_the_distance_and_2_ms_and_no_more(request, tmp_path, night, node):
    forged = Forgery(request.getfixturevalue(night), tmp_path)
    gap = [each for each in forged.find(node, "gap") if each[6] == "realigned"][-1]
    after = next(run for run in played(forged, node, MAIN, 11) if run[9] == (gap[4] + gap[5]) * 48)
    for _ in range(3 if night == "sounded_across" else 1):
        lose_first_packet(forged, node, after)
    assert re.search(rf"{node} output 1 \(main\): 1 packet owed", forged.check().stdout)


def lose_packets(forged, node, first, packets):
    """They are not played, and their gap is duly reported. Of two runs with those stamps, it takes the later."""
    start, end = first * 48, (first + packets) * 48
    run = [run for run in played(forged, node, MAIN, 11) if run[9] < start and end < run[9] + run[8]][-1]
    forged.add(node, run[0] - 1, *run[1:8], run[9] + run[8] - end, end, run[10] + end - run[9], *run[11:])
    forged.add(node, run[0] - 1, "gap", MAIN, run[4], first, packets, "lost")
    run[0], run[8] = run[0] - 2, start - run[9]


@pytest.mark.parametrize("night, node", [("sounded_across", "far-amp-4"), ("late", "far-amp-1")])
@pytest.mark.parametrize("later", [-200, 200], ids=["before", "after"])
def test_an_output_that_moves_has_that_allowance_only_once(request, tmp_path, night, node, later):
    forged = Forgery(request.getfixturevalue(night), tmp_path)
    gaps = [each for each in forged.find(node, "gap") if each[6] == "realigned"]
    lose_packets(forged, node, gaps[0][4] + later, 3)
    assert re.search(rf"{node} output 1 \(main\): \d packets? owed", forged.check().stdout)


def test_a_route_that_has_ended_may_report_its_gaps_after_the_next_has_moved(tmp_path):
    more = """
      { at = "12300ms", do = "delay-route", node = "far-amp-1", output = 1, delay_samples = 48 },
      { at = "11s", for = "2s", do = "loss", node = "far-amp-1", traffic = "media", pattern = "x........." },
    ]"""
    (tmp_path / "honest").mkdir()
    forged = Forgery(play(tmp_path / "honest", LATE.replace("150ms", "240ms").removesuffix("]") + more, listened=()), tmp_path)
    [moved], [stopped] = forged.find("far-amp-1", "restamped"), forged.find("far-amp-1", "stopped")
    skipped = range(moved[5] // 48, min(moved[4], stopped[-1]) // 48)
    gaps = [gap for gap in forged.find("far-amp-1", "gap") if gap[4] in skipped and gap[6] == "lost"]
    assert gaps
    for gap in gaps:
        gap[0] = max(gap[0], moved[0] + 1000)
    forged.check().assert_holds("play", "gaps")


def test_a_late_output_whose_sender_is_still_on_the_old_time_may_lose_nothing(tmp_path):
    night = """
        duration = "16s"
        event = [
          { at = "4s", for = "8s", do = "cut", node = "far-amp-1", traffic = "timing" },
          { at = "4s", do = "cut", node = "desk", traffic = "timing" },
          { at = "5s", for = "1s", do = "power-off", node = "*", except = ["far-amp-1", "desk", "controller"], clock_error = "50ms" },
        ]"""
    (tmp_path / "honest").mkdir()
    forged = Forgery(play(tmp_path / "honest", night, listened=()), tmp_path)
    [renumbered] = forged.find("far-amp-1", "renumbered")
    lose_packets(forged, "far-amp-1", int(renumbered[2]) // 48 + 1500, 3)
    assert re.search(r"far-amp-1 output 1 \(main\): \d packets? owed", forged.check().stdout)


def test_an_output_that_moves_excuses_no_gap_on_another_route(sounded_across, tmp_path):
    forged = Forgery(sounded_across, tmp_path)
    [gap] = [each for each in forged.find("far-amp-4", "gap") if each[6] == "realigned"]
    lose_first_packet(forged, "far-amp-4", next(run for run in played(forged, "far-amp-4", CROWD, 29) if run[9] >= gap[4] * 48 - 24_000))
    assert "far-amp-4 output 2 (crowd): 1 packet owed" in forged.check().stdout


def test_a_night_on_which_nothing_played_is_no_pass(tmp_path):
    scenario = 'duration = "5s"\nevent = [{ at = "0s", do = "power-off", node = "gm-*" }]'
    run = rehearse(tmp_path, two_fields(tmp_path), scenario, *SIM)
    assert run.code == 1 and run.report["promises"]["play"] == "broken"
    assert "never played, though it had power at both ends and a whole path" in run.stdout
