"""The black-box audit: a short part in the sim, proof that its checker can fail, and the long parts."""
import shutil
import types

import pytest
from outside import simulated
from outside.claims import judge_recorded_requests
from outside.clocks import judge_clocks
from outside.history import Request, recorded_requests
from outside.listen import judge_listen
from outside.mischief import FIRST_STORMY_SEED
from outside.nights import audit
from outside.patch import judge_patch
from outside.run import MS, NEVER, LinkFault, Run
from outside.sound import Stint, judge_picture_routes, judge_sound

SEED = 2


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    folder = tmp_path_factory.mktemp("night")
    plant = simulated.rehearse("club", SEED, folder)
    return folder, plant, simulated.judge(folder, plant)


def test_a_random_night_keeps_every_promise(night):
    run = night[2]
    assert run.violations == {}
    assert all(run.figures[key] for key in ("gaps_true", "grandmaster_failures", "rejoins", "requests_acknowledged"))


def add(place, amount):
    return lambda f: f[:place] + [str(int(f[place]) + amount)] + f[place + 1:]


def put(place, *words):
    return lambda f: f[:place] + list(words) + f[place + len(words):]


def planted():
    """(promise, file, word, from second, what each such record becomes). The night is healed from 36 s on."""
    amp = "nodes/stage-array.txt"
    yield "play", "nodes/bar-amp.txt", "played", 45, lambda f: ["0", "nothing"]
    yield "play", "nodes/bar-amp.txt", "played", 45, add(10, 1)
    yield "gaps", "nodes/foh-desk.txt", "gap", 0, add(4, 1)
    yield "time", amp, "clock", 48, add(2, 1100)
    yield "align", "nodes/bar-amp.txt", "clock", 48, add(2, 21_500)
    yield "slew", amp, "clock", 48, add(2, 300_000)
    yield "status", amp, "status", 48, put(2, "holdover")
    yield "election", "nodes/gm-*.txt", "status", 48, put(5, "0")
    yield "rejoin", "nodes/*.txt", "status", 0, put(2, "holdover")
    yield "keep", amp, "started", 20, add(5, 1)
    yield "ack", "conductor.txt", "told", 0, lambda f: [str(int(f[0]) - int(f[4]) + 1), *f[1:4], "1"]
    yield "last-word", "nodes/controller.txt", "reply", 0, lambda f: [f[0], "reply", "1", *f[3:]]
    yield "listen", amp, "played", 0, add(9, 48)
    yield "evidence", amp, "end", 0, put(1, "nothing")


@pytest.mark.parametrize("promise, file, word, second, change", planted(), ids=lambda each: each
                         if isinstance(each, str) else "")
def test_the_checker_finds_a_planted_violation(night, tmp_path, promise, file, word, second, change):
    shutil.copytree(night[0] / "evidence", tmp_path / "evidence")
    if promise == "listen":
        (tmp_path / "listen").symlink_to(night[0] / "listen")
    for path in (tmp_path / "evidence").glob(file):
        records = [line.split() for line in path.read_text().splitlines()]
        records = [change(f) if f[1] == word and int(f[0]) >= second * 10**9 else f for f in records]
        path.write_text("".join(" ".join(f) + "\n" for f in records))
    run = Run(tmp_path)
    if promise in ("ack", "keep", "last-word"):
        judge_patch(run, judge_clocks(run), judge_sound(run), recorded_requests(run))
    elif promise == "listen":
        judge_listen(run, night[1])
    elif promise != "evidence":
        (judge_sound if promise in ("play", "gaps") else judge_clocks)(run)
    assert run.violations[promise]


def test_the_checker_finds_a_swap_that_did_not_wait_for_its_stream(night):
    run = Run(night[0])
    clocks, excuses = judge_clocks(run), judge_sound(run)
    for stream in run.streams:
        run.freezes[stream["sender"]].append(LinkFault(0, NEVER, "-", 0, "freeze", []))
    for stint in (stint for n in clocks.devices for life in run.lives[n] for stint in life.stints):
        stint.first_heard = NEVER
    judge_patch(run, clocks, excuses, recorded_requests(run))
    assert run.violations["swap"]


