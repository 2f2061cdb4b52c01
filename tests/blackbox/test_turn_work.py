"""A media turn does not block, allocate or grow costly, and a plant catches up after a stop.

Lockstep hides all of these faults, since rig time waits for the slowest node. So these tests count, and never time.
The long nights of test_rig_nights.py and test_changeover.py are checked for forbidden calls too.
"""

import re
import subprocess
import sys
import time

import pytest
import turn_probe
from fleet import Fleet
from guests import Plant
from namespaces import open_hall
from pace import at_paces
from product import CLUB, CORVANE, as_file, rehearse
from sound import write_noise

pytestmark = pytest.mark.skipif(not turn_probe.LIBRARY.exists(), reason="the probe needs x86-64, and no sanitizer")
each_cable = pytest.mark.parametrize("cables", ["sockets", "memory"])


def test_no_turn_waits_for_the_disk_when_a_route_changes(tmp_path, monkeypatch):
    monkeypatch.setenv("TURN_PROBE_SLOW_DISK", "yes")
    night = 'duration = "7s"\nevent = [{ at = "4s", do = "swap-route", node = "field-array", stream = "crowd" }]'
    with turn_probe.clean_turns(tmp_path) as probed:
        rehearse(tmp_path, CLUB, night, "--lockstep", "--latency-ms", 4).assert_holds("play", "ack")
    assert {"controller", "field-array"} <= probed


def lose_a_machine_and_pause_it(fleet, victim):
    fleet.wait_until(7)
    fleet.cut_power(victim)
    fleet.wait_until(9)
    fleet.start(victim)
    fleet.wait_until(13)
    fleet.pause(victim, 1.5)
    fleet.finish()


def test_no_turn_of_a_gateway_blocks(tmp_path, pace):
    # Long enough for the lost machine to return on any host.
    night = 'duration = "40s"\nevent = [{ at = "5s", for = "2s", do = "power-off", role = "grandmaster" }]'
    with turn_probe.clean_turns(tmp_path, turn_probe.ON_THE_WALL_CLOCK) as probed, Fleet(tmp_path, pace, night) as fleet:
        fleet.start()
        lose_a_machine_and_pause_it(fleet, fleet.NAMES[-1])
    assert "gateway" in probed


def test_no_turn_of_a_wall_socket_blocks(tmp_path, pace):
    show = as_file(SMALL_SHOW + 'wall = [{ name = "guest", switch = "core" }]', tmp_path / "show.toml")
    with turn_probe.clean_turns(tmp_path, turn_probe.ON_THE_WALL_CLOCK) as probed, open_hall(tmp_path, pace) as hall:
        plant = hall.start(CORVANE, "up", show, "--latency-ms", pace.latency_ms)
        plant.await_line("is up")
        guest = hall.add_machine("guest", 200)
        assert guest.run(sys.executable, "-c", HEAR_PTP).returncode == 0
        plant.interrupt()
    assert "guest" in probed


def test_no_turn_of_a_native_device_blocks_or_allocates(hall):
    write_noise(hall.folder / "music.wav")
    plant = Plant(hall)
    with turn_probe.clean_turns(hall.folder, turn_probe.NATIVE):
        plant.start()
        plant.patch("music", "amp:1", outcome="acknowledged")
        hall.ip("link set dev amp-red down", "link set dev box-red down")
        time.sleep(1)
        hall.ip("link set dev amp-red up", "link set dev box-red up")
        plant.patch("music", "amp:3", outcome="acknowledged")
        assert plant.ask("label", "amp:1", "Left", "--wait", hall.pace.limit(30)).returncode == 0  # an apply, which is long work
        time.sleep(3)
        plant.amp.interrupt()
        plant.box.interrupt()


SMALL_SHOW = """
grandmaster = [{ name = "gm", switch = "core" }]
switch = [{ name = "core" }]
device = [{ name = ["box", "desk"], kind = ["stage-box", "console"], switch = "core" }]
stream = [{ name = "feed-{1..8}", from = "box", channels = 2 }]
route = [{ stream = "feed-*", to = "desk" }]
"""
HEAR_PTP = """
import socket
ear = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
ear.bind(("224.0.1.129", 320))
ear.setsockopt(0, socket.IP_ADD_MEMBERSHIP, socket.inet_aton("224.0.1.129") + socket.inet_aton("10.1.0.200"))
for _ in range(50):
    ear.recv(1500)
"""
CALM = 'duration = "4s"'

# About twice what each node takes today. journal/counting-work.md has the figures.
INSTRUCTIONS_FOR_A_PACKET = {"box": 7600, "core-red": 3400, "desk": 6600}


def stops_from(seconds):
    """Every node stops at once, for as long as a latency of 100 ms has room for."""
    return f"""event = [
      {{ at = "{seconds}s", for = "45ms", do = "freeze", node = "*", every = "100ms", times = 5 }},
      {{ at = "{seconds + 0.5}s", for = "75ms", do = "freeze", node = "*", every = "375ms", times = 2 }},
    ]"""


