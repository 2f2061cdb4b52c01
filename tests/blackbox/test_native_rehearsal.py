"""`corvane rehearse --native`: the installed nodes on kernel bridges, under a scenario and judged by the checker."""

import collections
import json
import os
import re
import socket
import subprocess
from pathlib import Path

import pytest
from forgery import SECOND, Forgery
from namespaces import UNSHARE
from pace import at_every_pace, at_paces, open_pace, paces
from product import BAD_NIGHT, CLUB, rehearse
from show_edits import write_edit
from test_changeover import cut_unseen
from test_listen import RIFF, Speaker, read_wav
from test_pcap import tshark
from test_successor_clients import StillOpen

SHOW = f"""
latency = "100ms"
switch = [{{ name = "core" }}, {{ name = "stage", uplink = "core" }}]
grandmaster = [{{ name = "gm", switch = "core", priority1 = 100 }}]
controller = [{{ name = "control", switch = "core" }}]
device = [
  {{ name = "box", kind = "stage-box", switch = "core" }},
  {{ name = ["array", "wedge"], kind = "amplifier", switch = "stage", outputs = 2 }},
]
stream = [{{ name = "main", from = "box", wav = "{RIFF}" }}, {{ name = "vocal", from = "box" }}]
route = [{{ stream = "main", to = "array" }}]
"""

NIGHT = """
duration = "22s"
event = [
  { at = "4s", for = "2s", do = "loss", link = "stage-red.up", traffic = "audio", pattern = "xx.." },
  { at = "4s", for = "2s", do = "loss", link = "stage-blue.up", traffic = "audio", pattern = "x..x" },
  { at = "4s", for = "2s", do = "corrupt", link = "array.red", direction = "down", share = 0.1 },
  { at = "6s", do = "heat", node = "array", ppm = 1 },
  { at = "6s", do = "add-route", node = "wedge", stream = "vocal" },
  { at = "8s", for = "1s", do = "cut", node = "array", carrier_down = true },
  { at = "10s", for = "1s", do = "power-off", node = "wedge", disk = "empty" },
  { at = "13s", for = "500ms", do = "freeze", node = "box" },
  { at = "14s", for = "1s", do = "power-off", node = "stage-red" },
  { at = "16s", for = "1s", do = "power-off", node = "control", disk = "older" },
]
"""

# The bridge forgets both amplifiers' groups, and no query is due for half a minute. The array's carrier just returns.
# The wedge boots while nothing can leave it, for longer than Linux repeats a join.
LOST_JOINS = """
duration = "18s"
event = [
  { at = "3s", do = "add-route", node = "wedge", stream = "vocal" },
  { at = "5s", for = "1s", do = "cut", node = "array", carrier_down = true },
  { at = "5s", for = "4s", do = "cut", node = "wedge", direction = "up" },
  { at = "5.1s", for = "500ms", do = "power-off", node = "wedge" },
]
"""


@pytest.fixture(scope="module", autouse=True)
def kernel():
    build = "ip link add x type veth && ip link add y type bridge && tc qdisc add dev x ingress && "
    build += "tc filter add dev x ingress u32 match u32 0 0 action mirred egress mirror dev y"
    done = subprocess.run([*UNSHARE, "sh", "-c", f"PATH=$PATH:/usr/sbin; {build}"], capture_output=True, text=True)
    if done.returncode != 0:
        pytest.skip(f"this machine gives no namespaces with bridges and tc: {done.stderr.strip()}")


def assert_right_however_late(run, *exercised):
    """A host that stalls may cost packets, and time in an election. It may never cost a right answer."""
    assert run.code in (0, 1) and run.report["world"] == "native", run.stderr + run.stdout
    violations = run.report["violations"]
    assert set(violations) <= {"play", "rejoin", "election"}, run.stdout
    assert all(each["count"] == each["for_gaps"] for name, each in violations.items() if name != "election"), run.stdout
    assert run.report["gaps_reported"] == run.report["gaps_true"]
    assert all(run.report["promises"][name] == "held" for name in ("gaps", *exercised)), run.stdout


def assert_right_however_late_it_starts(run, *exercised):
    """On the real clock, a stall may also make an output's first route begin late. Each test of this has a twin on the
    fake clock, which may not. A late route must still report its wait, and one that never begins still breaks `keep`."""
    assert run.code in (0, 1) and run.report["world"] == "native", run.stderr + run.stdout
    violations = run.report["violations"]
    assert set(violations) <= {"play", "keep", "rejoin", "election"}, run.stdout
    for name, each in violations.items():
        late_starts = each["overdue"] if name in ("play", "keep") else 0
        assert name == "election" or each["count"] == each["for_gaps"] + late_starts, run.stdout
    assert run.report["gaps_reported"] == run.report["gaps_true"]
    assert all(run.report["promises"][name] == "held" or name in violations for name in ("gaps", *exercised)), run.stdout


