"""Outside gear, which here is the kernel's own IP stack, joins a running rig through a socket in the wall."""

import itertools
import json
import sys
import time

import numpy as np
import pytest
from host import HOST
from namespaces import open_hall
from product import CORVANE, as_file

SHOW = """
name = "With a guest"
latency = "100ms"
switch = [{ name = "core" }, { name = ["stage", "foyer"], uplink = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
device = [
  { name = "box", kind = "stage-box", switch = "stage" },
  { name = "amp", kind = "amplifier", switch = "core", outputs = 2 },
]
wall = [{ name = ["guest", "tap"], switch = ["foyer", "stage"] }]
stream = [{ name = "music", from = "box" }, { name = "private", from = "box", group = "239.1.0.2" }]
route = [{ stream = "music", to = "amp" }]
"""

# Joins a group with a stock socket, and prints the first 1,000 datagrams' RTP sequence numbers, and when each came.
LISTEN = """
import socket, sys, time
group, own, source = sys.argv[1:]
ear = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
ear.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
ear.bind((group, 5004))
ear.settimeout(30)
IP_ADD_SOURCE_MEMBERSHIP = 39
ear.setsockopt(socket.IPPROTO_IP, IP_ADD_SOURCE_MEMBERSHIP, b"".join(map(socket.inet_aton, (group, own, source))))
print([[int.from_bytes(ear.recv(1500)[2:4], "big"), time.time()] for _ in range(1000)])
"""

SPEAK = """
import socket, sys, time
mouth = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
mouth.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(sys.argv[2]))
for count in range(60_000):
    mouth.sendto(count.to_bytes(4, "big") + bytes(301), (sys.argv[1], 5004))
    time.sleep(0.001)
"""

BOX = 8  # the last byte of its addresses: it follows six switches and the grandmaster


def assert_hears_every_packet(machine, group, own, source, sender_is_ours=True):
    done = machine.run(sys.executable, "-c", LISTEN, group, own, source)
    assert done.returncode == 0, done.stderr
    for (before, _), (number, came) in itertools.pairwise(json.loads(done.stdout)):
        # Ours skips only what is past its deadline, so those deadlines have just gone by. A guest skips nothing.
        if skipped := (number - before - 1) % 65_536:
            deadlines = came - np.arange(skipped) / 1000
            assert sender_is_ours and HOST.hopeless_at(deadlines).all(), f"{number} followed {before}"
            HOST.blame(f"{skipped} packets that were never sent")


def frames_in(machine, interface):
    return json.loads(machine.run("ip", "-json", "-stats", "link", "show", interface).stdout)[0]["stats64"]["rx"]["packets"]


@pytest.fixture
def hall(tmp_path):
    with open_hall(tmp_path) as opened:
        plant = opened.start(CORVANE, "up", as_file(SHOW, tmp_path / "show.toml"), "--out", tmp_path / "out")
        plant.await_line("is up")
        yield opened
        plant.end_the_night(tmp_path / "out")


@pytest.mark.realtime
def test_a_guest_on_a_veth_gets_what_it_joins_on_either_network_until_it_leaves(hall):
    guest = hall.add_machine("guest", 200)
    for network in (1, 2):
        assert_hears_every_packet(guest, f"239.{network}.0.2", f"10.{network}.0.200", f"10.{network}.0.{BOX}")

    time.sleep(1)
    before = frames_in(guest, "red")
    time.sleep(1)
    assert frames_in(guest, "red") - before < 200, "PTP still comes, but the stream has stopped"

    guest.run(sys.executable, "-c", f"import socket; socket.socket(2, 2).sendto(b'', ('10.1.0.{BOX}', 9))")
    time.sleep(1)
    assert f"02:c0:0a:01:00:{BOX:02x}" in guest.run("ip", "neighbour").stdout, "a device answers ARP"


@pytest.mark.realtime
def test_a_guests_stream_crosses_the_plant_to_a_guest_on_a_tap(hall):
    if hall.run("ip", "tuntap", "add", "name", "tap-red", "mode", "tap").returncode != 0:
        pytest.skip("this user may not make a tap")
    hall.ip("address add 10.1.0.201/16 dev tap-red", "link set dev tap-red up")
    hall.add_machine("guest", 200).start(sys.executable, "-c", SPEAK, "239.69.0.1", "10.1.0.200")
    assert_hears_every_packet(hall, "239.69.0.1", "10.1.0.201", "10.1.0.200", sender_is_ours=False)
