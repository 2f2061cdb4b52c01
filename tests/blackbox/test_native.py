"""The same nodes on the kernel's own network: two Linux bridges, and no stand-in switch."""

import ast
import re
import signal
import sys
import time

import numpy as np
import pytest
from guests import API, GEAR, HOSTS, Plant
from pace import CONTENT, at_every_pace, at_paces
from product import CORVANE, as_file
from sound import assert_played, assert_unbroken, await_more_sound, await_sound, read_sound, write_noise

SHOW = GEAR.replace("outputs = 8", "outputs = 2") + """
stream = [{ name = "music", from = "box", wav = "music.wav" }]
route = [{ stream = "music", to = "box" }]
"""
# A rack whose show names a controller is silent until that has run.
NO_CONTROLLER = SHOW.replace('controller = [{ name = "control", switch = "core" }]\n', "")

JUNK = """
import os, random, socket, sys
mouth = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
mouth.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(sys.argv[1]))
while True:
    for target in ((sys.argv[2], 5004), ("224.0.1.129", 319), ("224.0.1.129", 320)):
        mouth.sendto(os.urandom(random.randrange(200)), target)
"""

# The UDP port and DSCP of each of 2,000 packets that arrive on red.
MARKS = """
import socket
ear = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
ear.bind(("red", 0x0800))
print({(int.from_bytes(ip[22:24], "big"), ip[1] >> 2) for ip in (ear.recv(99) for _ in range(2000)) if ip[9] == 17})
"""


# Repeats on both networks a packet that it heard on blue, with its own sound and the present time.
FORGER = """
import socket, struct, sys, time
red, blue = sys.argv[1:]
ear = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
ear.bind(("239.2.0.1", 5004))
ear.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton("239.2.0.1") + socket.inet_aton(blue))
packet, began = ear.recv(2000), time.monotonic()
ear.close()
print("heard", flush=True)
sequence, stamp = struct.unpack(">HI", packet[2:8])
mouth = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
while True:
    n = int((time.monotonic() - began) * 1000)
    head = packet[:2] + struct.pack(">HI", (sequence + n) % 2**16, (stamp + 48 * n) % 2**32) + packet[8:-288]
    for address, group in ((red, "239.1.0.1"), (blue, "239.2.0.1")):
        mouth.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(address))
        mouth.sendto(head + b"\\x00\\x01\\x00" * 96, (group, 5004))
    time.sleep(0.001)
"""


def at_addresses(number):
    return f'red_address = "10.1.0.{number}", blue_address = "10.2.0.{number}",'


def write_show(hall, text=SHOW):
    """Returns the show's file, and the noise that is its music."""
    return as_file(hall.pace.show(text), hall.folder / "show.toml"), write_noise(hall.folder / "music.wav")


def stop_and_listen(hall, device, name):
    await_more_sound(hall.pace, hall.folder / f"{name}.wav")
    device.interrupt()
    return read_sound(hall.folder / f"{name}.wav")


def start_plant(hall, show):
    """The box plays its own stream from the start, and the amplifier is patched to it live."""
    machines = {name: hall.add_machine(name, number) for name, number in HOSTS.items()}
    machines["gm"].start_node("grandmaster", show)
    machines["control"].start_node("controller", show, "--store", hall.folder / "control.db", "--api", API)
    box = machines["box"].start_node("device", show, "--error-ppm", "20", "--verbose", "--listen", hall.folder)
    keeping = ("--listen", hall.folder, "--disk", hall.folder / "amp.disk")
    amp = machines["amp"].start_node("device", show, "--error-ppm", "-20", "--verbose", *keeping)

    wait = ("--wait", hall.pace.limit(30))
    patched = machines["control"].run(CORVANE, "route", "add", "music", "amp", "--controller", API, *wait)
    assert patched.returncode == 0 and "acknowledged" in patched.stdout, patched.stdout + patched.stderr
    amp.await_line("plays music")
    for name in ("amp", "box"):
        await_sound(hall.pace, hall.folder / f"{name}.wav")
    return machines, box, amp


