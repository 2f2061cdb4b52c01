"""Native nodes whose network cards stamp PTP, and fail. The cards are model_nic.c, behind the system calls."""

import re
import struct
import subprocess
from pathlib import Path

import pytest
from namespaces import LEGS
from product import CORVANE, as_file

SHOW = """
name = "Cards"
latency = "100ms"
defaults.switch.ptp = "transparent"
grandmaster = [{ name = "gm" }]
controller = [{ name = "control" }]
device = [{ name = "amp", kind = "amplifier", outputs = 2 }]
"""
API = "127.0.0.1:8000"

# The first members of `struct card`, which is 128 bytes long.
FIELDS = ("absent", "life", "is_on", "busy_ns", "read_ns", "wander_ns", "deaf")


class CardedNode:
    def __init__(self, hall, role, name, number, **settings):
        self.state = hall.folder / f"{name}.nic"
        self.state.write_bytes(bytes(256))
        self.set(LEGS, **settings)
        self.machine = hall.add_machine(name, number)
        model = ("env", f"LD_PRELOAD={hall.folder}/nic.so", f"NIC_STATE={self.state}", f"NIC_WIRE={hall.folder}/wire")
        self.program = self.machine.start(*model, CORVANE, role, name, "--show", hall.show, "--red", "red", "--blue", "blue")

    def set(self, legs, **settings):
        with self.state.open("r+b") as file:
            for leg in legs:
                for field, value in settings.items():
                    file.seek(128 * LEGS.index(leg) + 8 * FIELDS.index(field))
                    file.write(struct.pack("q", value))

    def await_last(self, pattern, expected):
        self.program.await_that(lambda: re.findall(pattern, self.program.log.read_text())[-1:] == [expected])

    def await_stamper(self, leg, stamper):
        self.await_last(rf"{leg} is .*stamped by the (\w+)", stamper)

    def await_lock(self):
        self.await_last(r"clock (\w+) \(", "locked")


@pytest.fixture
def plant(hall):
    source = Path(__file__).with_name("model_nic.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-O1", source, "-o", hall.folder / "nic.so", "-ldl"], check=True)
    hall.show = as_file(hall.pace.show(SHOW), hall.folder / "show.toml")
    hall.control = hall.add_machine("control", 1)
    hall.control.start_node("controller", hall.show, "--api", API, "--store", hall.folder / "store.db")
    CardedNode(hall, "grandmaster", "gm", 2)
    return hall


def await_alarm(plant, words):
    def status():
        return plant.control.run(CORVANE, "status", "--controller", API).stdout

    plant.pace.wait_for(lambda: words in status(), 30, status)


def test_a_cards_clock_is_used_when_it_comes_late_and_after_each_interface_restarts(plant):
    amp = CardedNode(plant, "device", "amp", 3, absent=1)
    amp.await_stamper("red", "kernel")
    amp.set(LEGS, absent=0)
    amp.await_lock()
    for leg in LEGS:
        amp.machine.ip(f"link set dev {leg} down")
        amp.set([leg], absent=1, life=1, is_on=0)
        amp.await_stamper(leg, "kernel")
    amp.await_last(r"clock (\w+) \(", "unlocked")
    amp.set(LEGS, absent=0)
    for leg in LEGS:
        amp.machine.ip(f"link set dev {leg} up")
        amp.await_stamper(leg, "card")
    amp.await_lock()


def test_the_kernel_stands_in_for_a_card_that_gives_no_stamps_and_an_alarm_says_so(plant):
    amp = CardedNode(plant, "device", "amp", 3, deaf=1)
    amp.program.await_line("its card gives no stamps for arrivals", times=2)
    amp.await_last(r"grandmaster (\w+)", "gm")
    await_alarm(plant, "No stamps from the network card on red and blue at amp")
    amp.set(LEGS, deaf=0)
    amp.await_lock()


def test_a_leg_that_passes_all_but_ptp_raises_an_alarm(plant):
    amp = CardedNode(plant, "device", "amp", 3)
    amp.await_lock()
    rules = "table ip cut { chain in { type filter hook input priority 0; iifname red udp dport { 319, 320 } drop; }; }"
    assert amp.machine.run("/usr/sbin/nft", rules).returncode == 0
    amp.program.await_line("red gives no time: no other clock answers")
    await_alarm(plant, "No time on red at")
