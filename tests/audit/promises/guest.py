"""Other people's senders, for venue.py: `send MARK BYTES_IN_A_FRAME`, `forge MARK RED_GROUP BLUE_GROUP`, or `sine HERTZ FAST_PPM`."""
import contextlib
import itertools
import math
import os
import select
import socket
import struct
import sys
import time

LOOP, PORT = 2**16, 5004


def open_leg(name):
    leg = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    leg.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, name.encode())
    leg.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_LOOP, 0)
    return leg


def send_both(legs, groups, packet):
    for leg, group in zip(legs, groups):
        with contextlib.suppress(OSError):
            leg.sendto(packet, (group, PORT))


def send(legs, mark, width):
    """Its place follows the machine's clock, so that it goes forward through a restart. Its timestamps begin anywhere."""
    sound = b"".join((mark * LOOP + n % LOOP).to_bytes(3, "big") for n in range(LOOP + 480))
    sequence, offset, ssrc = struct.unpack("III", os.urandom(12))
    for n in itertools.count(int(time.monotonic() * 250)):
        time.sleep(max(0, n / 250 - time.monotonic()))
        head = struct.pack(">BBHII", 0x80, 96, (sequence + n) % 2**16, (offset + n * 192) % 2**32, ssrc)
        send_both(legs, ["239.69.0.1", "239.70.0.1"], head + sound[n * 192 % LOOP * 3:][:192 * int(width)])


def sine(legs, hertz, fast_ppm):
    """A feed on a clock of its own."""
    sound = b"".join(round(2**22 * math.sin(2 * math.pi * hertz * n / 48000)).to_bytes(3, "big", signed=True) for n in range(48000))
    sequence, offset, ssrc = struct.unpack("III", os.urandom(12))
    began = time.monotonic()
    for n in itertools.count():
        time.sleep(max(0, began + n / 250 / (1 + int(fast_ppm) / 1e6) - time.monotonic()))
        head = struct.pack(">BBHII", 0x80, 96, (sequence + n) % 2**16, (offset + n * 192) % 2**32, ssrc)
        send_both(legs, ["239.69.0.1", "239.70.0.1"], head + sound[n % 250 * 576:][:576])


def forge(legs, mark, *groups):
    """Keeps 20 ms ahead of the last packet that it heard, under that packet's header."""
    ear = open_leg("blue")
    ear.bind((groups[1], PORT))
    ear.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP,
                   socket.inet_aton(groups[1]) + struct.pack("Ii", 0, socket.if_nametoindex("blue")))
    select.select([ear], [], [])
    packet, began = ear.recv(2000), time.monotonic()
    ear.close()
    sequence, stamp = struct.unpack(">HI", packet[2:8])
    for n in itertools.count(20):
        time.sleep(max(0, began + (n - 20) / 1000 - time.monotonic()))
        head = packet[:2] + struct.pack(">HI", (sequence + n) % 2**16, (stamp + 48 * n) % 2**32) + packet[8:-144]
        send_both(legs, groups, head + (mark * LOOP + 1).to_bytes(3, "big") * 48)


if __name__ == "__main__":
    {"send": send, "forge": forge, "sine": sine}[sys.argv[1]]([open_leg("red"), open_leg("blue")], int(sys.argv[2]), *sys.argv[3:])