@at_every_pace
def test_a_route_patched_live_plays_bit_exact_while_red_and_then_blue_is_pulled(hall):
    show, noise = write_show(hall)
    machines, box, amp = start_plant(hall, show)
    marks = ast.literal_eval(machines["amp"].run(sys.executable, "-c", MARKS).stdout)
    assert {mark for mark in marks if mark[0] in (319, 320, 5004)} == {(319, 46), (320, 46), (5004, 34)}
    hall.pace.sleep(2)

    for leg in ("red", "blue"):
        hall.ip(*(f"link set dev {name}-{leg} down" for name in HOSTS))
        amp.await_line(f"{leg} is down")
        hall.pace.sleep(3)
        hall.ip(*(f"link set dev {name}-{leg} up" for name in HOSTS))
        amp.await_line(f"{leg} is up", times=2)
        hall.pace.sleep(2)

    for name, device in (("amp", amp), ("box", box)):
        assert_played(hall.pace, stop_and_listen(hall, device, name), noise, seconds=10)


@at_every_pace
def test_an_interface_that_is_removed_and_plugged_in_again_carries_the_show_alone(hall):
    show, noise = write_show(hall, SHOW.replace('name = "box",', 'name = "box", ' + at_addresses(HOSTS["box"])))
    machines, box, amp = start_plant(hall, show)
    hall.pace.sleep(2)

    def joined():
        return re.search("port amp-red .* src ", hall.run("/usr/sbin/bridge", "mdb").stdout)

    hall.ip("link delete amp-red", "link delete box-red")
    hall.pace.settle(1, lambda: all("red is down" in device.log.read_text() for device in (amp, box)))
    for name in ("amp", "box"):
        hall.plug_in(machines[name], "red")
    hall.pace.settle(2, lambda: all(device.log.read_text().count("red is up") >= 2 for device in (amp, box)) and joined())
    hall.ip("link delete blue")
    hall.pace.sleep(2)

    assert_played(hall.pace, stop_and_listen(hall, amp, "amp"), noise, seconds=5)


@at_every_pace
def test_a_flood_of_junk_on_red_costs_no_sample(hall):
    show, noise = write_show(hall)
    machines, box, amp = start_plant(hall, show)
    vandal = hall.add_machine("vandal", 99)
    vandal.start(sys.executable, "-c", JUNK, vandal.addresses["red"], machines["amp"].addresses["red"], keeps_time=False)

    def malformed():
        return int(re.findall(r"red: in .* malformed (\d+)", amp.log.read_text())[-1])

    hall.pace.settle(4, lambda: malformed() > 1_000)

    assert_played(hall.pace, stop_and_listen(hall, amp, "amp"), noise, seconds=3)
    assert malformed() > 1_000


def stutter(pace, *devices):
    with pace.held():
        for stopped, then in [(0.045, 0.055)] * 5 + [(0.075, 0.3)] * 2:
            pace.stop(stopped, *(device.process.pid for device in devices))
            pace.sleep(then)


@at_every_pace
def test_a_stop_that_the_latency_has_room_for_costs_no_sample(hall):
    show, noise = write_show(hall)
    _, box, amp = start_plant(hall, show)
    hall.pace.sleep(0.5)
    stutter(hall.pace, box, amp)
    hall.pace.sleep(0.5)
    assert_played(hall.pace, stop_and_listen(hall, amp, "amp"), noise, seconds=1)


# Writes the samples of a stream on red, as a peer would.
RECORD = """
import socket, sys
ear = socket.socket(2, 2)
ear.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
ear.bind(("239.1.0.1", 5004))
ear.setsockopt(0, socket.IP_ADD_MEMBERSHIP, socket.inet_aton("239.1.0.1") + bytes(4))
with open(sys.argv[1], "wb", buffering=0) as file:
    while packet := ear.recv(1500):
        start = 12 + 4 * (packet[0] & 0x0F)
        if packet[0] & 0x10:
            start += 4 + 4 * int.from_bytes(packet[start + 2 : start + 4], "big")
        file.write(packet[start:])
"""


