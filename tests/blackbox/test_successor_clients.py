"""What NMOS and OSC clients were told holds when a controller with a store of its own stands by, or takes over."""

import json
import sys

import pytest
from guests import API, GEAR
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
def test_a_scheduled_activation_is_at_its_receiver_where_a_successor_can_cancel_it(pair):
    leader, standby = pair
    assert standby.machine.run(sys.executable, "-c", REPLIES_TO_OSC).stdout == "nothing\n"

    assert leader.schedule(7, 3600, "wide") == 202  # It would take too much room for so long, and is not armed.
    assert [leader.schedule(output, 3600) for output in (3, 5)] == [202, 202]
    leader.program.await_that(lambda: len(leader.armed()) == 2)
    armed = leader.armed()
    assert [each.split("-")[2] for each in armed] == ["3", "5"]
    leader.program.interrupt()
    standby.program.await_that(lambda: standby.has_heard_all() and standby.armed() == armed)
    assert standby.stage(3, {"master_enable": False}) == 423
    standby.program.await_that(lambda: standby.stage(3, {"activation": {"mode": None}}) == 200)
    assert standby.armed() == armed[1:]


@at_paces("deadlines")
def test_an_early_cue_follows_the_patch_there_and_back(pair):
    leader, _ = pair
    assert leader.schedule(3, 3600) == 202
    for words in ("add", "music:2", "amp:3"), ("remove", "amp:3"):
        before = leader.program.await_that(leader.armed)
        assert leader.machine.run(CORVANE, "route", *words, "--controller", API).returncode == 0
        leader.program.await_that(lambda: len(armed := leader.armed()) == 1 and armed != before)


THIN_GEAR = GEAR.replace("outputs = 8", 'outputs = 72, link = { rate = "100M" }')
BANDS = MUSIC + ', { name = "band-{1..9}", from = "box", channels = 8 }'
ROUTE = '{ stream = "music", to = "amp" }'


def with_a_link_full_of_cues(hall):
    plant = EditedPlant(hall, BANDS, ROUTE, THIN_GEAR)
    leader, standby = leader_and_standby(plant)
    leader.program.await_that(lambda: "A second controller is running" in str(leader.get("health")))
    for number in range(1, 9):
        assert leader.schedule(8 * number + 1, 3600, f"band-{number}") == 202
    return plant, leader, standby


@at_paces("deadlines")
@pytest.mark.parametrize("by", ["route", "show"])
def test_narrow_activations_that_are_far_ahead_leave_room_for_a_patch(hall, by):
    plant, leader, _ = with_a_link_full_of_cues(hall)
    armed = leader.armed()

    edits = [{"action": "add", "stream": f"band-{n}", "receiver": "amp", "output": n, "channels": 1} for n in range(1, 10)]
    body = json.dumps({"id": "too-much", "edits": edits})
    leader.program.await_that(lambda: "would carry" in leader.machine.run("curl", "-s", "-d", body, f"http://{API}/api/v1/routes").stdout)
    leader.program.await_that(lambda: len(set(leader.armed()) - set(armed)) >= len(armed))

    wider = plant.write("wider.toml", BANDS, ROUTE + ', { stream = "band-9", to = "amp", output = 3, channels = 1 }', THIN_GEAR)
    words = ("add", "band-9:1", "amp:3", "--wait", "1") if by == "route" else ("apply", wider)
    done = leader.machine.run(CORVANE, by, *words, "--controller", API)
    assert "band-9" in str(leader.get("routes")), done.stdout + done.stderr


class StillOpen(Exception):
    pass


is_open = pytest.mark.xfail(reason="an open bug", strict=True, raises=StillOpen)


def should(holds, seen):
    if not holds:
        raise StillOpen(seen)


@is_open
@at_paces("deadlines")
def test_a_successor_knows_of_a_wide_activation_that_is_far_ahead(pair):
    leader, standby = pair
    assert leader.schedule(7, 3600, "wide") == 202
    leader.program.interrupt()
    standby.program.await_that(standby.has_heard_all)
    if standby.stage(7, {"master_enable": False}) == 200:
        raise StillOpen


@is_open
@at_paces("deadlines")
def test_a_successor_knows_what_was_staged(pair):
    leader, standby = pair
    assert leader.stage(3, {"master_enable": True}) == 200
    leader.program.interrupt()
    standby.program.await_that(standby.has_heard_all)
    _, staged = standby.send(f"{CONNECTION}/single/receivers/{standby.id_of('receivers', 'amp:3')}/staged")
    should(staged["master_enable"], staged)


@is_open
@at_paces("deadlines")
def test_a_successor_makes_room_for_a_patch_among_activations_that_are_far_ahead(hall):
    _, leader, standby = with_a_link_full_of_cues(hall)
    armed = leader.program.await_that(lambda: len(armed := leader.armed()) == 8 and armed)
    leader.program.interrupt()
    standby.program.await_that(lambda: standby.has_heard_all() and standby.armed() == armed)
    done = standby.machine.run(CORVANE, "route", "add", "band-9:1", "amp:3", "--wait", hall.pace.limit(30), "--controller", API)
    should("would carry" not in done.stdout + done.stderr, done)
    assert "band-9" in str(standby.get("routes"))
