"""Deployed machines that are joined by trunks, each with a crystal of its own, over paths that lose and reorder."""

import gzip
import json
import os
import re
import shutil
import signal
import tomllib
from pathlib import Path

import numpy as np
import pytest
from deployment import MACHINES, SHOW, crew_command, deploy, deployed, servers_in
from namespaces import LEGS, open_hall
from pace import CONTENT, at_real_limits
from product import CORVANE, REPOSITORY, as_file, corvane
from sound import RATE, assert_unbroken, await_more_sound, await_sound, from_first_sound, read_so_far, write_noise
from test_deploy_upgrade import await_success

SEED = int(os.environ.get("CORVANE_FIRST_SEED", 1))

PLANT = """
name = "Three machines"
latency = "100ms"
grandmaster = [{ name = "gm-a", priority1 = 1 }, { name = "gm-b", priority1 = 2 }]
controller = [{ name = "control-c" }]
device = [{ name = "box-{a,b,c}", kind = "stage-box" }, { name = "amp-{a,b,c}", kind = "amplifier", outputs = 6 }]
stream = [{ name = "{a,b,c}", from = "box-{a,b,c}", wav = "music.wav" }]
route = [{ stream = "a", to = "amp-{a,b,c}" }, { stream = "b", to = "amp-{a,b,c}", output = 3 }, { stream = "c", to = "amp-{a,b,c}", output = 5 }]
"""
FROM = {"a": slice(0, 2), "b": slice(2, 4), "c": slice(4, 6)}

# The others know the two hubs by addresses of the path's.
THROUGH_THE_PATH = """
machine = [
  { name = "a", host = "10.9.0.101", cores = 2, holds = ["*-a"] },
  { name = "b", host = "10.9.0.102", cores = 2, holds = ["*-b"] },
  { name = "c", cores = 2, holds = ["*-c"] },
]
"""
WITH_A_REMOTE_SITE = """
machine = [
  { name = "a", host = "10.9.0.1", outside_host = "10.9.0.101", cores = 2, holds = ["*-a"] },
  { name = "b", host = "10.9.0.2", outside_host = "10.9.0.102", cores = 2, holds = ["*-b", "control-c"] },
  { name = "c", remote = true, cores = 2, holds = ["{box,amp}-c"] },
]
"""
PPM = {"a": -20, "b": 45, "c": 30}


def start_plant(hall, show, machines, least_ms, jitter_ms=0.5):
    """Gives the path, and the machines."""
    index = deployed(hall.folder, as_file(show, hall.folder / "show.toml"), machines)
    for number, machine in enumerate(index["machines"], 1):
        machine["host"] = f"10.9.0.{number}"
    servers = servers_in(hall, index)
    hall.ip(*(f"address add 10.9.0.{number}/24 dev lan" for number in (101, 102, 201, 202)))
    forwards = "10.9.0.101=10.9.0.1", "10.9.0.102=10.9.0.2"
    path = hall.start(Path(CORVANE).with_name("rough_path"), SEED, least_ms, jitter_ms, 0.02, "10.9.0.201,10.9.0.202", 7400, *forwards)
    libraries = [Path(CORVANE).with_name("libdetuned_clock.so").resolve(strict=True)]
    libraries += [word.removeprefix("LD_PRELOAD=") for word in hall.pace.prefix if word.startswith("LD_PRELOAD=")]
    with hall.pace.held():
        for server in servers:
            server.environment = f"CRYSTAL_PPM={PPM[server.name]}", f"LD_PRELOAD={':'.join(map(str, libraries))}"
            server.install()
    return path, servers


def assert_was_rough(path):
    passed, lost, reordered = map(int, re.findall(r"passed (\d+) lost (\d+) reordered (\d+)", path.log.read_text())[-1])
    assert 0.015 < lost / passed < 0.025 and reordered > passed / 100


def heard(folder, at, sender):
    return read_so_far(folder / "heard" / f"amp-{at}.wav")[:, FROM[sender]]


def await_all(pace, folder, pairs, seconds):
    pace.wait_for(lambda: all(heard(folder, at, sender).any() for at, sender in pairs), seconds)