@at_paces("deadlines", "realtime")
def test_such_a_stop_costs_a_peer_on_one_leg_no_sample_either(hall):
    noise, plant = write_noise(hall.folder / "music.wav"), Plant(hall)
    plant.start()
    recorder = plant.guest.start(sys.executable, "-c", RECORD, hall.folder / "recorded")
    plant.patch("music", "amp:1", outcome="acknowledged")
    hall.pace.sleep(0.5)
    stutter(hall.pace, plant.box, plant.amp)
    hall.pace.sleep(0.5)
    recorder.process.terminate()
    assert_unbroken(np.fromfile(hall.folder / "recorded", np.uint8).reshape(-1, 2, 3)[..., ::-1], noise, seconds=1)


@at_paces("deadlines")
@pytest.mark.parametrize("late", ["box", "amp"])
def test_the_fake_clock_does_not_hide_a_device_that_is_late_once(hall, late):
    show, noise = write_show(hall)
    _, box, amp = start_plant(hall, show)
    hall.pace.sleep(0.5)
    hall.pace.stop(0.105, {"box": box, "amp": amp}[late].process.pid)
    hall.pace.sleep(0.5)
    with pytest.raises(AssertionError, match="samples differ"):
        assert_unbroken(stop_and_listen(hall, amp, "amp"), noise, seconds=0.5)


# An IGMPv3 general query on red, which may be answered at any time in the next 53 minutes.
QUERY = """
import socket
mouth = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_IGMP)
mouth.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"red")
mouth.sendto(bytes.fromhex("11ff eb83 00000000 027d 0000"), ("224.0.0.1", 0))
"""


@at_paces("deadlines")
def test_a_switch_that_has_forgotten_a_stream_and_asks_is_told_at_once(hall):
    write_noise(hall.folder / "music.wav")
    plant = Plant(hall)
    plant.start()
    plant.patch("music", "amp", outcome="acknowledged")

    def is_joined():
        return "port amp-red grp 239.1.0.1" in hall.run("/usr/sbin/bridge", "mdb", "show").stdout

    hall.pace.sleep(3)
    with hall.pace.held():
        # Linux repeats a new join for a moment, and its timers keep the real time.
        time.sleep(3)
        assert is_joined()
        hall.run("/usr/sbin/bridge", *"mdb del dev red port amp-red grp 239.1.0.1".split(), check=True)
        hall.pace.send(signal.SIGSTOP, [plant.box.process.pid])
        hall.pace.sleep(0.16)  # too short for the device to repeat the join by itself
        assert not is_joined()
        assert plant.guest.run(sys.executable, "-c", QUERY).returncode == 0
        hall.pace.sleep(0.02)
        CONTENT.wait_for(is_joined, 0)


# Says when an IGMPv3 report of the stream's group leaves by red.
AWAIT_REPORT = """
import socket
ear = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
ear.bind(("red", 3))
print("listening", flush=True)
while not ((packet := ear.recv(2000))[16:20] == bytes([224, 0, 0, 22]) and bytes([239, 1, 0, 1]) in packet):
    pass
print("reported", flush=True)
"""


def plant_whose_amp_has_an_igmpv2_kernel(hall):
    """Any IGMPv3 report from the amplifier is then the node's own."""
    write_noise(hall.folder / "music.wav")
    plant = Plant(hall)
    plant.machines["amp"].run("sh", "-c", "echo 2 > /proc/sys/net/ipv4/conf/red/force_igmp_version", check=True)
    plant.start()
    return plant


def assert_amp_reports_during(plant, action):
    ear = plant.machines["amp"].start(sys.executable, "-c", AWAIT_REPORT, keeps_time=False)
    CONTENT.wait_for(lambda: "listening" in ear.log.read_text(), 0)
    action()
    CONTENT.wait_for(lambda: "reported" in ear.log.read_text(), 0)