def assert_right_at(pace, run):
    (assert_right_however_late if pace.strict else assert_right_however_late_it_starts)(run)


def records(run, node, word):
    lines = (run.out / "evidence" / "nodes" / f"{node}.txt").read_text().splitlines()
    return [line.split() for line in lines if line.split()[1] == word]


def plays_after(run, node, seconds):
    """A run of played packets is dated up to 4 s after it began."""
    return any(int(each[0]) > seconds * SECOND and each[6] == "intact" for each in records(run, node, "played"))


def arrives_after(run, node, seconds):
    """In time or late, since a starved sender may miss every deadline. The totals are written every 4 s, and at the end."""
    totals = [(int(each[0]), sum(int(each[at]) for at in (4, 6, 9, 11))) for each in records(run, node, "stats")]
    return any(at > seconds * SECOND and more > some for (_, some), (at, more) in zip(totals, totals[1:]))


def play_the_night(folder, prefix=()):
    options = "--native", "--skip-unsupported", "--listen", "array", "--pcap", "array.red"
    return rehearse(folder, SHOW, NIGHT, *options, prefix=prefix)


@pytest.fixture(scope="module", params=paces("deadlines", "realtime", group="native-night"))
def night(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("native")
    with open_pace(request.param, folder) as pace:
        return play_the_night(folder, pace.prefix)


def test_a_night_of_faults_plays_no_wrong_sample_reports_every_gap_and_keeps_its_route(night):
    assert_right_however_late(night, "ack", "keep")
    assert night.report["gaps_true"] > 0 and night.report["timestamps"] == "kernel"
    assert plays_after(night, "wedge", 17)


def test_so_it_does_on_the_real_clock_however_busy_the_host(tmp_path):
    run = play_the_night(tmp_path)
    assert_right_however_late_it_starts(run, "ack", "keep")
    assert run.report["gaps_true"] > 0 and run.report["timestamps"] == "kernel"
    assert arrives_after(run, "wedge", 17)


def test_each_packet_that_a_fault_harms_is_recorded_where_it_left(night):
    harms = collections.Counter(each[3] for node in ("core-red", "stage-red") for each in records(night, node, "harmed"))
    assert harms["dropped"] > 0 and harms["corrupted"] > 0
    assert tshark(night.out / "pcap" / "array.red.pcap", "rtp && udp.checksum.status == 0", "frame.number")


def test_the_report_lists_what_was_skipped_and_claims_no_lock(night):
    assert any("heat at 6 s" in warning for warning in night.report["warnings"])
    assert night.report["promises"]["time"] == "untested" and "Software stamps" in night.stdout


def test_what_the_listened_device_fired_is_its_file(night):
    heard = Speaker(night, "array").samples[:, :2]
    assert heard.any() and {*map(tuple, heard[::50])} <= {*map(tuple, read_wav(RIFF))} | {(0, 0)}


def test_no_process_is_left_behind(night):
    def command(process):
        try:
            return (process / "cmdline").read_bytes()
        except OSError:
            return b""

    assert not any(os.fsencode(night.out) in command(process) for process in Path("/proc").glob("[0-9]*"))


def test_coarse_stamps_excuse_no_device_from_having_a_time(night, tmp_path):
    forged = Forgery(night, tmp_path)
    for status in forged.find("box", "status"):
        status[2:4] = "unlocked", "no-show-time"
    assert "had no time to play by" in forged.check().stdout


@pytest.mark.parametrize("made_late", [False, True])
def test_an_acknowledgement_across_a_cut_is_wrong_unless_the_kernel_had_not_made_the_cut_yet(night, tmp_path, made_late):
    forged = Forgery(night, tmp_path)
    until = next(reply[0] for reply in forged.find("control", "reply") if reply[4] == "acknowledged") + SECOND // 10
    cut_unseen(forged, "wedge.blue", 5, until / SECOND)
    forged.manifest["measured"]["late_changes"] = [[5 * SECOND, until] if made_late else [0, 4 * SECOND]]
    (forged.out / "evidence" / "manifest.json").write_text(json.dumps(forged.manifest))
    assert ("could not reach it on both networks" in forged.check().stdout) != made_late


@at_every_pace
def test_joins_that_a_switch_forgot_or_never_got_are_repeated_without_a_query(tmp_path, pace):
    run = rehearse(tmp_path, SHOW, LOST_JOINS, "--native", prefix=pace.prefix)
    assert_right_at(pace, run)
    is_back = plays_after if pace.strict else arrives_after
    assert [name for name in ("array", "wedge") if is_back(run, name, 13)] == ["array", "wedge"]


@pytest.mark.xfail(reason="an open bug", strict=True, raises=StillOpen)
def test_a_rack_whose_igmp_is_cut_keeps_a_stream_that_its_neighbour_leaves(tmp_path):
    """Until it does, the gap must be reported, and the checker must not owe it."""
    night = """duration = "11s"
    event = [{ at = "4s", for = "4s", do = "cut", node = "array", traffic = "control" },
             { at = "5s", do = "remove-route", node = "wedge", output = 1 }]"""
    with open_pace("deadlines", tmp_path) as pace:
        run = rehearse(tmp_path, SHOW.replace('to = "array"', 'to = ["array", "wedge"]'), night, "--native", prefix=pace.prefix)
    run.assert_holds("play", "gaps")
    if run.report["gaps_true"] > 0:
        raise StillOpen


def test_a_handover_that_is_ordered_through_the_api_is_not_taken_for_a_second_leader(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        api = f"127.0.0.1:{probe.getsockname()[1]}"
    show = SHOW.replace('"gm", switch = "core", priority1 = 100', '["gm", "gm-2"], switch = "core", priority1 = [100, 110]')
    # One script on the fake clock starts both, so the order comes 20 s into the night on any host.
    script = f'"$@" & sleep 20; "$1" order take-over gm-2 --controller http://{api}; wait $!'
    with open_pace("deadlines", tmp_path) as pace:
        run = rehearse(tmp_path, show, 'duration = "30s"', "--native", "--api", api, prefix=(*pace.prefix, "sh", "-c", script, "sh"))
    assert records(run, "control", "ordered")
    delays = re.findall(r"led as well as \S+, ([\d.]+) s after the last fault", run.stdout)
    assert all(float(each) * SECOND < int(records(run, "control", "ordered")[0][0]) - SECOND for each in delays), run.stdout


def test_a_fault_that_needs_modelled_hardware_is_refused_by_name_before_the_run(tmp_path):
    run = rehearse(tmp_path, SHOW, NIGHT, "--native")
    assert run.code == 2 and "heat at 6 s" in run.stderr and "--skip-unsupported" in run.stderr
    assert not run.out.exists()


@at_paces("content", "deadlines")
@pytest.mark.parametrize("kind", ["boundary", "transparent"])
def test_devices_play_behind_ptp4l_on_the_bridges(tmp_path, kind, pace):
    run = rehearse(tmp_path, SHOW, 'duration = "9s"', "--native", "--switch-ptp", kind, prefix=pace.prefix)
    assert_right_at(pace, run)
    assert (plays_after if pace.strict else arrives_after)(run, "array", 0)
    assert "selected best master clock 0202" in (run.out / "logs" / "stage-red.log").read_text()


@pytest.mark.soak
@pytest.mark.parametrize("switches", ["unaware", "transparent", "boundary"])
@pytest.mark.parametrize(
    "scenario, exercised",
    [
        pytest.param(BAD_NIGHT, (), id="bad-night"),
        pytest.param(BAD_NIGHT.with_name("changeover.toml"), ("ack", "keep"), id="changeover"),
        pytest.param(Path(__file__).with_name("every-native-fault.toml"), ("ack", "keep"), id="every-fault"),
    ],
)
def test_the_club_gives_no_wrong_answer(tmp_path, scenario, exercised, switches):
    run = rehearse(tmp_path, CLUB, scenario, "--native", "--skip-unsupported", "--switch-ptp", switches)
    assert_right_however_late(run, *exercised)


@pytest.mark.soak
def test_the_club_is_edited_given_a_spare_and_given_new_keys(tmp_path):
    scenario, _ = write_edit(CLUB, tmp_path, devices=3, streams=5, renames=10)
    run = rehearse(tmp_path, CLUB, scenario, "--native")
    assert_right_however_late(run, "ack", "keep")
    assert run.report["requests_acknowledged"] == run.report["requests"]


def test_a_loosened_latency_is_a_floor_for_installed_devices_too(tmp_path):
    show = SHOW.replace('outputs = 2 }', 'outputs = 2, latency = "5ms" }')
    rehearse(tmp_path, show, 'duration = "1s"', "--native", "--latency-ms", "200")
    [manifest] = tmp_path.rglob("manifest.json")
    assert {node.get("latency") for node in json.loads(manifest.read_text())["show"]["nodes"]} == {None, 200_000_000}
    for file in manifest.parent.glob("nodes/*"):
        assert b" latency " not in subprocess.run(["zcat", "-f", file], capture_output=True, check=True).stdout
