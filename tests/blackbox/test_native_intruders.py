"""The rows of docs/design/security.md's table about cables, for native nodes on bridges that guard nothing."""

import json
import sys

import pytest
from guests import API, GEAR, HOSTS
from pace import at_paces
from product import CORVANE, as_file
from sound import assert_unbroken, await_more_sound, await_sound, read_sound, write_noise

SHOW = GEAR.replace("outputs = 8", "outputs = 2").replace('voters = "devices"', 'voters = "few"').replace(
    'kind = "stage-box",', 'kind = "stage-box", red_address = "10.1.0.5", blue_address = "10.2.0.5",'
)
STREAMS = """
stream = [{ name = "music", from = "box", group = "239.1.0.1", wav = "music.wav" }, { name = "noise", from = "box" }]
route = [{ stream = "music", to = "amp" }]
"""

# Sends on red from the address in its second argument. For each packet on blue, it forges the fifth after it.
FORGER = """
import socket, struct, sys
ear = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
ear.bind(("239.2.0.1", 5004))
ear.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton("239.2.0.1") + socket.inet_aton(sys.argv[1]))
mouth = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
mouth.setsockopt(socket.IPPROTO_IP, socket.IP_TRANSPARENT, 1)
mouth.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"red")
mouth.bind((sys.argv[2], 5004))
while packet := ear.recv(2000):
    sequence, stamp = struct.unpack(">HI", packet[2:8])
    head = packet[:2] + struct.pack(">HI", (sequence + 5) % 2**16, (stamp + 48 * 5) % 2**32) + packet[8:-288]
    mouth.sendto(head + b"\\x00\\x01\\x00" * 96, ("239.1.0.1", 5004))
"""


class Plant:
    """Each box has only its own key file. So has "thief", which is no node of the show."""

    def __init__(self, hall):
        self.hall, self.folder = hall, hall.folder
        self.noise = write_noise(self.folder / "music.wav")
        self.show = as_file(SHOW + STREAMS, self.folder / "show.toml")
        for name in ("show", "other"):
            assert hall.run(CORVANE, "key", "new", self.key(name)).returncode == 0
        made = hall.run(CORVANE, "key", "box", self.key("show"), "gm", "box", "amp", "thief", cwd=self.folder)
        assert made.returncode == 0, made.stderr
        self.machines = {name: hall.add_machine(name, number) for name, number in HOSTS.items()}
        self.intruder = hall.add_machine("intruder", 99)
        self.gm = self.machines["gm"].start_node("grandmaster", self.show, "--key", self.key("gm"))
        store = ("--store", self.folder / "control.db", "--api", API)
        self.controller = self.machines["control"].start_node("controller", self.show, "--key", self.key("show"), *store)
        self.machines["box"].start_node("device", self.show, "--key", self.key("box"))
        keeping = ("--listen", self.folder, "--disk", self.folder / "amp.disk")
        self.amp = self.machines["amp"].start_node("device", self.show, "--key", self.key("amp"), *keeping)
        self.amp.await_line("plays music")
        await_sound(hall.pace, self.folder / "amp.wav")

    def key(self, name):
        return self.folder / f"{name}.key"

    def intrude(self, role, name, key, *options, show=None):
        keys = ("--key", self.key(key)) if key else ()
        return self.intruder.start(CORVANE, role, name, "--show", show or self.show, "--red", "red", "--blue", "blue", *keys, *options)

    def ask(self, *command):
        return self.machines["control"].run(CORVANE, *command, "--controller", API)

    def heard(self):
        await_more_sound(self.hall.pace, self.folder / "amp.wav")
        self.amp.interrupt()
        return read_sound(self.folder / "amp.wav")


def as_a_shows_key(plant, box):
    """A controller refuses a box's key file, so this has the box's own key where the show's secret would be."""
    secret = next(word for word in plant.key(box).read_text().split() if len(word) == 64)
    words = plant.key("show").read_text().split()
    plant.key("stolen").touch(0o600)
    plant.key("stolen").write_text(plant.key("show").read_text().replace(next(w for w in words if len(w) == 64), secret))
    return "stolen"


@at_paces("deadlines")
@pytest.mark.parametrize("key", [None, "other", "box"])
def test_nobody_without_the_shows_key_can_patch_even_while_the_controller_is_away(hall, key):
    plant = Plant(hall)
    plant.controller.interrupt()
    key = as_a_shows_key(plant, key) if key == "box" else key
    false = plant.intrude("controller", "control", key, "--store", hall.folder / "false.db", "--api", API)
    false.await_that(lambda: plant.intruder.run(CORVANE, "route", "list", "--controller", API).returncode == 0)
    done = plant.intruder.run(CORVANE, "route", "add", "noise", "amp", "--controller", API, "--wait", 6, "--json")
    assert json.loads(done.stdout)["outcome"] == "pending", done.stdout
    assert_unbroken(plant.heard(), plant.noise, seconds=5)


@at_paces("deadlines")
@pytest.mark.parametrize("key", [None, "other"])
def test_nobody_without_a_key_can_pose_as_the_grandmaster_even_when_that_has_gone(hall, key):
    plant = Plant(hall)
    plant.gm.interrupt()
    plant.amp.await_line("grandmaster none")
    told = len(plant.amp.log.read_text())
    plant.intrude("grandmaster", "gm", key, "--error-seconds", 100).await_line("grandmaster gm")
    hall.pace.sleep(4)
    assert "grandmaster gm" not in plant.amp.log.read_text()[told:]
    assert_unbroken(plant.heard(), plant.noise, seconds=4)


@at_paces("deadlines")
def test_a_boxs_key_does_not_speak_to_a_controller_as_another_node(hall):
    plant = Plant(hall)
    plant.amp.interrupt()
    plant.key("thief").write_text(plant.key("thief").read_text().replace("thief", "amp"))
    false = plant.intrude("device", "amp", "thief", "--disk", hall.folder / "false.disk")
    false.await_line("grandmaster gm")
    done = plant.ask("route", "add", "noise", "amp", "--wait", 6, "--json")
    assert json.loads(done.stdout)["outcome"] == "pending", done.stdout
    assert "wrong key" in plant.ask("status").stdout


@at_paces("deadlines")
def test_a_stream_is_not_forged_from_any_address_but_its_senders(hall):
    plant = Plant(hall)
    forger = plant.intruder.start(sys.executable, "-c", FORGER, "10.2.0.99", "10.1.0.99")
    hall.pace.sleep(4)
    assert forger.process.poll() is None, forger.log.read_text()
    assert_unbroken(plant.heard(), plant.noise, seconds=3)


@at_paces("deadlines")
def test_a_stream_that_is_forged_from_its_senders_address_raises_an_alarm_and_is_never_played(hall):
    plant = Plant(hall)
    plant.intruder.start(sys.executable, "-c", FORGER, "10.2.0.99", "10.1.0.5")
    plant.controller.await_that(lambda: "Copies of one media packet have differed" in plant.ask("status").stdout, seconds=10)
    hall.pace.sleep(4)
    assert_unbroken(plant.heard(), plant.noise, seconds=4)
