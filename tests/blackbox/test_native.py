"""The same nodes on the kernel's own network: two Linux bridges, and no stand-in switch."""

import ast
import re
import sys
import time

import pytest
from guests import API, GEAR, HOSTS
from product import CORVANE, as_file
from sound import assert_played_unbroken, write_noise

SHOW = GEAR.replace("outputs = 8", "outputs = 2") + """
stream = [{ name = "music", from = "box", wav = "music.wav" }]
route = [{ stream = "music", to = "box" }]
"""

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


def start_plant(hall, show):
    """The box plays its own stream from the start, and the amplifier is patched to it live."""
    machines = {name: hall.add_machine(name, number) for name, number in HOSTS.items()}
    machines["gm"].start_node("grandmaster", show)
    machines["control"].start_node("controller", show, "--store", hall.folder / "control.db", "--api", API)
    box = machines["box"].start_node("device", show, "--error-ppm", "20", "--verbose", "--listen", hall.folder)
    keeping = ("--listen", hall.folder, "--disk", hall.folder / "amp.disk")
    amp = machines["amp"].start_node("device", show, "--error-ppm", "-20", "--verbose", *keeping)

    patched = machines["control"].run(CORVANE, "route", "add", "music", "amp", "--controller", API, "--wait", "30")
    assert patched.returncode == 0 and "acknowledged" in patched.stdout, patched.stdout + patched.stderr
    return machines, box, amp


@pytest.mark.realtime
def test_a_route_patched_live_plays_bit_exact_while_red_and_then_blue_is_pulled(hall):
    noise = write_noise(hall.folder / "music.wav")
    machines, box, amp = start_plant(hall, as_file(SHOW, hall.folder / "show.toml"))
    amp.await_line("plays music")
    marks = ast.literal_eval(machines["amp"].run(sys.executable, "-c", MARKS).stdout)
    assert {mark for mark in marks if mark[0] in (319, 320, 5004)} == {(319, 46), (320, 46), (5004, 34)}
    time.sleep(2)

    for leg in ("red", "blue"):
        hall.ip(*(f"link set dev {name}-{leg} down" for name in HOSTS))
        amp.await_line(f"{leg} is down")
        time.sleep(3)
        hall.ip(*(f"link set dev {name}-{leg} up" for name in HOSTS))
        amp.await_line(f"{leg} is up", times=2)
        time.sleep(2)

    for name, device in (("amp", amp), ("box", box)):
        device.interrupt()
        assert_played_unbroken(hall.folder / f"{name}.wav", noise, seconds=10)


@pytest.mark.realtime
def test_an_interface_that_is_removed_and_plugged_in_again_carries_the_show_alone(hall):
    noise = write_noise(hall.folder / "music.wav")
    machines, box, amp = start_plant(hall, as_file(SHOW, hall.folder / "show.toml"))
    amp.await_line("plays music")
    time.sleep(2)

    hall.ip("link delete amp-red", "link delete box-red")
    time.sleep(1)
    for name in ("amp", "box"):
        hall.plug_in(machines[name], "red")
    time.sleep(2)
    hall.ip("link delete blue")
    time.sleep(2)

    amp.interrupt()
    assert_played_unbroken(hall.folder / "amp.wav", noise, seconds=5)


@pytest.mark.realtime
def test_a_flood_of_junk_on_red_costs_no_sample(hall):
    noise = write_noise(hall.folder / "music.wav")
    machines, box, amp = start_plant(hall, as_file(SHOW, hall.folder / "show.toml"))
    amp.await_line("plays music")
    vandal = hall.add_machine("vandal", 99)
    vandal.start(sys.executable, "-c", JUNK, vandal.addresses["red"], machines["amp"].addresses["red"])
    time.sleep(4)

    amp.interrupt()
    assert_played_unbroken(hall.folder / "amp.wav", noise, seconds=3)
    assert int(re.findall(r"red: in .* malformed (\d+)", amp.log.read_text())[-1]) > 1_000


@pytest.mark.realtime
def test_a_device_holds_hundreds_of_source_specific_joins(hall):
    write_noise(hall.folder / "music.wav")
    # Their sender is never started: what is tested is the joins. The one that is heard comes last.
    crowded = (
        SHOW.replace("outputs = 2 },\n]", 'outputs = 402 },\n  { name = "ghost", kind = "console", switch = "core" },\n]')
        .replace("stream = [", 'stream = [{ name = "mic-{1..400}", from = "ghost", channels = 1 }, ')
        .replace("route = [", 'route = [{ stream = ["mic-*", "music"], to = "amp" }, ')
    )
    machines = {name: hall.add_machine(name, number) for name, number in HOSTS.items()}
    show = as_file(crowded, hall.folder / "show.toml")
    machines["gm"].start_node("grandmaster", show)
    machines["box"].start_node("device", show)
    amp = machines["amp"].start_node("device", show, "--verbose")

    amp.await_line("output 401: played", times=3)
    assert re.search(r"output 401: played [1-9]\d{2,}", amp.log.read_text())
    memberships = hall.run("/usr/sbin/bridge", "mdb", check=True).stdout
    joined = [line for line in memberships.splitlines() if "port amp-" in line and " src " in line]
    assert len(joined) == 2 * 401


@pytest.mark.realtime
def test_a_device_that_may_not_have_a_packet_ring_plays_from_sockets(hall):
    noise = write_noise(hall.folder / "music.wav")
    show = as_file(SHOW, hall.folder / "show.toml")
    machines = {name: hall.add_machine(name, number) for name, number in HOSTS.items()}
    machines["gm"].start_node("grandmaster", show)
    machines["amp"].start_node("device", show)
    node = ("device", "box", "--show", show, "--red", "red", "--blue", "blue", "--listen", hall.folder)
    box = machines["box"].start("setpriv", "--bounding-set=-net_raw", "--inh-caps=-net_raw", CORVANE, *node)
    box.await_line("media comes through sockets")
    box.await_line("plays music")
    time.sleep(1.5)
    box.interrupt()
    assert_played_unbroken(hall.folder / "box.wav", noise, seconds=1)


def test_a_wrong_interface_or_role_is_refused_with_its_fix(hall):
    write_noise(hall.folder / "music.wav")
    show = as_file(SHOW, hall.folder / "show.toml")
    machine = hall.add_machine("amp", HOSTS["box"])
    for role, red, fix in [
        ("device", "eth7", 'there is no interface "eth7"'),
        ("device", "red", "ip address add 10.1.0.6/16 dev red"),
        ("grandmaster", "red", "corvane device amp"),
    ]:
        done = machine.run(CORVANE, role, "amp", "--show", show, "--red", red, "--blue", "blue")
        assert done.returncode == 2 and fix in done.stderr, done.stderr
