"""Another maker's RTP sender. Its first argument, and each line of its standard input, is a JSON object of settings.
Channel 1 counts the frames, by 4 for each, above 400000 and for 40 s. Channel N beyond holds level * N, plus a sine with
a period of 48 frames, which is 1 kHz at the right rate."""
import json
import os
import socket
import struct
import sys
import time
import numpy as np

own = dict(port=5004, channels=2, frames=48, rate=48000, ssrc=0x1234, sequence=100, timestamp=5000, level=500000, sine=200000,
           bits=24, drop=0, drop_legs=[0, 1], off=[], pause=0, stall=0, skip=0, counted=0, kind=96, blue_ssrc=0)
own.update(json.loads(sys.argv[1]))
sockets = []
for source, to in own["legs"]:
    made = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    made.bind((source, 0))
    made.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(source))
    sockets.append((made, to))
os.set_blocking(0, False)
due = time.monotonic()
while True:
    with __import__("contextlib").suppress(BlockingIOError):
        for line in os.read(0, 65536).splitlines():
            own.update(json.loads(line))
    time.sleep(own["stall"])  # it then catches up
    due += own["pause"]  # it falls behind for good
    own["timestamp"] += own["skip"]
    own["counted"] += own["skip"]
    own["stall"] = own["pause"] = own["skip"] = 0
    numbers = own["counted"] + np.arange(own["frames"])
    sound = own["level"] * np.arange(1, own["channels"] + 1)[None, :] + np.rint(own["sine"] * np.sin(numbers * np.pi / 24))[:, None]
    sound[:, 0] = 400000 + numbers % 1920000 * 4
    body = sound.astype(">i4").reshape(-1, 1).view(np.uint8)[:, 1 : 1 + own["bits"] // 8].tobytes()
    packet = struct.pack(">BBHII", 0x80, own["kind"], own["sequence"] & 0xFFFF, own["timestamp"] & 0xFFFFFFFF, own["ssrc"]) + body
    due += own["frames"] / own["rate"]
    time.sleep(max(0, due - time.monotonic()))
    for leg, (made, to) in enumerate(sockets):
        if leg not in own["off"] and not (own["drop"] > 0 and leg in own["drop_legs"]):
            try:
                made.sendto(packet[:11] + bytes([packet[11] ^ own["blue_ssrc"] * leg]) + packet[12:], (to, own["port"]))
            except OSError:
                pass
    own["drop"] = max(0, own["drop"] - 1)
    own["sequence"] += 1
    own["timestamp"] += own["frames"]
    own["counted"] += own["frames"]