@at_paces("deadlines")
def test_a_join_does_not_wait_for_the_kernels_report(hall):
    """A switch's timer for an earlier leave could run out meanwhile."""
    plant = plant_whose_amp_has_an_igmpv2_kernel(hall)
    assert_amp_reports_during(plant, lambda: plant.patch("music", "amp", outcome="acknowledged"))


@at_paces("deadlines")
def test_a_device_that_hears_nothing_at_all_reports_its_streams_in_any_10_ms(hall):
    plant = plant_whose_amp_has_an_igmpv2_kernel(hall)
    plant.patch("music", "amp", outcome="acknowledged")
    with hall.pace.held():
        hall.pace.send(signal.SIGSTOP, [node.process.pid for node in (plant.box, plant.controller, plant.grandmaster)])
        hall.pace.sleep(0.7)
        for _ in range(3):
            assert_amp_reports_during(plant, lambda: hall.pace.sleep(0.01))


TO_THE_BEACONS = """
import socket
out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
out.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"red")
out.sendto(b"anything", ("224.0.0.200", 5320))
"""


@at_paces("deadlines")
def test_a_device_reports_its_streams_once_more_when_other_traffic_ends_its_silence(hall):
    """No report may have got through between the end of the cut and that traffic."""
    plant = plant_whose_amp_has_an_igmpv2_kernel(hall)
    plant.patch("music", "amp", outcome="acknowledged")

    def end_the_silence():
        assert plant.guest.run(sys.executable, "-c", TO_THE_BEACONS).returncode == 0
        hall.pace.sleep(0.01)

    with hall.pace.held():
        hall.pace.send(signal.SIGSTOP, [node.process.pid for node in (plant.box, plant.controller, plant.grandmaster)])
        hall.pace.sleep(0.7)
        assert_amp_reports_during(plant, end_the_silence)


# Says when three more IGMPv3 reports of the stream's group have left by red, and whether the kernel ever left it.
AWAIT_REPEATS = """
import socket
ear = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
ear.bind(("red", 3))
own = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
own.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, bytes([239, 9, 9, 9, 0, 0, 0, 0]) + socket.if_nametoindex("red").to_bytes(4, "little"))
for _ in range(3):
    while not ((packet := ear.recv(2000))[16:20] == bytes([224, 0, 0, 22]) and bytes([239, 1, 0, 1]) in packet):
        pass
newest_first = open("/proc/net/igmp").read()
print("kept" if 0 <= newest_first.find("090909EF") < newest_first.find("010001EF") else "left", flush=True)
"""


@at_paces("deadlines")
def test_a_silent_streams_join_is_repeated_without_leaving_its_group(hall):
    """The kernel may take seconds between a leave and a join, while another program changes its network."""
    write_noise(hall.folder / "music.wav")
    plant = Plant(hall)
    plant.start()
    plant.patch("music", "amp", outcome="acknowledged")
    CONTENT.wait_for(lambda: "010001EF" in plant.machines["amp"].run("cat", "/proc/net/igmp").stdout, 0)
    hall.pace.send(signal.SIGSTOP, [plant.box.process.pid])
    ear = plant.machines["amp"].start(sys.executable, "-c", AWAIT_REPEATS, keeps_time=False)
    assert CONTENT.wait_for(lambda: ear.log.read_text().strip(), 0) == "kept"


