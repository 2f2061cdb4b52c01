"""A stranger on the cables, for gear.py: `record FILE PORT...`, or `replay FILE`, which sends it all again where it went."""
import contextlib
import pickle
import select
import socket
import sys
import time

ALL_PROTOCOLS = 3


def frames(file):
    """(time, port, whether it was leaving by that port, bytes)"""
    with open(file, "rb") as recording, contextlib.suppress(EOFError, pickle.UnpicklingError):
        while True:
            yield pickle.load(recording)


def open_port(name, protocol):
    port = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    port.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
    port.bind((name, protocol))
    return port


def record(file, *names):
    ports = [open_port(name, ALL_PROTOCOLS) for name in names]
    with open(file, "wb", buffering=0) as recording:
        while True:
            for port in select.select(ports, [], [])[0]:
                frame, (name, _, direction, *_) = port.recvfrom(2000)
                recording.write(pickle.dumps((time.time(), name, direction == socket.PACKET_OUTGOING, frame)))


def replay(file):
    """Control and PTP, at four times the speed."""
    sent, ports = [each for each in frames(file) if each[2] and each[3][36:38] != (5004).to_bytes(2, "big")], {}
    began = time.time()
    for t, name, _, frame in sent:
        time.sleep(max(0, began + (t - sent[0][0]) / 4 - time.time()))
        if name not in ports:
            ports[name] = open_port(name, 0)
        ports[name].send(frame[:40] + bytes(2) + frame[42:] if frame[23] == 17 else frame)  # A veth leaves no checksum.
    print(len(sent))


if __name__ == "__main__":
    {"record": record, "replay": replay}[sys.argv[1]](*sys.argv[2:])
