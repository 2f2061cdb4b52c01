"""An installed device's threads do not depend on one another: each test stops one, and waits for the others' work."""

import contextlib
import ctypes
import os
import re
import sys
from pathlib import Path

import pytest
from guests import MUSIC, Plant
from pace import at_paces
from sound import assert_unbroken, write_noise

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
ALL_CHILDREN = 0x40000000


@contextlib.contextmanager
def stopped(thread):
    def ptrace(request):
        return ctypes.CDLL(None).ptrace(request, thread, None, None) == 0

    if not ptrace(PTRACE_SEIZE):
        pytest.skip("this machine does not let a test stop one thread of its child")
    assert ptrace(PTRACE_INTERRUPT)
    os.waitpid(thread, ALL_CHILDREN)
    try:
        yield
    finally:
        ptrace(PTRACE_DETACH)


def await_packets_from(program, packets):
    """Of the stereo stream, whose frames are longer than any of PTP's."""

    def sent():
        counts = re.search(r"blue:(.*)", Path(f"/proc/{program.process.pid}/net/dev").read_text())[1].split()
        return int(counts[8]) // 342

    before = sent()
    program.await_that(lambda: sent() >= before + packets)


def set_latency(plant, latency):
    plant.show.write_text(re.sub(r'latency = "\w+"', f'latency = "{latency}"', plant.show.read_text()))


@pytest.fixture
def plant(hall):
    write_noise(hall.folder / "music.wav")
    plant = Plant(hall)
    plant.start()
    plant.patch("music", "amp:1", outcome="acknowledged")
    return plant


def test_a_sender_goes_on_while_its_control_thread_is_stopped(plant):
    with stopped(plant.box.thread_named("control")):
        await_packets_from(plant.box, 1000)
    plant.patch("music", "amp:3", outcome="acknowledged")


FLOOD = """
import socket
out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
for _ in range(3000):
    out.sendto(bytes(100), ("224.0.0.200", 5320))
"""


def test_a_flood_of_control_messages_is_read_while_the_media_thread_is_stopped(plant):
    def datagrams_read():
        return int(re.findall(r"^Udp: (\S+)", Path(f"/proc/{plant.amp.process.pid}/net/snmp").read_text(), re.M)[1])

    def flood():
        assert plant.guest.run(sys.executable, "-c", FLOOD).returncode == 0
        return datagrams_read() >= before + 30_000

    with stopped(plant.amp.process.pid):
        before = datagrams_read()
        plant.amp.await_that(flood)


def test_a_small_device_has_short_rings_until_it_is_given_a_stream_that_needs_long_ones(hall):
    def ring_mib():
        rings = re.findall(r"^(\w+)-(\w+) .* socket:", Path(f"/proc/{plant.amp.process.pid}/maps").read_text(), re.M)
        return max(int(end, 16) - int(start, 16) for start, end in rings) / 2**20

    plant = Plant(hall, 'name = "view", picture = "1280x720", rate = 1', displays=range(8, 9))
    set_latency(plant, "4ms")
    plant.start()
    assert ("two media lanes" in plant.amp.log.read_text()) == (len(os.sched_getaffinity(0)) > 1)
    assert ring_mib() < 3
    plant.patch("view", "amp:8", outcome="acknowledged")
    assert ring_mib() > 12


@at_paces("deadlines")
def test_no_sample_is_lost_while_each_lane_of_each_device_stalls_in_turn(hall):
    music = write_noise(hall.folder / "music.wav")
    plant = Plant(hall)
    plant.start("--lanes", 2)
    plant.patch("music", "amp:1", outcome="acknowledged")
    for device in (plant.box, plant.amp):
        for thread in (device.process.pid, device.thread_named("standby")):
            device.stall(thread)
            hall.pace.sleep(0.5)
    plant.box.await_line("takeovers by the second lane")  # the fake clock does not stamp rings, so to the amp no packet is overdue
    plant.controller.await_that(lambda: "box: takeovers by the second lane: " in plant.ask("status", "box").stdout)
    assert_unbroken(plant.heard()[:, :2], music, seconds=1.8)
    assert "gap:" not in plant.amp.log.read_text()


@at_paces("deadlines")
def test_a_receiver_loses_nothing_in_a_stall_that_is_shorter_than_its_long_latency(hall):
    music = write_noise(hall.folder / "music.wav")
    plant = Plant(hall, MUSIC + ", packet_samples = 6")
    set_latency(plant, "2s")
    plant.start()
    plant.patch("music", "amp:1", outcome="acknowledged")
    hall.pace.sleep(0.5)
    hall.pace.stop(1.5, plant.amp.process.pid)  # 12,000 packets on each leg
    hall.pace.sleep(2.5)
    assert_unbroken(plant.heard()[:, :2], music, seconds=2.1)
    assert "were dropped" not in plant.amp.log.read_text()


@at_paces("deadlines")
def test_a_receiver_says_when_its_own_full_ring_has_dropped_packets(hall):
    write_noise(hall.folder / "music.wav")
    plant = Plant(hall, MUSIC + ", packet_samples = 6")
    plant.start()
    plant.patch("music", "amp:1", outcome="acknowledged")
    hall.pace.stop(0.5, plant.amp.process.pid)
    plant.amp.await_line("packets arrived but were dropped")