# Syncs and Announces of another domain. They are broadcast, to reach a port as those from its own switch would.
OTHER_CLOCK = """
import socket, struct, time
mouth = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
while True:
    for number, leg in enumerate(("red", "blue"), 1):
        for kind, port, size in (0, 319, 44), (11, 320, 64):
            ptp = struct.pack(">BBHB", kind, 2, size, 5).ljust(size, b"\\0")
            ip = struct.pack(">HHIBBH8B", 0x4500, 28 + size, 0, 1, 17, 0, 10, number, 0, 99, 224, 0, 1, 129)
            ip = ip[:10] + struct.pack(">H", 0xFFFF - sum(struct.unpack(">10H", ip)) % 0xFFFF) + ip[12:]
            mouth.sendto(ip + struct.pack(">4H", port, port, 8 + size, 0) + ptp, (leg, 0x0800, 0, 0, b"\\xff" * 6))
    time.sleep(0.005)
"""


@at_paces("deadlines")
def test_a_switch_that_has_forgotten_ptp_is_told_again_though_another_clock_is_heard(hall):
    assert_joins_ptp_again(hall, "amp")


@at_paces("deadlines")
def test_a_switch_that_has_forgotten_ptp_is_told_again_by_a_leader_that_has_its_quorum(hall):
    assert_joins_ptp_again(hall, "gm")


def assert_joins_ptp_again(hall, node):
    hourly = "mcast_startup_query_interval 360000 mcast_query_interval 360000 mcast_membership_interval 720000"
    for leg in ("red", "blue"):
        hall.ip(f"link set dev {leg} type bridge mcast_querier 0 {hourly}", f"link set dev {leg} type bridge mcast_querier 1")
    write_noise(hall.folder / "music.wav")
    plant = Plant(hall)
    plant.start()
    plant.guest.start(sys.executable, "-c", OTHER_CLOCK, keeps_time=False)

    def joins():
        return len(re.findall(rf"port {node}-\w+ grp 224\.0\.1\.129", hall.run("/usr/sbin/bridge", "mdb", "show").stdout))

    hall.pace.sleep(3)
    with hall.pace.held():
        # Linux repeats a new join for a moment, and its timers keep the real time.
        time.sleep(3)
        assert joins() == 2
        for leg in ("red", "blue"):
            hall.run("/usr/sbin/bridge", *f"mdb del dev {leg} port {node}-{leg} grp 224.0.1.129".split(), check=True)
        assert joins() == 0
        hall.pace.sleep(4)
        CONTENT.wait_for(lambda: joins() == 2, 0)


@at_every_pace
def test_a_device_holds_hundreds_of_source_specific_joins(hall):
    # Their sender is never started: what is tested is the joins. The one that is heard comes last.
    crowded = (
        NO_CONTROLLER.replace("outputs = 2 },\n]", 'outputs = 402 },\n  { name = "ghost", kind = "console", switch = "core" },\n]')
        .replace('"ghost",', '"ghost", ' + at_addresses(7))
        .replace('name = "box",', 'name = "box", ' + at_addresses(HOSTS["box"]))
        .replace("stream = [", 'stream = [{ name = "mic-{1..400}", from = "ghost", channels = 1 }, ')
        .replace("route = [", 'route = [{ stream = ["mic-*", "music"], to = "amp" }, ')
    )
    machines = {name: hall.add_machine(name, number) for name, number in HOSTS.items()}
    show, _ = write_show(hall, crowded)
    machines["gm"].start_node("grandmaster", show)
    machines["box"].start_node("device", show)
    amp = machines["amp"].start_node("device", show, "--verbose")

    def has_played():
        return re.search(r"output 401: played [1-9]\d{2,}", amp.log.read_text())

    def joins():
        memberships = hall.run("/usr/sbin/bridge", "mdb", check=True).stdout
        return sum("port amp-" in line and " src " in line for line in memberships.splitlines())

    amp.await_line("output 401: played", times=3)
    hall.pace.settle(0, lambda: has_played() and joins() == 2 * 401)
    assert has_played()
    assert joins() == 2 * 401


