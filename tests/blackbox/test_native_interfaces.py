"""Nodes on interfaces as Linux machines really have them. Every setting is changed only in the test's namespaces."""

import sys

from guests import GEAR, HOSTS, Plant, sdp_by_hand
from product import as_file
from sound import write_noise

# Sends one-channel L24 to 239.69.0.N with each 802.1Q tag in turn.
TAGGED_SENDER = """
import itertools, socket, struct, sys, time
mouth = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
mouth.bind(("red", 0))
began = time.monotonic()
for packet in itertools.count():
    time.sleep(max(0, began + packet / 1000 - time.monotonic()))
    rtp = struct.pack("!BBHII", 0x80, 96, packet % 65536, 48 * packet, 77) + b"\\1" * 144
    udp = struct.pack("!4H", 5004, 5004, 8 + len(rtp), 0) + rtp
    for n, tag in enumerate(sys.argv[1:], 1):
        ip = struct.pack("!BBHIBBH8B", 0x45, 0, 20 + len(udp), 0x4000, 32, 17, 0, 10, 1, 0, 99, 239, 69, 0, n)
        ip = ip[:10] + struct.pack("!H", 0xFFFF - sum(struct.unpack("!10H", ip)) % 0xFFFF) + ip[12:]
        mouth.send(bytes.fromhex(f"01005e4500{n:02} 020000000004 8100 {tag} 0800") + ip + udp)
"""


def sysctl(machine, name, value=None):
    file = f"/proc/sys/net/ipv4/{name}"
    done = machine.run("cat", file) if value is None else machine.run("tee", file, input=str(value))
    assert done.returncode == 0, done.stderr
    return int(done.stdout)


def cabled_plant(hall):
    write_noise(hall.folder / "music.wav")
    return Plant(hall)


def route_guest(plant, number):
    sdp = as_file(sdp_by_hand("audio", "L24/48000/1", f"239.69.0.{number}"), plant.folder / "guest.sdp")
    return (f"guest-{number}", f"amp:{number}", "--sdp", sdp)


def test_a_priority_tag_is_no_vlan_but_another_vlan_is(hall):
    plant = cabled_plant(hall)
    plant.start()
    plant.guest.start(sys.executable, "-c", TAGGED_SENDER, "c007", "c000")
    other_vlan = ("route", "add", *route_guest(plant, 1), "--id", "other-vlan", "--wait", 0)
    plant.amp.await_that(lambda: plant.ask(*other_vlan).stdout.startswith("pending"))
    plant.amp.await_line("output 1 plays")
    plant.patch(*route_guest(plant, 2))
    listed = plant.ask("route", "list", "--stream", "guest-1", "--wait", hall.pace.limit(10)).stdout
    assert "guest-1" in listed and "unprotected" not in listed


def test_an_address_with_a_label_is_used(hall):
    amp = hall.add_machine("amp", HOSTS["amp"])
    amp.ip("address flush dev red", "address add 169.254.7.3/16 scope link dev red label red:avahi")
    node = amp.start_node("device", as_file(GEAR, hall.folder / "show.toml"))
    node.await_line("blue is")
    assert "169.254.7.3" in node.log.read_text()


def test_two_link_local_networks_both_work_under_a_strict_path_filter(hall):
    plant = cabled_plant(hall)
    for name, machine in plant.machines.items():
        sysctl(machine, "conf/all/rp_filter", 1)
        for net, leg in enumerate(("red", "blue"), 1):
            sysctl(machine, f"conf/{leg}/rp_filter", 0)
            machine.ip(f"address flush dev {leg}", f"address add 169.254.{net}.{HOSTS[name]}/16 scope link dev {leg}")
    plant.start()
    plant.patch("music", "amp", outcome="acknowledged")
    plant.amp.await_line("rp_filter on blue was strict")
    assert sysctl(plant.machines["amp"], "conf/all/rp_filter") == 1


def test_joins_are_not_limited_by_what_one_socket_may_hold(hall):
    plant = cabled_plant(hall)
    sysctl(plant.machines["amp"], "igmp_max_memberships", 1)
    plant.start()
    plant.patch("music", "amp", outcome="acknowledged")