class Clocks:
    """What one node's evidence says of its clocks, by true time."""

    def __init__(self, folder, node):
        files = sorted((folder / node).glob("*.evidence/*.txt.gz"))
        lines = [line.split() for file in files for line in gzip.decompress(file.read_bytes()).decode().splitlines()]
        self.clock, self.outputs, self.statuses = [], [], []
        count, renumbering = None, 0
        for at, word, *fields in lines:
            true_time = int(at) / (1 + PPM[node[-1]] / 1e6)
            if word == "renumbered":
                renumbering += (int(fields[1]) - int(fields[0])) * 10**9 // RATE
            if word == "sample-clock":
                count = int(fields[0])
                self.outputs.append((true_time, count + renumbering))
            if word == "clock":
                self.clock.append((true_time, int(fields[0])))
                self.outputs += self.clock[-1:] * (count is None)
                count = None
            if word == "status":
                self.statuses.append((true_time, fields[0], fields[2]))

    @staticmethod
    def read(track, times, origin):
        return np.interp(times, [at for at, _ in track], [reading - origin for _, reading in track])


def judge_clocks(folder, began, nodes):
    """Holds each bound against the leader's clock. Gives the furthest apart that outputs were after 10 s, and the widest bound."""
    leader, clocks = Clocks(folder, "gm-a"), {node: Clocks(folder, node) for node in nodes}
    origin, end = leader.clock[0][1], min(each.clock[-1][0] for each in (leader, *clocks.values()) if each.clock)
    bounds = []
    for node, own in clocks.items():
        for at, state, bound in own.statuses:
            assert state != "locked" or node.endswith("-a"), "it is behind a trunk"
            if bound != "-" and own.clock and max(own.clock[0][0], leader.clock[0][0]) <= at <= end:
                assert abs(Clocks.read(own.clock, at, origin) - Clocks.read(leader.clock, at, origin)) <= int(bound), (node, at - began)
                bounds += [int(bound)] * (at > began + 10e9)
    times = np.arange(began + 10e9, end, 10e6)
    assert len(times) > 300 and bounds
    return np.ptp([Clocks.read(own.outputs, times, origin) for own in clocks.values()], axis=0).max(), max(bounds)


def stop(pace, servers):
    for server in servers:
        for service in server.services:
            service.process.send_signal(signal.SIGINT)
    for server in servers:
        assert [service.wait() for service in server.services] == [0] * len(server.services)