@at_every_pace
def test_a_device_that_may_not_have_a_packet_ring_plays_from_sockets(hall):
    show, noise = write_show(hall, NO_CONTROLLER)
    machines = {name: hall.add_machine(name, number) for name, number in HOSTS.items()}
    machines["gm"].start_node("grandmaster", show)
    machines["amp"].start_node("device", show)
    node = ("device", "box", "--show", show, "--red", "red", "--blue", "blue", "--listen", hall.folder)
    box = machines["box"].start("setpriv", "--bounding-set=-net_raw", "--inh-caps=-net_raw", CORVANE, *node)
    box.await_line("media comes through sockets")
    box.await_line("plays music")
    hall.pace.sleep(1.5)
    await_sound(hall.pace, hall.folder / "box.wav")
    assert_played(hall.pace, stop_and_listen(hall, box, "box"), noise, seconds=1)


def test_a_wrong_interface_or_role_is_refused_with_its_fix(hall):
    show, _ = write_show(hall, SHOW.replace('name = "amp",', 'name = "amp", ' + at_addresses(HOSTS["amp"])))
    machine = hall.add_machine("amp", HOSTS["box"])
    for role, red, fix in [
        ("device", "eth7", 'there is no interface "eth7"'),
        ("device", "red", "ip address add 10.1.0.6/16 dev red"),
        ("grandmaster", "red", "corvane device amp"),
    ]:
        done = machine.run(CORVANE, role, "amp", "--show", show, "--red", red, "--blue", "blue")
        assert done.returncode == 2 and fix in done.stderr, done.stderr


@at_paces("deadlines")
@pytest.mark.parametrize("fault", ["link delete red", "address delete 10.1.0.{}/16 dev red"])
def test_a_device_starts_on_one_network_and_takes_up_the_other_when_it_comes(hall, fault):
    show, noise = write_show(hall, NO_CONTROLLER.replace('name = "box",', 'name = "box", ' + at_addresses(HOSTS["box"])))
    machines = {name: hall.add_machine(name, HOSTS[name]) for name in ("gm", "box")}
    machines["box"].ip(fault.format(HOSTS["box"]))
    machines["gm"].start_node("grandmaster", show)
    box = machines["box"].start_node("device", show, "--listen", hall.folder)
    box.await_line("plays music")
    await_sound(hall.pace, hall.folder / "box.wav")

    if fault.startswith("link"):
        hall.plug_in(machines["box"], "red")
    else:
        machines["box"].ip(fault.format(HOSTS["box"]).replace("delete", "add"))
    box.await_line("red is up")
    hall.pace.sleep(1)
    hall.ip("link delete box-blue")
    hall.pace.sleep(1)
    assert_unbroken(stop_and_listen(hall, box, "box"), noise, seconds=1.5)


@at_paces("deadlines")
def test_a_sender_goes_back_to_its_fixed_address(hall):
    show, _ = write_show(hall, SHOW.replace('name = "box",', 'name = "box", ' + at_addresses(HOSTS["box"])))
    machine = hall.add_machine("box", HOSTS["box"])
    machine.ip("address add 169.254.7.7/16 dev red")
    box = machine.start_node("device", show)
    box.await_line("red is up")
    machine.ip(f"address delete {machine.addresses['red']}/16 dev red")
    box.await_line("red now has 169.254.7.7")
    machine.ip(f"address add {machine.addresses['red']}/16 dev red")
    box.await_line(f"red now has {machine.addresses['red']}", seconds=5)


@at_paces("deadlines")
def test_a_device_keeps_its_packet_rings_when_an_interface_is_replaced(hall):
    """To close a ring or make one takes tens of milliseconds, which the other network's packets would wait for."""
    show, _ = write_show(hall)
    machine = hall.add_machine("box", HOSTS["box"])
    box = machine.start_node("device", show)
    box.await_line("red is up")

    def rings():
        """Every packet socket, with its type. A ring is raw, which is 3."""
        return {line.split()[-1]: line.split()[2] for line in machine.run("cat", "/proc/net/packet").stdout.splitlines()[1:]}

    before = rings()
    hall.ip("link delete box-red")
    box.await_line("red is down")
    hall.plug_in(machine, "red")
    box.await_line("red is up", times=2)
    assert list(before.values()).count("3") == 2 and rings() == before