@pytest.mark.parametrize("disk, confirmed, lawful", [("kept", NEVER, False), ("older", 1000 * MS, False), ("older", NEVER, True)])
def test_the_checker_lets_a_keeper_silence_only_an_old_disk_that_is_unconfirmed(night, disk, confirmed, lawful):
    """The silence is planted before the night's first fault, while no controller is in touch."""
    run = Run(night[0])
    lives = run.lives[run.place["stage-array"]]
    for life in lives:
        life.disk = disk
    first = lives[0]
    first.said["table"].insert(0, (confirmed, 0, 1))
    played = next(each for each in first.said["played"] if each[0] > 3000 * MS)
    at, output, _, stream, _, _, _, samples, stamp, *_ = played
    first.said["played"].remove(played)
    first.said["gap"].append([at, output, stream, stamp // 48, samples // 48, "no-table"])
    clocks = judge_clocks(run)
    excuses = judge_sound(run)
    assert not run.violations["play"] and not run.violations["gaps"]
    clocks.running[run.place["controller"], :5000] = False
    judge_patch(run, clocks, excuses, recorded_requests(run))
    assert any("for want of a table" in found for found in run.violations["play"]) != lawful


@pytest.mark.parametrize("last_cause", ["no-table", "lost"])
def test_the_last_packets_before_a_power_cut_are_withheld_only_if_those_before_them_were(tmp_path, last_cause):
    simulated.rehearse("club", 5, tmp_path)
    run = Run(tmp_path)
    [life] = [each for each in run.lives[run.place["wedge-4"]] if each.on < 11_520 * MS < each.off]
    gap = max((each for each in life.said["gap"] if each[1] == 0), key=lambda each: each[3])
    assert gap[-1] == "no-table"
    life.said["gap"].remove(gap)
    life.said["gap"] += [[*gap[:4], gap[4] - 1, "no-table"], [*gap[:3], gap[3] + gap[4] - 1, 1, last_cause]]
    judge_sound(run)
    missed = [found.split(" from")[0] for found in run.violations["play"]]
    assert missed == [f"wedge-4:1 ({run.streams[gap[2]]['name']}) misses 4 owed packets"] * (last_cause == "lost")


def test_the_checker_finds_a_controller_whose_record_is_not_what_clients_sent(night):
    run = Run(night[0])
    judge_recorded_requests(run, [Request("cue-1", "patch", 0, order=1)])
    assert all(any(words in found for found in run.violations["evidence"]) for words in ("no controller", "no client"))


@pytest.mark.parametrize("second_begins, lawful", [(19_200, True), (9_600, False)])
def test_the_checker_lets_two_frame_rates_share_a_display_for_one_frame_only(night, second_begins, lawful):
    run = Run(night[0])
    life = run.lives[run.place["bar-amp"]][0]
    life.stints = [Stint(0, 1, 0, 0, 0, 0, 19_200), Stint(0, 1, 1, 0, 0, second_begins, 48_000)]
    judge_picture_routes(run, 0, life, types.SimpleNamespace(frame=[1920, 960].__getitem__))
    assert lawful != bool(run.violations)


def fault(kind, begin_ms, end_ms):
    return LinkFault(begin_ms * MS, end_ms * MS, "-", 255, kind, [0])


def complaints_of(run, promise, name):
    judge_clocks(run)
    return [what for what in run.violations[promise] if what.startswith(name)]


@pytest.mark.parametrize("what_goes", ["grandmasters", "cables"])
@pytest.mark.parametrize("gone_at_ms, lawful", [(43_200, True), (43_000, False)])
def test_a_device_that_thaws_has_2_s_from_when_its_source_went_and_no_more(night, what_goes, gone_at_ms, lawful):
    run = Run(night[0])
    amp = run.place["bar-amp"]
    run.freezes[amp].append(fault("freeze", 40_000, 45_000))
    for master in run.role("grandmaster") * (what_goes == "grandmasters"):
        run.freezes[master].append(fault("freeze", gone_at_ms, 45_100))
    for link in run.nodes[amp]["ports"] * (what_goes == "cables"):
        run.link_faults[link].append(fault("cut", gone_at_ms, 45_100))
    assert lawful != bool(complaints_of(run, "status", "bar-amp says locked"))


@pytest.mark.parametrize("jitter_until_ms, flap_until_ms, lawful",
                         [(47_880, 49_000, True), (47_870, 49_000, False), (48_100, 45_900, False)])
def test_a_lost_lock_is_put_down_to_a_return_unless_both_networks_were_failing_it(night, jitter_until_ms,
                                                                                  flap_until_ms, lawful):
    run = Run(night[0])
    amp = run.place["stage-array"]
    for link in run.nodes[run.place["wedge-1"]]["ports"]:
        run.link_faults[link].append(fault("cut", 44_000, 45_000))
    run.link_faults[run.climb(amp, 0)[0]].append(fault("jitter", 47_600, jitter_until_ms))
    run.link_faults[run.climb(amp, 1)[1]].append(fault("flap", 45_500, flap_until_ms))
    statuses = run.lives[amp][-1].said["status"]
    statuses[:] = [r for r in statuses if r[0] < 48_000 * MS] + [[48_000 * MS, "holdover", *statuses[-1][2:]]]
    assert lawful != bool(complaints_of(run, "rejoin", "stage-array loses its lock from 48.000"))


@pytest.mark.soak
def test_stenholt_keeps_every_promise_at_full_size(tmp_path):
    assert not audit([("sim", "stenholt", 1)], tmp_path)


@pytest.mark.soak
def test_many_random_nights_keep_every_promise(tmp_path):
    seeds = *range(1, 101), *range(FIRST_STORMY_SEED, FIRST_STORMY_SEED + 10)
    assert not audit([("sim", show, seed) for show in ("club", "hall") for seed in seeds], tmp_path)


@pytest.mark.soak
@pytest.mark.realtime
@pytest.mark.parametrize("world, show, seed", [("live", "club", 1), ("live", "hall", 1), ("restore", "hall", 2)])
def test_a_running_plant_keeps_every_promise_to_its_clients(tmp_path, world, show, seed):
    assert not audit([(world, show, seed)], tmp_path)
