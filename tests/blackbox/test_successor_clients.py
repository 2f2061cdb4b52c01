"""What NMOS and OSC clients were told holds when a controller with a store of its own stands by, or takes over."""

import json
import sys

import pytest
from guests import API
from nmos import CONNECTION, NODE
from pace import at_paces
from product import CORVANE
from test_native_edits import MUSIC, EditedPlant

OPTIONS = ("--nmos", "serve", "--osc", "127.0.0.1:9000", "--osc-senders", "desk=127.0.0.1")
# The answer over HTTP comes after any to the OSC messages, which were sent first.
REPLIES_TO_OSC = f"""
import http.client, socket
desk = socket.socket(type=socket.SOCK_DGRAM)
for address in b"/corvane/mute", b"/corvane/typo":
    desk.sendto(address + b"\\0\\0\\0,s\\0\\0*\\0\\0\\0", ("127.0.0.1", 9000))
for _ in range(20):
    (line := http.client.HTTPConnection("{API}")).request("GET", "/api/v1/log")
    line.getresponse()
desk.sendto(b"nothing", ("127.0.0.1", desk.getsockname()[1]))
print(desk.recv(999).decode())
"""


class Controller:
    def __init__(self, plant, machine):
        self.machine = machine
        store = plant.folder / f"{machine.name}.db"
        self.program = machine.start(CORVANE, "controller", "control", "--show", plant.show, "--red", "red", "--blue", "blue",
                                     "--api", API, "--store", store, *OPTIONS)

    def send(self, path, body=None):
        patch = () if body is None else ("-X", "PATCH", "-d", json.dumps(body))
        text, _, status = self.machine.run("curl", "-s", "-w", " %{http_code}", *patch, f"http://{API}{path}").stdout.rpartition(" ")
        return int(status), json.loads(text or "{}")

    def get(self, path):
        return self.send(f"/api/v1/{path}")[1]

    def id_of(self, kind, label):
        return next(each["id"] for each in self.send(f"{NODE}/{kind}")[1] if each["label"] == label)

    def stage(self, output, body):
        return self.send(f"{CONNECTION}/single/receivers/{self.id_of('receivers', f'amp:{output}')}/staged", body)[0]

    def schedule(self, output, seconds, stream="music"):
        sender = self.id_of("senders", stream)
        sdp = self.machine.run("curl", "-s", f"http://{API}{CONNECTION}/single/senders/{sender}/transportfile").stdout
        activation = {"mode": "activate_scheduled_relative", "requested_time": f"{seconds}:0"}
        return self.stage(output, {"master_enable": True, "activation": activation, "transport_file": {"type": "application/sdp", "data": sdp}})

    def armed(self):
        return sorted(each["id"] for each in self.get("armed").get("changes", []) if each["armed"] == ["amp"])

    def has_heard_all(self):
        return {each["reconciled"] for each in self.get("status").get("devices", [])} == {True}


def leader_and_standby(plant):
    first = Controller(plant, plant.machines["control"])
    plant.start_device("box")
    amp = plant.start_device("amp")
    plant.await_noise(amp, "amp", plant.noise)
    first.program.await_that(first.has_heard_all)
    laptop = Controller(plant, plant.hall.add_machine("laptop", 7))
    both = (first, laptop)

    def agreed():
        states = [each.get("controller") for each in both]
        for leader in (0, 1):
            if "another controller leads" in (states[1 - leader].get("trouble") or "") and both[leader].has_heard_all():
                return both[leader], both[1 - leader]

    return laptop.program.await_that(agreed)


@pytest.fixture
def pair(hall):
    plant = EditedPlant(hall, MUSIC + ', { name = "wide", from = "box", channels = 9 }', '{ stream = "music", to = "amp" }')
    return leader_and_standby(plant)


@at_paces("deadlines")
def test_a_standby_arms_nothing_and_sends_no_reply_to_osc(pair):
    leader, standby = pair
    assert standby.machine.run(sys.executable, "-c", REPLIES_TO_OSC).stdout == "nothing\n"
    assert leader.schedule(3, 3600) == 202
    assert leader.armed() == []


class StillOpen(Exception):
    pass


is_open = pytest.mark.xfail(reason="an open bug", strict=True, raises=StillOpen)


def should(holds, seen):
    if not holds:
        raise StillOpen(seen)