@at_real_limits
def test_three_machines_lose_no_sound_but_a_dead_ones_own(tmp_path, pace):
    """The dead one switches red for the others, and has the leading grandmaster. So blue's repairs alone must then do."""
    noise = write_noise(tmp_path / "music.wav")
    with open_hall(tmp_path, pace, own_mounts=True) as hall:
        path, (a, b, c) = start_plant(hall, PLANT, THROUGH_THE_PATH, 0.15)
        await_all(pace, tmp_path, [(at, sender) for at in "abc" for sender in "abc"], 10)
        pace.sleep(4)
        a.power_off()
        pace.sleep(2)
        status = json.loads(c.run(*crew_command(tmp_path, "status", "--json", "--controller", "127.0.0.1:8480")).stdout)
        assert "gm-b" in json.dumps(status["grandmaster"])
        pace.sleep(4)
        stop(pace, (b, c))
        assert_was_rough(path)
    for at in "bc":
        for sender in "bc":
            assert_unbroken(heard(tmp_path, at, sender)[: -RATE // 2], noise, 9)
        assert_unbroken(heard(tmp_path, at, "a"), noise, 9, but_for_silence=True)
        assert_unbroken(from_first_sound(heard(tmp_path, at, "a"))[: 7 * RATE // 2], noise, 3.5)


@at_real_limits
def test_restarting_reds_switches_and_then_blues_costs_no_sound(tmp_path, pace):
    noise = write_noise(tmp_path / "music.wav")
    pairs = [(at, sender) for at in "abc" for sender in "abc"]
    with open_hall(tmp_path, pace, own_mounts=True) as hall:
        _, servers = start_plant(hall, PLANT, THROUGH_THE_PATH, 0.15)
        await_all(pace, tmp_path, pairs, 10)
        for leg in LEGS:
            pace.sleep(3)
            for server in servers:
                server.start_switch(leg)
        pace.sleep(3)
        sounds = [heard(tmp_path, *pair) for pair in pairs]
    for sound in sounds:
        assert_unbroken(sound, noise, 8)


@at_real_limits
def test_outputs_are_within_100_us_after_10_s_and_no_bound_is_false(tmp_path, pace):
    write_noise(tmp_path / "music.wav")
    with open_hall(tmp_path, pace, own_mounts=True) as hall:
        began, _ = pace.compare_clocks()
        path, servers = start_plant(hall, PLANT, THROUGH_THE_PATH, 0.15)
        pace.sleep(18)
        stop(pace, servers)
        assert_was_rough(path)
    spread, bound = judge_clocks(tmp_path, began, ["amp-a", "amp-b", "amp-c"])
    print(f"outputs within {spread / 1e3:.1f} µs, and bounds up to {bound / 1e3:.0f} µs")
    assert spread < 100e3


@at_real_limits
def test_status_tells_the_truth_and_check_excuses_only_the_recorded_faults(tmp_path, pace):
    write_noise(tmp_path / "music.wav")
    with open_hall(tmp_path, pace, own_mounts=True) as hall:
        _, (a, b, c) = start_plant(hall, PLANT.replace("grandmaster =", 'switch = [{ name = "core" }]\ngrandmaster =').replace(
            'name = "gm-', 'switch = "core", name = "gm-').replace('name = "control', 'switch = "core", name = "control').replace(
            ", kind =", ', switch = "core", kind ='), THROUGH_THE_PATH, 0.4)

        def status():
            return json.loads(c.run(*crew_command(tmp_path, "status", "--json", "--controller", "127.0.0.1:8480")).stdout)

        pace.sleep(14)
        well = status()
        assert well["verdict"] == "protected" and {it["cause"] for it in well["alarms"]} <= {"no-backup"}, well
        assert "5 clocks cannot lock, because time crosses trunks" in well["notes"][0]
        cut_at = b.must("date", "--utc", "+%FT%T.%3NZ").strip()
        b.power_off()
        pace.sleep(5)
        hurt = status()
        assert hurt["verdict"] == "failing" and {"node-lost", "path-down"} <= {it["cause"] for it in hurt["alarms"]}, hurt
        assert not {"cable-cut", "switch-down"} & {it["cause"] for it in hurt["alarms"]}, "the show's own play no part"
        stop(pace, (a, c))

    def judged(faults):
        done = corvane("check", tmp_path, "--faults", as_file(faults, tmp_path / "faults.toml"), "--deployment", tmp_path / "out")
        return done.returncode, json.loads((tmp_path / "report.json").read_text()) if done.returncode < 2 else done.stderr

    code, true = judged(f'event = [{{ at = {cut_at}, do = "power-off", machine = "b" }}]')
    assert (code, true["avoidable_gaps"]) == (0, 0) and true["gaps_true"] > 6000 and true["packets_owed"] > 70_000
    for wrong in '"power-off", machine = "c"', '"pause", machine = "b", for = "1ms"', '"partition", machine = ["a", "b", "c"], for = "9s"':
        code, false = judged(f"event = [{{ at = {cut_at}, do = {wrong} }}]")
        assert (code, false["promises"]["play"]) == (1, "broken") and false["avoidable_gaps"] > 1000, wrong
    assert judged(f'event = [{{ at = {cut_at}, do = "partition", machine = "b" }}]')[0] == 0
    assert "machine" in judged('event = [{ at = "1s", do = "power-off", node = "box-b" }]')[1]


def play_at_a_remote_site(folder, pace, seconds):
    noise = write_noise(folder / "music.wav")
    show = PLANT.replace('"amplifier", outputs = 6', '"amplifier", outputs = 6, latency = "300ms"')
    with open_hall(folder, pace, own_mounts=True) as hall:
        path, (a, b, c) = start_plant(hall, show, WITH_A_REMOTE_SITE, 40)
        pairs = [("c", "a"), ("c", "b"), ("a", "c")]
        await_all(pace, folder, pairs, 15)
        pace.sleep(seconds)
        before = {pair: heard(folder, *pair) for pair in pairs}
        path.process.send_signal(signal.SIGUSR1)
        pace.sleep(6)
        stop(pace, (a, b, c))
        assert_was_rough(path)
        assert all("leads to 10.9.0.201" in hub.switches[leg].log.read_text() for hub, leg in zip((a, b), LEGS))
    for pair in pairs:
        assert_unbroken(before[pair], noise, seconds - 1)
        assert_unbroken(heard(folder, *pair), noise, seconds, but_for_silence=True)
        assert_unbroken(heard(folder, *pair)[len(before[pair]) + 3 * RATE : -RATE], noise, 1)
        assert heard(folder, *pair)[len(before[pair]) + 3 * RATE].any()


@at_real_limits
def test_a_remote_site_behind_nat_plays_at_300_ms_and_returns_from_a_new_address(tmp_path, pace):
    play_at_a_remote_site(tmp_path, pace, 6)


@pytest.mark.soak
@at_real_limits
def test_a_remote_site_plays_for_ten_minutes(tmp_path, pace):
    play_at_a_remote_site(tmp_path, pace, 600)


# ---- A rehearsal

EDITS = '''
duration = "3s"
event = [
  { at = "0s", do = "save-scene", scene = "first" },
  { at = "0.5s", every = "100ms", until = "2s", do = "edit-routes" },
  { at = "1s", do = "power-off", role = "grandmaster" },
  { at = "2.5s", do = "recall-scene", scene = "first" },
]
'''


@pytest.mark.parametrize("has_a_wrong_sender", [False, True])
def test_a_deployed_plant_is_rehearsed_with_a_crew_and_every_sample_is_judged(tmp_path, has_a_wrong_sender):
    write_noise(tmp_path / "music.wav")
    show = PLANT.replace('"100ms"', '"2s"').replace('{ name = "{a,b,c}", from = "box-{a,b,c}", wav = "music.wav" }',
                                                    '{ name = "{a,b}", from = "box-{a,b}" }, { name = "c", from = "box-c", wav = "music.wav" }')
    machines = 'machine = [{ name = "{a,b,c}", host = ["10.9.0.1", "10.9.0.2", "10.9.0.3"], cores = 2 }]'
    index = deployed(tmp_path, as_file(show, tmp_path / "show.toml"), machines, "--test-signal")
    if has_a_wrong_sender:
        (home,) = (machine["name"] for machine in index["machines"] if "box-c" in json.dumps(machine))
        write_noise(tmp_path / "out" / home / "etc/corvane/music.wav")
    with open_hall(tmp_path, own_mounts=True) as hall:
        servers = [server.install() for server in servers_in(hall, index)]
        await_all(CONTENT, tmp_path, [(at, sender) for at in "abc" for sender in "abc"], 30)
        await_success(servers[0], "output", "unmute", "amp-a")
        crew = servers[0].run(CORVANE, "crew", tmp_path / "out", as_file(EDITS, tmp_path / "edits.toml"), "--seed", SEED, "--wait", 280, "--json")
        assert crew.returncode == 0 and "1 of its events" in crew.stderr, crew.stdout + crew.stderr
        assert json.loads(crew.stdout)["outcomes"]["acknowledged"] >= 10
        stop(CONTENT, servers)
    (tmp_path / "night").mkdir()
    for evidence in tmp_path.glob("*/*.evidence"):
        shutil.copytree(evidence, tmp_path / "night" / evidence.parent.name)
    judged = corvane("check", tmp_path / "night")
    report = json.loads((tmp_path / "night/report.json").read_text())
    assert report["packets_compared"] == report["packets_played"] > 0, judged.stdout
    assert ("differed from the test signal" in judged.stdout, judged.returncode) == (has_a_wrong_sender, int(has_a_wrong_sender)), judged.stdout


# ---- Keys, and what `deploy` writes


def switch_file(folder, machine, leg):
    return tomllib.loads((folder / "out" / machine / f"etc/corvane/switches/{leg}.toml").read_text())


def trunk_keys(folder, machine):
    return {key for leg in LEGS for trunk in switch_file(folder, machine, leg)["trunk"] for key in trunk["keys"]}


@pytest.fixture
def show(tmp_path):
    write_noise(tmp_path / "music.wav")
    return as_file(SHOW, tmp_path / "show.toml")


def test_a_machine_has_only_the_keys_of_its_own_trunks_and_loses_those_of_a_retired_generation(tmp_path, show):
    deployed(tmp_path, show, MACHINES)
    first = trunk_keys(tmp_path, "d")
    assert len(first) == 2 and not first & trunk_keys(tmp_path, "c")
    assert corvane("key", "change", tmp_path / "out/show.key").returncode == 0
    assert "switches have changed on a, b, c, d" in deploy(tmp_path, show, MACHINES).stdout
    assert trunk_keys(tmp_path, "d") > first
    assert corvane("key", "retire", tmp_path / "out/show.key").returncode == 0
    deployed(tmp_path, show, MACHINES)
    assert len(trunk_keys(tmp_path, "d")) == 2 and not first & (trunk_keys(tmp_path, "a") | trunk_keys(tmp_path, "b"))


def test_a_change_of_keys_reaches_the_switches_and_waits_for_one_that_is_off(tmp_path, show):
    noise = write_noise(tmp_path / "music.wav")
    with open_hall(tmp_path, own_mounts=True) as hall:
        a, b, c, d = (server.install() for server in servers_in(hall, deployed(tmp_path, show, MACHINES)))
        await_success(d, "route", "add", "music", "amp-2")
        d.switches["blue"].process.kill()
        a.must(CORVANE, "key", "change", a.etc / "show.key")
        a.must("cp", "-p", a.etc / "show.key", tmp_path / "new.key")
        b.must("cp", "-p", tmp_path / "new.key", b.etc / "show.key")
        CONTENT.wait_for(lambda: "still accepted, until every node has the new one.\nWaiting for d.blue.\n" in await_success(d, "key", "status"), 30)
        d.start_switch("blue")
        CONTENT.wait_for(lambda: await_success(d, "key", "status") == "Generation 2 is in use.\nEvery node is up to date.\n", 30)

        # From cold, time can come only through switches that have saved the new key.
        d.power_off()
        (tmp_path / "heard/amp-2.wav").unlink()
        d.install()
        await_sound(CONTENT, tmp_path / "heard/amp-2.wav", 0.2)
        assert_unbroken(read_so_far(tmp_path / "heard/amp-2.wav"), noise, 0.1, but_for_silence=True)


def test_a_plant_that_was_deployed_on_overlays_keeps_its_keys_disks_and_store(tmp_path, show):
    """Its nodes ran under the same names, with the same state folders. Only its deployment's folder was different."""
    with open_hall(tmp_path, own_mounts=True) as hall:
        servers = [server.install() for server in servers_in(hall, deployed(tmp_path, show, MACHINES))]
        await_success(servers[3], "route", "add", "music", "amp-2", "--id", "on-overlays")
        keys = (tmp_path / "out/show.key").read_text()
        shutil.copy(REPOSITORY / "tests/samples/deployment-on-overlays.json", tmp_path / "out/deployment.json")
        for server in servers:
            server.power_off()
            etc = tmp_path / "out" / server.name / "etc"
            shutil.rmtree(etc / "corvane/switches")
            for file in "corvane/network", "systemd/system/corvane_network.service":
                (etc / file).touch()
        assert "Stop corvane.target on all of them" in deploy(tmp_path, show, MACHINES).stdout
        (tmp_path / "heard/amp-2.wav").unlink(missing_ok=True)
        for server in servers:
            server.install()
        await_sound(CONTENT, tmp_path / "heard/amp-2.wav")
        await_more_sound(CONTENT, tmp_path / "heard/amp-2.wav")
        assert "on-overlays" in await_success(servers[3], "log", "--json")
        assert (tmp_path / "out/show.key").read_text() == keys and not list((tmp_path / "out").rglob("*network*"))


def test_a_new_node_changes_only_its_own_machines_switches(tmp_path, show):
    deployed(tmp_path, show, MACHINES)
    as_file(SHOW.replace("device = [", 'device = [{ name = "fill", kind = "amplifier", switch = "core" }, '), show)
    assert "switches have changed on d." in deploy(tmp_path, show, MACHINES.replace('["amp-2"]', '["amp-2", "fill"]')).stdout
    addresses = [node["address"] for machine in "abcd" for node in switch_file(tmp_path, machine, "red")["node"]]
    assert len(set(addresses)) == 7


@pytest.mark.parametrize("removed", [[0], [1], [0, 0], [1, 0], [5], [8, 3], [9, 8]])
def test_no_hub_changes_its_network_when_a_machine_leaves_the_list(tmp_path, show, removed):
    """Its running switch has the port that the other network's would need."""
    names = [f"m{n}" for n in range(20)]

    def hubs():
        index = deployed(tmp_path, show, f"machine = [{{ name = {json.dumps(names)}, cores = 8 }}]")
        return {(machine["name"], leg) for machine in index["machines"] for leg in LEGS
                if any("host" not in trunk for trunk in switch_file(tmp_path, machine["name"], leg)["trunk"])}

    before = hubs()
    for place in removed:
        del names[place]
        after = hubs()
        assert len(before | after) == len({name for name, _ in before | after}) and len(after) == 6
        assert hubs() == after
        before = after


def test_options_reach_the_nodes_that_they_name(tmp_path, show):
    deployed(tmp_path, show, MACHINES + '[options."amp-*"]\nlanes = 1\nverbose = true\nrecord = "/srv/it\'s \\"here\\""')
    settings = {file.stem: tomllib.loads(file.read_text()) for file in (tmp_path / "out").rglob("nodes/*")}
    assert {name for name, own in settings.items() if "lanes" in own} == {"amp-1", "amp-2"}
    assert [settings["amp-2"][key] for key in ("lanes", "verbose", "record")] == [1, True, '/srv/it\'s "here"']


@pytest.mark.parametrize("machines, complaint", [
    (MACHINES + "[options.amp-1]\nlane = 1", 'did you mean "lanes"'),
    (MACHINES + "[options.amp-1]\nlanes = 3", "the options of amp-1: --lanes"),
    (MACHINES + "[options.anp-1]\nlanes = 1", 'did you mean "amp-1"'),
    (MACHINES + '[options.amp-1]\nred = "eth0"', "`deploy` sets `red` itself"),
    (MACHINES + '[options.amp-1]\nlanes = 1\n[options."amp-*"]\nlanes = 2', "keep one"),
    (MACHINES + "options = 1", "write options as"),
    (MACHINES.replace('name = "b",', 'name = "b", remote = true,'), "remote machines come last"),
    (MACHINES.replace("cores", 'red = "r", blue = "b", cores').replace('name = "d",', 'name = "d", remote = true,'), "needs trunks"),
    (MACHINES.replace('"control-2"', '"gm"').replace('"gm", ', "").replace('["amp-2"]', '["control-2"], remote = true'), "could not reach control-2"),
], ids=lambda it: it if len(it) < 40 else "")
def test_a_mistake_is_named_and_nothing_is_written(tmp_path, show, machines, complaint):
    done = deploy(tmp_path, show, machines)
    assert done.returncode == 2 and complaint in done.stderr, done.stderr
    assert not (tmp_path / "out").exists()


def test_a_plant_that_does_not_fit_is_refused_with_what_would_do(tmp_path):
    def refusal(cores, megabits):
        machines = f'machine = [{{ name = "m{{1..12}}", cores = {cores}, bandwidth = "{megabits}M" }}]'
        return deploy(tmp_path, REPOSITORY / "shows/stenholt.toml", machines, "--narrow").stderr

    assert re.search(r"need \d+ cores or more, and these machines have 6", refusal(0.5, 100))
    megabits = 100
    while wanted := re.search(r'it needs `bandwidth = "(\d+)M"`', said := refusal(8, megabits)):
        assert int(wanted[1]) > megabits
        megabits = int(wanted[1])
    assert megabits > 100 and said == ""