def instructions_for_a_packet(folder, night, latency_ms, cables):
    with turn_probe.counting_instructions(folder) as counts:
        run = rehearse(folder, SMALL_SHOW, night, "--lockstep", "--latency-ms", latency_ms, "--cables", cables)
    run.assert_holds("play")
    costs = {node: counts[node] // run.report["packets_played"] for node in INSTRUCTIONS_FOR_A_PACKET}
    print(f"instructions for a packet: {costs}")
    return costs


@each_cable
def test_a_packet_costs_each_node_no_more_than_its_budget(tmp_path, cables):
    for node, cost in instructions_for_a_packet(tmp_path, CALM, 4, cables).items():
        assert cost < INSTRUCTIONS_FOR_A_PACKET[node], f"{node} is over its budget of instructions"


# A tenth of a millisecond, at two instructions in a nanosecond.
INSTRUCTIONS_THAT_CONTROL_MAY_ADD = 200_000


def test_nothing_that_control_does_adds_much_to_a_turn_of_a_wide_engine(tmp_path):
    counts = tmp_path / "counts"
    callgrind = "valgrind", "--tool=callgrind", "--quiet", "--combine-dumps=yes", "--compress-strings=no"
    subprocess.run([*callgrind, f"--callgrind-out-file={counts}", turn_probe.LIBRARY.with_name("engine_turns")], check=True)
    worst = {}
    for name, costs, total in re.findall(r"Client Request: (\w+)$(.*?)^totals: (\d+)", counts.read_text(), re.M | re.S):
        worst[name] = max(worst.get(name, 0), int(total))
        assert not re.findall(r"^fn=(malloc|free|operator new|operator delete|pthread_\w+)", costs, re.M), name
    print(worst)
    assert set(worst) == {"nothing", "recall", "edit", "keys", "meters", "latency", "apply"}
    assert max(worst.values()) < worst["nothing"] + INSTRUCTIONS_THAT_CONTROL_MAY_ADD


EVENTFUL_SHOW = """
grandmaster = [{ name = ["gm", "backup"], switch = "core", priority1 = [100, 110] }]
controller = [{ name = "control", switch = "core" }]
switch = [{ name = "core" }]
device = [{ name = ["box", "desk", "screen"], kind = ["stage-box", "console", "led-processor"], switch = "core" }]
stream = [{ name = ["feed", "spare"], from = "box" }, { name = "view", from = "box", picture = "64x36", rate = 25 }]
route = [{ stream = "feed", to = "desk" }, { stream = "view", to = "screen" }]
"""
EVENTFUL = """
duration = "7s"
event = [
  { at = "3s", for = "300ms", do = "cut", link = "desk.red", carrier_down = true },
  { at = "3.5s", do = "swap-route", node = "desk", stream = "spare" },
  { at = "4s", for = "1s", do = "power-off", role = "grandmaster" },
  { at = "5s", for = "200ms", do = "power-off", node = "screen" },
]
"""

# With room for honest change: journal/counting-work.md has today's figures. A turn of 100 ms would add 200 million or more.
MILLIONS_OF_INSTRUCTIONS = {"gm": 20, "backup": 20, "screen": 20, "desk": 70, "core-red": 80, "box": 150}
MILLIONS_FOR_A_GATEWAY = 550
MILLIONS_FOR_A_CONTROLLER = 80


def test_no_cut_takeover_route_change_or_boot_makes_a_turn_costly(tmp_path):
    with turn_probe.counting_instructions(tmp_path) as counts:
        run = rehearse(tmp_path, EVENTFUL_SHOW, EVENTFUL, "--lockstep", "--latency-ms", 4)
    run.assert_holds("play", "election", "ack")
    print(counts)
    for node, budget in MILLIONS_OF_INSTRUCTIONS.items():
        assert counts[node] < budget * 10**6, f"{node} is over its budget of instructions"


def test_no_turn_of_a_controller_is_costly(tmp_path):
    with turn_probe.counting_instructions(tmp_path, only=["control"]) as counts:
        # Only the count is judged, since valgrind also makes the store slow.
        assert rehearse(tmp_path, EVENTFUL_SHOW, EVENTFUL, "--lockstep", "--latency-ms", 4).report["evidence_complete"]
    print(counts)
    assert 10**6 < counts["control"] < MILLIONS_FOR_A_CONTROLLER * 10**6


@at_paces("deadlines")
def test_no_turn_of_a_gateway_is_costly(tmp_path, pace):
    counted = tmp_path / "callgrind"
    both = f"{pace.prefix[-1]}:{turn_probe.LIBRARY}"
    callgrind = "valgrind", "--tool=callgrind", "--quiet", f"--callgrind-out-file={counted}", "--toggle-collect=*Gateway::work*"
    with Fleet(tmp_path, pace, EVENTFUL.replace('"7s"', '"17s"'), show=as_file(EVENTFUL_SHOW, tmp_path / "show.toml")) as fleet:
        holder = fleet.holder_of("core-red")
        for name in fleet.NAMES:
            fleet.start(name, under=("env", both, *callgrind) if name == holder else ())
        lose_a_machine_and_pause_it(fleet, next(name for name in reversed(fleet.NAMES) if name != holder))
    print(count := turn_probe.instructions_in(counted))
    assert 10**7 < count < MILLIONS_FOR_A_GATEWAY * 10**6


@each_cable
def test_a_backlog_costs_no_more_than_the_same_packets_on_time(tmp_path, cables):
    calm = instructions_for_a_packet(tmp_path / "calm", CALM, 100, cables)
    stopped = instructions_for_a_packet(tmp_path / "stopped", f"{CALM}\n{stops_from(2.8)}", 100, cables)
    for node in calm:
        assert stopped[node] < 1.05 * calm[node], f"catching up costs {node} extra"


@each_cable
def test_the_club_catches_up_after_a_stop_before_any_deadline(tmp_path, cables):
    night = f'duration = "6s"\n{stops_from(4)}'
    with turn_probe.clean_turns(tmp_path, turn_probe.RIG_WITHOUT_FAULTS):
        run = rehearse(tmp_path, CLUB, night, "--lockstep", "--latency-ms", 100, "--cables", cables)
    run.assert_holds("play", "gaps")
    assert run.report["gaps_true"] == 0, "the checker excuses a freeze, and this test does not"
