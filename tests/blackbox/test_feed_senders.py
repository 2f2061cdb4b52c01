"""Which sender a feed from another clock is taken from, on installed nodes, judged by what the amplifier recorded."""

import sys

import numpy as np
import pytest
from guests import Plant, sdp_by_hand
from pace import at_paces, at_real_limits
from product import CORVANE, as_file
from sound import RATE, write_noise

# Its one level is its mark, and its clock is 40 ppm fast.
SENDER = """
import os, socket, struct, sys, time
address, port, level = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
mouth, ssrc, began = socket.socket(2, 2), int.from_bytes(os.urandom(4), "big"), time.monotonic()
for count in range(10**9):
    time.sleep(max(0, began + (count + 1) / 1000 / 1.00004 - time.monotonic()))
    header = struct.pack("!BBHII", 128, 96, count % 2**16, (ssrc + 48 * count) % 2**32, ssrc)
    mouth.sendto(header + bytes([level, 0, 0]) * 96, (address, port))
"""
TRUCK, OTHER = 20, 90
GROUP = "239.69.0.2"


class Stage:
    def __init__(self, hall, address=GROUP):
        write_noise(hall.folder / "music.wav")
        self.hall, self.plant, self.address = hall, Plant(hall), address
        self.plant.start(keeps_disks=True)
        self.ask = self.plant.ask
        self.sdp = as_file(sdp_by_hand("audio", "L24/48000/2", address), hall.folder / "truck.sdp")
        self.stranger = self.plant.add_guest("stranger", 98)

    def send(self, level, address=None):
        machine = self.plant.guest if level == TRUCK else self.stranger
        return machine.start(sys.executable, "-c", SENDER, address or self.address, 5004, level)

    def add(self, *options, code=0):
        done = self.ask("stream", "add", "truck", "--from", "box", "--sdp", self.sdp, *options)
        assert done.returncode == code, done.stdout + done.stderr
        return done.stdout + done.stderr

    def levels(self, output=1):
        """Of one of the amplifier's outputs: each sample's high byte, rounded."""
        data = (self.hall.folder / "amp.wav").read_bytes() if (self.hall.folder / "amp.wav").exists() else b""
        data = data[data.find(b"data") + 8:]
        frames = np.frombuffer(data[:len(data) // 24 * 24], np.uint8).reshape(-1, 24).astype(int)
        return frames[:, 3 * output - 1] + (frames[:, 3 * output - 2] >> 7)

    def await_sound(self, level):
        start = len(self.levels())
        self.hall.pace.wait_for(lambda: (self.levels()[start + RATE // 2:] == level).sum() > RATE // 2, 15, self.status)

    def status(self):
        return self.ask("status").stdout + self.ask("alarm", "list").stdout

    def await_alarm(self, *texts):
        self.hall.pace.wait_for(lambda: all(text in " ".join(self.status().split()) for text in texts), 15, self.status)

    def restart_box(self, disk="box.disk"):
        stop(self.plant.box)
        self.plant.box = self.plant.machines["box"].start_node("device", self.plant.show, "--disk", self.hall.folder / disk)


def stop(program):
    program.process.kill()
    program.process.wait()


@at_real_limits
def test_a_second_sender_never_plays_for_the_first_whichever_end_restarts_until_the_crew_says_so(hall):
    stage = Stage(hall)
    stage.add()  # with no sender yet, so that only the box can learn of it
    stage.ask("route", "add", "truck", "amp:1", "--wait", 0)
    truck = stage.send(TRUCK)
    stage.await_sound(TRUCK)
    stage.send(OTHER)
    stage.await_alarm("A second sender is on the feed of truck")
    stop(truck)
    stage.await_alarm("comes only from another sender, at 10.1.0.98")
    stage.restart_box()
    hall.pace.sleep(5)
    stage.await_alarm("comes only from another sender", "`corvane stream bind truck --red 10.1.0.98`")
    stage.send(TRUCK)
    stage.await_sound(TRUCK)

    stage.restart_box("empty.disk")
    stage.await_sound(TRUCK)
    assert OTHER not in stage.levels()
    assert stage.ask("stream", "bind", "truck", "--red", "10.1.0.98").returncode == 0
    stage.await_sound(OTHER)


@at_real_limits
def test_a_feed_with_two_senders_from_the_start_is_silent_until_the_crew_names_one(hall):
    stage = Stage(hall)
    stage.add()
    stage.ask("route", "add", "truck", "amp:1", "--wait", 0)
    stop(stage.plant.box)
    stage.send(TRUCK)
    stage.send(OTHER)
    hall.pace.sleep(1)
    stage.restart_box()
    stage.await_alarm("has had two senders", "truck --red 10.1.0.98`", "truck --red 10.1.0.99`")
    assert not stage.levels().any()
    assert stage.ask("stream", "bind", "truck", "--red", "10.1.0.98").returncode == 0
    stage.await_sound(OTHER)


@at_real_limits
def test_stream_add_writes_the_sender_into_the_show_so_that_a_spare_and_a_restore_know_it(hall):
    stage = Stage(hall)
    truck = stage.send(TRUCK)
    assert "sent by 10.1.0.99" in stage.add()
    stage.plant.patch("truck", "amp:1", outcome="acknowledged")
    assert stage.ask("backup", hall.folder / "backup").returncode == 0
    assert stage.ask("stream", "remove", "truck", "--remove-routes").returncode == 0
    stop(truck)
    stage.send(OTHER)
    stage.ask("restore", hall.folder / "backup", "--wait", 2)
    stage.plant.box.interrupt()
    hall.add_machine("spare", 7).start(CORVANE, "device", "spare", "--red", "red", "--blue", "blue", "--disk", hall.folder / "spare")
    hall.pace.wait_for(lambda: "spare" in stage.ask("box", "list").stdout, 30)
    stage.ask("box", "replace", "box", "spare", "--wait", 0)
    hall.pace.sleep(5)
    stage.await_alarm("comes only from another sender")
    stage.send(TRUCK)
    stage.await_sound(TRUCK)
    assert OTHER not in stage.levels()
    direct = stage.ask("route", "add", "direct", "amp:3", "--sdp", stage.sdp)
    assert direct.returncode == 2 and "takes in as truck; patch that stream" in direct.stderr, direct.stdout + direct.stderr


@at_real_limits
def test_a_feed_that_is_added_again_is_bound_afresh(hall):
    stage = Stage(hall)
    for level, address in (TRUCK, "10.1.0.99"), (OTHER, "10.1.0.98"):
        sender = stage.send(level)
        assert f"sent by {address}: " in (said := stage.add()) and "ppm" in said, said
        assert stage.ask("stream", "remove", "truck").returncode == 0
        stop(sender)


@at_real_limits
def test_a_unicast_feed_to_another_address_is_refused_and_a_file_with_one_plays_nothing(hall):
    stage = Stage(hall, "10.1.0.6")
    hall.pace.wait_for(lambda: stage.status().startswith("PROTECTED"), 30, stage.status)
    assert "10.1.0.6, which is the address of amp" in stage.add(code=2)
    block = f"[[stream]]\nname = 'truck'\nfrom = 'box'\nsdp = '''\n{stage.sdp.read_text()}'''\n[[route]]\nstream = 'truck'\nto = 'amp'\n"
    file = as_file(stage.plant.show.read_text().split("stream = [")[0] + block, hall.folder / "next.toml")
    stage.send(OTHER, "10.1.0.5")
    stage.ask("show", "apply", file, "--wait", 3)
    stage.await_alarm("is sent to 10.1.0.6:5004, which is no address of box")
    assert OTHER not in stage.levels()


@at_real_limits
def test_a_unicast_port_that_another_program_has_is_named_and_taken_once_it_is_free(hall):
    stage = Stage(hall, "10.1.0.5")
    stage.sdp.write_text(stage.sdp.read_text().replace("5004", "6000"))
    holding = "import socket, time; ear = socket.socket(2, 2); ear.bind(('', 6000)); print('bound', flush=True); time.sleep(1e6)"
    holder = stage.plant.machines["box"].start(sys.executable, "-c", holding)
    holder.await_line("bound")
    stage.plant.guest.start(sys.executable, "-c", SENDER, "10.1.0.5", 6000, TRUCK)
    stage.add()
    stage.ask("route", "add", "truck", "amp:1", "--wait", 0)
    stage.await_alarm("another program on box has its UDP port")
    stop(holder)
    stage.await_sound(TRUCK)


@at_real_limits
def test_an_apply_that_changes_a_feeds_buffer_leaves_no_gap(hall):
    stage = Stage(hall)
    stage.send(TRUCK)
    stage.add("--buffer-ms", 20)
    stage.plant.patch("truck", "amp:1", outcome="acknowledged")
    stage.await_sound(TRUCK)
    file = as_file(stage.ask("route", "export").stdout.replace('buffer = "20ms"', 'buffer = "30ms"'), hall.folder / "next.toml")
    assert 'red_sender = "10.1.0.99"' in file.read_text()
    assert (done := stage.ask("show", "apply", file)).returncode == 0, done.stdout + done.stderr
    hall.pace.wait_for(lambda: "buffer 30 ms" in stage.ask("stream", "list").stdout, 5)
    stage.await_sound(TRUCK)
    assert (np.trim_zeros(stage.levels())[RATE // 10:-RATE // 10] == TRUCK).all()


@at_paces("deadlines")
def test_a_box_that_has_lost_its_disk_does_not_play_a_stranger_for_a_sender_that_the_plant_knew(hall):
    stage = Stage(hall)
    stage.add()
    stage.ask("route", "add", "truck", "amp:1", "--wait", 0)
    truck = stage.send(TRUCK)
    stage.await_sound(TRUCK)
    assert "sent by 10.1.0.99" in stage.ask("stream", "list").stdout
    stop(truck)
    stage.send(OTHER)
    stage.restart_box("empty.disk")
    assert 'red_sender = "10.1.0.99"' in stage.ask("route", "export", "--unconfirmed").stdout
    hall.pace.sleep(6)
    stage.await_alarm("comes only from another sender")
    stage.send(TRUCK)
    stage.await_sound(TRUCK)
    assert OTHER not in stage.levels()


@at_paces("deadlines")
def test_a_sender_that_begins_again_with_the_same_numbers_and_new_sound_is_only_timed_again(hall):
    stage = Stage(hall)
    stage.add()
    stage.ask("route", "add", "truck", "amp:1", "--wait", 0)
    counts_from_7 = sys.executable, "-c", SENDER.replace('int.from_bytes(os.urandom(4), "big")', "7"), GROUP, 5004
    with hall.pace.held():
        first = stage.plant.guest.start(*counts_from_7, TRUCK)
        hall.pace.sleep(4)
        stop(first)
        stage.plant.guest.start(*counts_from_7, OTHER)
        hall.pace.sleep(2)
        assert TRUCK in stage.levels()
        assert OTHER in stage.levels()


@at_paces("deadlines")
@pytest.mark.parametrize("save, back", [("backup", "restore"), ("route export", "show apply")])
def test_a_saved_file_brings_back_a_sender_that_only_the_device_had_bound(hall, save, back):
    stage = Stage(hall)
    stage.add()
    stage.send(TRUCK)
    stage.plant.patch("truck", "amp:1", outcome="acknowledged")
    hall.pace.wait_for(lambda: "sent by 10.1.0.99" in stage.ask("stream", "list").stdout, 30)
    hall.pace.wait_for(lambda: stage.ask(*save.split(), hall.folder / "saved").returncode == 0, 30)
    stage.send(OTHER)
    assert stage.ask("stream", "bind", "truck", "--red", "10.1.0.98").returncode == 0
    stage.await_sound(OTHER)
    assert (done := stage.ask(*back.split(), hall.folder / "saved")).returncode == 0, done.stdout + done.stderr
    stage.await_sound(TRUCK)


@at_paces("deadlines")
def test_a_restore_that_binds_a_feed_to_another_sender_plays_neither_on_the_others_route(hall):
    stage = Stage(hall)
    stage.send(TRUCK)
    stage.add()
    stage.plant.patch("truck", "amp:3", outcome="acknowledged")
    assert stage.ask("backup", hall.folder / "backup").returncode == 0
    stage.send(OTHER)
    assert stage.ask("route", "remove", "amp:3-4").returncode == 0
    assert stage.ask("stream", "bind", "truck", "--red", "10.1.0.98").returncode == 0
    hall.pace.sleep(1)
    stage.plant.patch("truck", "amp:1", outcome="acknowledged")
    stage.await_sound(OTHER)
    stop(stage.plant.grandmaster)  # so that the restore's patch comes seconds after its apply
    assert (done := stage.ask("restore", hall.folder / "backup")).returncode == 0, done.stdout + done.stderr
    hall.pace.sleep(2)
    assert (stage.levels() == TRUCK).sum() < RATE // 1000, "a mute's fade passes through that level"
    assert OTHER not in stage.levels(output=3) and (stage.levels(output=3)[-RATE // 2:] == TRUCK).all()
