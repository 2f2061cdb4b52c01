"""`rehearse --installed` and `up --installed`: the installed nodes on `corvane switch`, judged against true time."""

import collections
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from forgery import SECOND, Forgery
from live import PATIENCE_S, process_state, running
from pace import CONTENT, at_real_limits, open_pace, paces
from product import BAD_NIGHT, CLUB, CORVANE, PLANT_PROMISES, as_file, corvane, key_file, rehearse
from show_edits import write_edit
from test_listen import RIFF, Speaker, read_wav
from test_pcap import tshark

SHOW = f"""
latency = "100ms"
switch = [{{ name = "core" }}, {{ name = ["stage", "field"], uplink = "core" }}]
grandmaster = [{{ name = ["gm", "gm-2"], switch = "core", priority1 = [100, 110] }}]
controller = [{{ name = "control", switch = "core" }}]
device = [
  {{ name = "box", kind = "stage-box", switch = "field" }},
  {{ name = ["array", "wedge"], kind = "amplifier", switch = "stage", outputs = 2 }},
]
stream = [{{ name = "main", from = "box", wav = "{RIFF}" }}, {{ name = "vocal", from = "box" }}]
route = [{{ stream = "main", to = "array" }}]
"""

# The box's red cable is cut upwards from before its switch dies until after that has come back.
NIGHT = """
duration = "32s"
event = [
  { at = "4s", for = "2s", do = "loss", link = "stage-red.up", traffic = "audio", pattern = "xx.." },
  { at = "4s", for = "2s", do = "loss", link = "box.blue", direction = "up", traffic = "audio", pattern = "x..x" },
  { at = "4s", for = "2s", do = "corrupt", link = "array.red", direction = "down", share = 0.1 },
  { at = "6s", do = "add-route", node = "wedge", stream = "vocal" },
  { at = "8s", for = "1s", do = "cut", node = "array", carrier_down = true },
  { at = "10s", for = "1s", do = "power-off", node = "wedge", disk = "empty" },
  { at = "13s", for = "500ms", do = "freeze", node = "box" },
  { at = "15s", for = "6s", do = "cut", link = "box.red", direction = "up", traffic = "media" },
  { at = "16s", for = "1s", do = "power-off", node = "field-red" },
  { at = "22s", for = "1s", do = "freeze", node = "stage-blue" },
  { at = "24s", for = "1s", do = "power-off", node = "control", disk = "older" },
  { at = "27s", for = "2s", do = "power-off", role = "grandmaster", clock_error = "3ms" },
]
"""

# The other tests' plants have no keys, and every device votes.
WITH_DEFAULTS = ("env", "-u", "CORVANE_INSECURE", "-u", "CORVANE_VOTERS")


def records(run, node, word):
    lines = (run.out / "evidence" / "nodes" / f"{node}.txt").read_text().splitlines()
    return [line.split() for line in lines if line.split()[1] == word]


def on_the_fake_clock(folder, show, scenario, *options):
    with open_pace("deadlines", folder) as pace:
        return rehearse(folder, show, scenario, "--installed", *options, prefix=(*WITH_DEFAULTS, *pace.prefix))


def gain_ppm(run, node, begin_s, end_s):
    """How much faster than true time the node's clock ran."""
    readings = [(int(at), int(time)) for at, _, time in records(run, node, "clock") if begin_s <= int(at) / SECOND <= end_s]
    (first_at, first), (last_at, last) = readings[0], readings[-1]
    return ((last - first) - (last_at - first_at)) / (last_at - first_at) * 1e6


