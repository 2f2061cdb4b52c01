"""Outside gear, which here is the kernel's own IP stack, joins a running rig through a socket in the wall."""

import json
import sys

import pytest
from namespaces import open_hall
from pace import FakeClock, at_every_pace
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
group, own, source, timeout = sys.argv[1:]
ear = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
ear.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
ear.bind((group, 5004))
ear.settimeout(float(timeout))
IP_ADD_SOURCE_MEMBERSHIP = 39
ear.setsockopt(socket.IPPROTO_IP, IP_ADD_SOURCE_MEMBERSHIP, b"".join(map(socket.inet_aton, (group, own, source))))
heard = [(ear.recv(1500), time.time_ns()) for _ in range(1000)]
print([[int.from_bytes(packet[2:4], "big"), came, int.from_bytes(packet[4:12], "big")] for packet, came in heard])
"""

# Each datagram has its number where RTP has one, and then the time at which it was sent.
SPEAK = """
import itertools, socket, sys, time
mouth = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
mouth.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(sys.argv[2]))
for count in itertools.count():
    mouth.sendto(count.to_bytes(4, "big") + time.time_ns().to_bytes(8, "big") + bytes(293), (sys.argv[1], 5004))
    time.sleep(0.001)
"""

# Makes a lasting tap as `ip tuntap add` does, but does not let go of it.
HOLD_TAP = """
import fcntl, signal, struct
TUNSETIFF, TUNSETPERSIST, IFF_TAP_NO_PI = 0x400454CA, 0x400454CB, 0x1002
tap = open("/dev/net/tun", "r+b", buffering=0)
fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", b"tap-red", IFF_TAP_NO_PI))
fcntl.ioctl(tap, TUNSETPERSIST, 1)
print("held", flush=True)
signal.pause()
"""

BOX = 8  # the last byte of its addresses: it follows six switches and the grandmaster


def assert_hears_every_packet(machine, group, own, source):
    """Returns when each came, and the eight bytes after its number."""
    done = machine.run(sys.executable, "-c", LISTEN, group, own, source, machine.hall.pace.timeout(30))
    assert done.returncode == 0, done.stderr
    numbers, came, after = zip(*json.loads(done.stdout))
    assert list(numbers) == [(numbers[0] + n) % 65_536 for n in range(1000)]
    return came, after


def assert_in_time(pace, delays_ns):
    """Only on the fake clock, since a guest's own script is not punctual on the real one."""
    assert not isinstance(pace, FakeClock) or max(delays_ns) < pace.latency_ms * 1e6 / 2


def frames_in(machine, interface):
    return json.loads(machine.run("ip", "-json", "-stats", "link", "show", interface).stdout)[0]["stats64"]["rx"]["packets"]


@pytest.fixture
def hall(tmp_path, pace):
    with open_hall(tmp_path, pace) as opened:
        plant = opened.start(CORVANE, "up", as_file(pace.show(SHOW), tmp_path / "show.toml"), "--out", tmp_path / "out")
        plant.await_line("is up")
        opened.plant = plant
        yield opened
        plant.end_the_night(tmp_path / "out")


@at_every_pace
def test_a_guest_on_a_veth_gets_what_it_joins_on_either_network_until_it_leaves(hall):
    guest = hall.add_machine("guest", 200)
    for network in (1, 2):
        came, _ = assert_hears_every_packet(guest, f"239.{network}.0.2", f"10.{network}.0.200", f"10.{network}.0.{BOX}")
        began = [at - count * 1_000_000 for count, at in enumerate(came)]
        assert_in_time(hall.pace, [each - min(began) for each in began])

    def has_stopped():
        """PTP still comes, but not the stream's 1,000 packets a second."""
        with hall.pace.held():
            before = frames_in(guest, "red")
            hall.pace.sleep(1)
            return frames_in(guest, "red") - before < 200

    hall.pace.sleep(1)
    hall.pace.wait_for(has_stopped, 0)

    def answers_arp():
        return f"02:c0:0a:01:00:{BOX:02x}" in guest.run("ip", "neighbour").stdout

    guest.run(sys.executable, "-c", f"import socket; socket.socket(2, 2).sendto(b'', ('10.1.0.{BOX}', 9))")
    hall.pace.settle(1, answers_arp)
    assert answers_arp()


@at_every_pace
def test_a_guests_stream_crosses_the_plant_to_a_guest_on_a_tap(hall):
    if hall.run("ip", "tuntap", "add", "name", "tap-red", "mode", "tap").returncode != 0:
        pytest.skip("this user may not make a tap")
    hall.ip("address add 10.1.0.201/16 dev tap-red", "link set dev tap-red up")
    hall.add_machine("guest", 200).start(sys.executable, "-c", SPEAK, "239.69.0.1", "10.1.0.200")
    came, sent = assert_hears_every_packet(hall, "239.69.0.1", "10.1.0.201", "10.1.0.200")
    assert_in_time(hall.pace, [at - then for at, then in zip(came, sent)])


def test_a_tap_that_is_busy_when_it_is_first_seen_is_plugged_in_once_it_is_free(hall):
    if hall.run("ip", "tuntap", "add", "name", "spare", "mode", "tap").returncode != 0:
        pytest.skip("this user may not make a tap")
    maker = hall.start(sys.executable, "-c", HOLD_TAP)
    maker.await_line("held")
    hall.ip("link set dev tap-red up")
    hall.plant.await_line("cannot attach to the tap tap-red")
    maker.process.kill()
    hall.plant.await_that(lambda: frames_in(hall, "tap-red") > 0)
    assert hall.plant.log.read_text().count("cannot attach") == 1