@at_paces("deadlines")
def test_a_second_node_on_the_same_addresses_refuses_to_start(hall):
    show, _ = write_show(hall)
    machine = hall.add_machine("box", HOSTS["box"])
    machine.start_node("device", show).await_line("red is up")
    second = machine.start(CORVANE, "grandmaster", "gm", "--show", show, "--red", "red", "--blue", "blue")
    second.await_line("another node is running on red", seconds=5)
    assert second.wait() == 2


@at_paces("deadlines")
def test_a_device_does_not_play_another_plant_that_has_the_same_show_file(hall):
    show, _ = write_show(hall, NO_CONTROLLER.replace('to = "box"', 'to = ["box", "amp"]'))
    started = {}
    for plant, nodes in (("ours", ("gm", "amp")), ("theirs", ("gm", "box"))):
        folder = hall.folder / plant
        folder.mkdir()
        assert hall.run(CORVANE, "key", "new", folder / "show.key").returncode == 0
        for name in nodes:
            machine = hall.add_machine(f"{name}{len(plant)}", HOSTS[name] + 20 * len(plant))
            options = ("--show", show, "--key", folder / "show.key", "--red", "red", "--blue", "blue")
            listen = () if name == "gm" else ("--listen", hall.folder)
            started[name] = machine.start(CORVANE, "grandmaster" if name == "gm" else "device", name, *options, *listen)
    for name in ("box", "amp"):
        started[name].await_line("plays music")
    hall.pace.sleep(3)
    assert stop_and_listen(hall, started["box"], "box").any()
    assert not stop_and_listen(hall, started["amp"], "amp").any()


@at_paces("deadlines")
@pytest.mark.parametrize("old_key_file", [False, True])
def test_a_guest_is_never_played_in_a_plant_with_keys_and_a_sender_may_move_with_no_controller(hall, old_key_file):
    text = NO_CONTROLLER.replace('to = "box"', 'to = "amp"').replace("wav =", 'group = "239.1.0.1", wav =')
    show, noise = write_show(hall, text.replace('voters = "devices"', 'voters = "few"'))
    key = ("--key", hall.folder / "show.key")
    assert hall.run(CORVANE, "key", "new", key[1]).returncode == 0
    if old_key_file:
        key[1].write_text("".join(line for line in key[1].read_text().splitlines(True) if not line.startswith("plant ")))
    machines = {name: hall.add_machine(name, HOSTS[name]) for name in ("gm", "box", "amp")}
    machines["gm"].start_node("grandmaster", show, *key)
    box = machines["box"].start_node("device", show, *key)
    box.await_line("holdover")
    guest = hall.add_machine("guest", 99)
    guest.start(sys.executable, "-c", FORGER, *guest.addresses.values()).await_line("heard")
    box.interrupt()

    machines["box"].ip(*(f"address {verb} 10.{n}.0.{host}/16 dev {leg}" for n, leg in ((1, "red"), (2, "blue"))
                         for verb, host in (("delete", HOSTS["box"]), ("add", 50))))
    amp = machines["amp"].start_node("device", show, *key, "--listen", hall.folder)
    amp.await_line("plays music")
    hall.pace.sleep(1)
    machines["box"].start_node("device", show, *key)
    hall.pace.sleep(5)
    assert_unbroken(stop_and_listen(hall, amp, "amp"), noise, seconds=1)


@at_paces("deadlines")
def test_a_second_sender_on_a_stream_raises_an_alarm(hall):
    write_noise(hall.folder / "music.wav")
    plant = Plant(hall)
    plant.start()
    plant.patch("music", "amp", outcome="acknowledged")
    plant.guest.start(sys.executable, "-c", FORGER, *plant.guest.addresses.values())
    plant.controller.await_that(lambda: "A second sender" in plant.ask("status").stdout, seconds=10)