@pytest.fixture(scope="module", params=paces("deadlines", "realtime", group="installed-night"))
def night(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("installed")
    with open_pace(request.param, folder) as pace:
        options = "--installed", "--listen", "array", "--pcap", "array.red"
        return rehearse(folder, SHOW, NIGHT, *options, prefix=(*WITH_DEFAULTS, *pace.prefix))


def test_a_night_of_faults_keeps_all_ten_promises(night):
    night.assert_holds(*PLANT_PROMISES, "ack", "keep")
    report = night.report
    assert (report["world"], report["timestamps"], report["avoidable_gaps"]) == ("installed", "phy", 0)
    assert report["gaps_reported"] == report["gaps_true"] > 0


def test_stamps_are_not_perfect(night):
    assert 5 < night.report["clock_spread_ns"] < 1000


def test_only_the_switches_that_the_scenario_stops_have_a_process_to_themselves(night):
    switches = {log.stem for log in (night.out / "logs").iterdir() if log.stem.endswith(("-red", "-blue"))}
    assert switches == {"core-red", "core-blue", "field-red", "stage-blue"}
    assert night.report["processes"] == len(switches) + 6
    assert len(records(night, "field-red", "boot")) == 2


def test_each_packet_that_a_fault_harms_is_recorded_where_it_left(night):
    def harms(node):
        return collections.Counter(each[3] for each in records(night, node, "harmed"))

    assert harms("core-red")["dropped"] > 0 and harms("stage-red")["corrupted"] > 0 and harms("box")["dropped"] > 0
    assert tshark(night.out / "pcap" / "array.red.pcap", "rtp && udp.checksum.status == 0", "frame.number")


def test_a_fault_on_a_hosts_cable_outlasts_a_restart_of_its_switch(night):
    def copies_between(begin_s, end_s):
        start = float(tshark(night.out / "pcap" / "array.red.pcap", "frame.number == 1", "frame.time_epoch")[0][0])
        times = tshark(night.out / "pcap" / "array.red.pcap", "rtp", "frame.time_epoch")
        return sum(begin_s < float(at) - start < end_s for at, in times)

    assert copies_between(17.5, 19.5) == 0 and copies_between(23, 25) > 1000


def test_what_the_listened_device_fired_is_its_file(night):
    heard = Speaker(night, "array").samples[:, :2]
    assert heard.any() and {*map(tuple, heard[::50])} <= {*map(tuple, read_wav(RIFF))} | {(0, 0)}


def test_every_box_has_a_key_of_its_own_and_none_was_asked_for(night):
    assert len({(night.out / "disks" / f"{node}.key").read_text() for node in ("box", "array", "control", "core-red")}) == 4
    assert not any("--key" in log.read_text() for log in (night.out / "logs").iterdir())


def test_the_report_says_what_each_part_cost_and_how_long_the_start_took(night):
    report = night.report
    assert 0 <= report["last_started_s"] < report["all_playing_s"] <= report["cold_start_s"]
    assert report["switch_cores"] > 0 and report["launcher_cores"] > 0 and report["host_withheld_s"] >= 0
    assert report["switch_cores"] + report["launcher_cores"] < report["cores"] and report["memory_mib"] > 0


def test_no_process_is_left_behind(night):
    def command(process):
        try:
            return (process / "cmdline").read_bytes()
        except OSError:
            return b""

    assert not any(os.fsencode(night.out) in command(process) for process in Path("/proc").glob("[0-9]*"))


def test_heat_on_the_grandmaster_changes_the_rate_of_every_clock(tmp_path):
    heat = 'duration = "20s"\nevent = [{ at = "8s", do = "heat", node = "gm", ppm = 1, ramp = "6s" }]'
    run = on_the_fake_clock(tmp_path, SHOW, heat)
    run.assert_holds("play", "time")
    assert gain_ppm(run, "array", 16, 20) - gain_ppm(run, "array", 4, 8) == pytest.approx(1, abs=0.1)


def test_a_grandmaster_with_a_reference_keeps_true_time_until_that_drifts(tmp_path):
    show = SHOW.replace("priority1 = [100, 110]", "priority1 = [100, 110], reference = true")
    drift = 'duration = "40s"\nevent = [{ at = "20s", do = "reference-drift", role = "candidate", ppm = 0.5, ramp = "5s" }]'
    run = on_the_fake_clock(tmp_path, show, drift)
    run.assert_holds("play", "time")
    assert gain_ppm(run, "array", 36, 40) - gain_ppm(run, "array", 16, 20) == pytest.approx(0.5, abs=0.2)


def test_a_device_whose_every_stamp_is_bad_gives_up_its_lock_and_takes_it_again(tmp_path):
    bad = 'duration = "25s"\nevent = [{ at = "5s", for = "5s", do = "bad-stamps", node = "array", share = 1, by = "50us" }]'
    run = on_the_fake_clock(tmp_path, SHOW, bad)
    run.assert_holds("play", "time")
    states = [each[2] for each in records(run, "array", "status") if int(each[0]) > 5 * SECOND]
    assert set(states) != {"locked"} and states[-1] == "locked"


def test_the_lock_of_a_frozen_device_lapses_in_its_records(tmp_path):
    night = """duration = "10s"
    event = [{ at = "4s", for = "2.6s", do = "freeze", node = "array" }, { at = "4.01s", do = "power-off", role = "candidate" }]"""
    run = on_the_fake_clock(tmp_path, SHOW, night)
    run.assert_holds("status")
    while_frozen = [each[2:4] for each in records(run, "array", "status") if 4.1 < int(each[0]) / SECOND < 6.5]
    assert while_frozen == [["unlocked", "no-source"]]
    # Its clock ran on, as under a starved control thread, and the evidence of that is whole.
    read_at = [int(each[0]) / SECOND for each in records(run, "array", "clock") if 3 < int(each[0]) / SECOND < 8]
    assert max(later - earlier for earlier, later in zip(read_at, read_at[1:])) < 0.51


def test_an_acknowledgement_is_held_to_what_the_switches_sent_down_each_leg(tmp_path):
    night = """duration = "9s"
    event = [{ at = "3s", for = "10ms", do = "power-off", node = "array" }, { at = "3s", for = "0.5s", do = "power-off", node = "stage-blue" },
             { at = "6s", do = "add-route", node = "wedge", stream = "vocal" }, { at = "6s", do = "add-route", node = "array", stream = "main" }]"""
    run = on_the_fake_clock(tmp_path, SHOW, night)
    run.assert_holds("ack")
    for legs in [0], [1], [0, 1]:
        forged = Forgery(run, tmp_path / str(legs))
        forged.remove("wedge", [each for each in forged.find("wedge", "arriving") if each[2] in legs])
        forged.add("wedge", 5 * SECOND, "arriving", 0, 0, 1, 0)
        assert "vocal had not come in on both networks" in forged.check().stdout


def test_an_applied_file_keeps_the_latency_of_the_rehearsal(tmp_path):
    show = SHOW.replace('latency = "100ms"', 'name = "gig"\nlatency = "4ms"\nrehearsal_latency = "100ms"')
    as_file(show.replace('to = "array"', 'to = ["array", "wedge"]'), tmp_path / "edited.toml")
    run = on_the_fake_clock(tmp_path, show, 'duration = "7s"\nevent = [{ at = "3s", do = "apply-show", file = "edited.toml" }]')
    run.assert_holds("play", "ack")
    assert records(run, "wedge", "played") and not records(run, "array", "latency")


def test_racks_read_the_crews_own_file_with_the_latency_of_the_run(tmp_path):
    show = "# the crew's comment\n" + SHOW.replace(f', wav = "{RIFF}"', "")
    for options, is_own in ((), True), (("--narrow",), False):
        run = rehearse(tmp_path, show, 'duration = "1ms"', "--installed", "--latency-ms", "70", *options, prefix=WITH_DEFAULTS)
        file = run.out / "disks" / "show-0.toml"
        assert ("the crew's comment" in file.read_text()) == is_own
        assert 'latency = "70ms"' in corvane("plan", file, "--listed").stdout


@pytest.mark.parametrize("other", [("--sim",), ("--native",), ("--lockstep",), ("--cables", "memory"), ("--timestamps", "kernel")])
def test_an_option_of_another_world_is_refused(tmp_path, other):
    run = rehearse(tmp_path, SHOW, 'duration = "1s"', "--installed", *other)
    assert run.code == 2 and other[0] in run.stderr and not run.out.exists()


def installed_plant(*arguments):
    return running(*arguments, under=WITH_DEFAULTS, rig=("--installed", "--latency-ms", str(CONTENT.latency_ms)))


def wait_until_it_plays(plant, receiver):
    CONTENT.wait_for(lambda: (plant.route_to(receiver) or {}).get("played"), PATIENCE_S)


def test_under_up_any_switch_can_be_killed_and_the_sound_goes_on(tmp_path):
    with installed_plant("up", as_file(SHOW, tmp_path / "show.toml")) as plant:
        wait_until_it_plays(plant, "array")
        assert len(set(plant.processes())) == len(plant.status()["nodes"])
        process = plant.node("stage-red")["process"]
        plant.fault("power-off", "node=stage-red")
        CONTENT.wait_for(lambda: process_state(process) is None, PATIENCE_S)
        played = plant.route_to("array")["played"]
        CONTENT.wait_for(lambda: plant.route_to("array")["played"] > played + 3000, PATIENCE_S)
        assert plant.node("stage-red")["power"] == "off" and plant.status()["failures"] == []
        assert plant.interrupt()[0] == 0


def test_a_killed_launcher_leaves_no_folder_of_sockets(tmp_path):
    with installed_plant("up", as_file(SHOW, tmp_path / "show.toml")) as plant:
        processes = plant.processes()
        words = Path(f"/proc/{plant.node('core-red')['process']}/cmdline").read_text().split("\0")
        [folder] = [Path(word.removeprefix("--sockets=")) for word in words if word.startswith("--sockets=")]
        assert folder.is_dir()
    CONTENT.wait_for(lambda: not any(map(process_state, processes)), PATIENCE_S)
    CONTENT.wait_for(lambda: not folder.exists(), PATIENCE_S)


def test_a_machine_that_refuses_a_thread_is_named_as_the_cause(tmp_path):
    no_room_for_a_stack = "prlimit", f"--stack={8 << 30}", f"--as={4 << 30}", "--core=0"
    command = CORVANE, "rehearse", as_file(SHOW, tmp_path / "show.toml"), as_file('duration = "1s"', tmp_path / "night.toml"), "--installed"
    done = subprocess.run([*no_room_for_a_stack, *command, "--out", tmp_path / "out"], capture_output=True, text=True)
    assert done.returncode != 0 and "cannot start a thread" in done.stderr, done.stderr


def test_a_route_outlives_the_plant_on_kept_disks_with_the_keys_that_were_made_for_them(tmp_path):
    command = "up", as_file(SHOW, tmp_path / "show.toml"), "--disks", tmp_path / "disks"
    with installed_plant(*command) as plant:
        wait_until_it_plays(plant, "array")
        added = corvane("route", "add", "vocal", "wedge", "--json", "--wait", PATIENCE_S, "--plant", plant.launcher.pid)
        assert json.loads(added.stdout)["outcome"] == "acknowledged", added.stdout + added.stderr
        assert plant.interrupt()[0] == 0
    with installed_plant(*command) as plant:
        wait_until_it_plays(plant, "wedge")


def test_controllers_follow_the_crews_key_file_and_keep_the_keys_that_an_event_has_changed(tmp_path):
    keys = key_file(tmp_path)
    command = "up", as_file(SHOW, tmp_path / "show.toml"), "--disks", tmp_path / "disks", "--key", keys
    in_use = tmp_path / "disks" / "control.key"
    with installed_plant(*command) as plant:
        assert corvane("key", "change", keys).returncode == 0
        crews = keys.read_text()
        assert in_use.read_text() == crews
        plant.fault("change-keys")
        plant.fault("change-keys")
        changed = in_use.read_text()
        assert changed != crews == keys.read_text()
        assert plant.interrupt()[0] == 0
    with installed_plant(*command) as plant:
        wait_until_it_plays(plant, "array")
        assert in_use.read_text() == changed


def test_a_rehearsal_refuses_to_stop_a_switch_that_shares_its_process(tmp_path):
    files = as_file(SHOW, tmp_path / "show.toml"), as_file('duration = "1h"', tmp_path / "night.toml")
    with installed_plant("rehearse", *files, "--out", tmp_path / "out") as plant:
        refused = plant.ask("fault", "freeze", "node=stage-red")
        assert refused.returncode != 0 and "shares a process" in refused.stderr
        assert plant.node("stage-red")["power"] == "on"


@pytest.mark.soak
@pytest.mark.parametrize(
    "scenario",
    [
        *(BAD_NIGHT.with_stem(name) for name in ("bad-night", "changeover", "clock-wars")),
        *(Path(__file__).with_name(name) for name in ("every-event.toml", "every-native-fault.toml")),
    ],
    ids=lambda scenario: scenario.stem,
)
def test_the_club_keeps_its_promises(tmp_path, scenario):
    run = rehearse(tmp_path, CLUB, scenario, "--installed", "--latency-ms", "100", prefix=WITH_DEFAULTS)
    run.assert_holds("play", "gaps", "time", "align")


@pytest.mark.soak
@at_real_limits
def test_the_club_is_edited_given_a_spare_and_given_new_keys(tmp_path, pace):
    scenario, _ = write_edit(CLUB, tmp_path, devices=3, streams=5, renames=10)
    run = rehearse(tmp_path, CLUB, scenario, "--installed", prefix=(*WITH_DEFAULTS, *pace.prefix))
    run.assert_holds("play", "gaps", "ack", "keep")
    assert run.report["requests_acknowledged"] == run.report["requests"]


def test_a_profile_names_the_thread_that_was_late(tmp_path):
    if os.geteuid() != 0:
        pytest.skip("only root may trace every core")
    night = 'duration = "7s"\nevent = [{ at = "5s", for = "600ms", do = "freeze", node = "box" }]'
    run = rehearse(tmp_path, SHOW, night, "--installed", "--profile", prefix=WITH_DEFAULTS)
    profile = json.loads((run.out / "profile.json").read_text())
    lane = next(each for each in profile["threads"] if (each["node"], each["kind"]) == ("box", "sender"))
    assert max(late for _, late, _, _ in lane["worst_ms"]) > 300
    script = Path(__file__).parents[2] / "bench" / "festival_profile.py"
    said = subprocess.run([sys.executable, script, run.out], capture_output=True, text=True, check=True).stdout
    ran = dict(zip(profile["kinds"], np.sum([slot[3:] for core in profile["cores"] for slot in core["us"]], axis=0)))
    assert min(ran[kind] for kind in ("switch", "sender", "receiver", "control", "writer")) > 0
    assert "sender late" in said and "real-time %" in said


def test_a_switch_that_falls_still_is_moved_to_the_spare_core_and_then_home(tmp_path):
    if len(os.sched_getaffinity(0)) < 8 or subprocess.run(["chrt", "--fifo", "20", "true"]).returncode != 0:
        pytest.skip("cores are divided only where there are 8, and real-time priority")
    with running("up", as_file(SHOW, tmp_path / "show.toml"), under=WITH_DEFAULTS, rig=("--installed", "--latency-ms", "40")) as plant:
        wait_until_it_plays(plant, "array")
        assert os.sched_getscheduler(plant.node("core-red")["process"]) != os.SCHED_OTHER
        process, spare = plant.node("core-red")["process"], os.sched_getaffinity(plant.launcher.pid)

        def is_moved_in_a_stall():
            os.kill(process, signal.SIGSTOP)
            time.sleep(0.02)
            cores = os.sched_getaffinity(process)
            os.kill(process, signal.SIGCONT)
            return cores == spare

        CONTENT.wait_for(is_moved_in_a_stall, PATIENCE_S)
        CONTENT.wait_for(lambda: len(cores := os.sched_getaffinity(process)) == 1 and cores != spare, PATIENCE_S)
