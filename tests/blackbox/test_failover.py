"""Two controllers share a show through three etcd members, and each in turn fails under a stream of edits."""

import base64
import contextlib
import itertools
import json
import threading
import time

import numpy as np
import pytest
from etcd_cluster import NAMES, Cluster
from forgery import SECOND, Forgery
from live import PATIENCE_S, eventually, now, rig_module, running, sleep
from patching import add, apis_of, playing, show_file
from product import Run, corvane, key_file

pytestmark = rig_module("failover")

CONTROLLERS = ("control-a", "control-b")
PROMISED_S = 5
# Longer than the promise, so that it cannot be kept by waiting for the fault to end.
FAULT_S = 6
WEDGES = ("wedge-1", "wedge-2", "wedge-3")
STREAMS = ("vocal", "keys", "drums")


class Editor(threading.Thread):
    """Patches one wedge without pause, with the crew's command. Each edit can be told from the others by its delay."""

    def __init__(self, plant, wedge, numbers):
        super().__init__()
        self.plant, self.wedge, self.numbers = plant, wedge, numbers
        self.stopping = False
        self.edits = []
        self.start()

    def run(self):
        while not self.stopping:
            number = next(self.numbers)
            edit = {"id": f"edit-{number}", "output": 1 + number % 8, "stream": STREAMS[number % 3], "delay": number}
            where = f"{edit['stream']}:1", f"{self.wedge}:{edit['output']}"
            edit["sent"] = time.monotonic()
            done = self.plant.ask("route", "add", *where, "--delay", number, "--id", edit["id"], "--json", "--wait", PATIENCE_S)
            self.edits.append(edit | {"answered": time.monotonic(), "reply": json.loads(done.stdout)})
            time.sleep(0.03)


class PlantClock(threading.Thread):
    """Notes the plant's time beside the host's. In lockstep they keep pace, except while the host starves the plant."""

    def __init__(self):
        super().__init__()
        self.stopping, self.readings = False, []
        self.note()
        self.start()

    def note(self):
        self.readings.append((now(), time.monotonic()))

    def run(self):
        while not self.stopping:
            time.sleep(0.1)
            self.note()

    def stop(self):
        self.stopping = True
        self.join()
        self.note()

    def between(self, earlier, later):
        plant, host = zip(*self.readings)
        return np.interp(later, host, plant) - np.interp(earlier, host, plant)


class Venue:
    def __init__(self, plant, etcd):
        self.plant, self.etcd, self.apis = plant, etcd, apis_of(plant)
        self.numbers = itertools.count(1)
        self.first_gaps = {}

    def await_start(self):
        """A rack reports its first wait for a slow etcd as a gap. That is the only gap which it may have had."""
        self.leader()
        eventually(self.plant.is_playing)
        sleep(1)
        self.first_gaps = {self.key_of(route): route["gaps"] for route in self.plant.harmed()}
        self.started_s = now()

    @staticmethod
    def key_of(route):
        return route["receiver"], route["output"], route["stream"]

    def harmed(self, receiver=None):
        return [it for it in self.plant.harmed(receiver) if it["gaps"] != self.first_gaps.get(self.key_of(it))]

    def leader(self):
        """Waits until one leads a settled plant, and the other knows it."""

        def agreed():
            with contextlib.suppress(ConnectionError):
                for name, other in itertools.permutations(CONTROLLERS):
                    follows = self.apis[other].get("/controller")["leader"] == self.apis[name].address.geturl()
                    if follows and self.apis[name].is_settled():
                        return name

        return eventually(agreed)

    def victim(self, role):
        controller, member = self.leader(), self.etcd.leader()
        standby = next(name for name in CONTROLLERS if name != controller)
        followers = [name for name in NAMES if name != member]
        return {"leader": controller, "standby": standby, "etcd-leader": member}.get(role) or followers[int(role[-1]) - 1]

    def inflict(self, fault, name):
        """Returns what mends it."""
        if name in NAMES and fault == "kill":
            self.etcd.kill(name)
            return lambda: self.etcd.start(name)
        if name in NAMES and fault == "pause":
            self.etcd.pause(name)
            return lambda: self.etcd.resume(name)
        if fault in ("cut", "cut-from-etcd"):
            self.etcd.cut.add(name)
        if name in CONTROLLERS and fault != "cut-from-etcd":
            event = {"kill": "power-off", "pause": "freeze"}.get(fault, "cut")
            self.plant.fault(event, f"node={name}", f"for={FAULT_S}s")
        return self.etcd.cut.clear


@pytest.fixture(scope="module")
def venue(tmp_path_factory):
    folder = tmp_path_factory.mktemp("venue")
    with Cluster(folder) as etcd:
        etcd.leader()
        with running("up", show_file(folder, CONTROLLERS), "--key", key_file(folder), "--store", etcd.url, "--out", folder / "out") as plant:
            venue = Venue(plant, etcd)
            venue.await_start()
            yield venue
            # The counters say nothing of the routes that were replaced. The evidence has every packet and every reply.
            code, verdict = plant.interrupt()
            print(verdict)
            run = Run(folder / "out", code, verdict, "")
            run.assert_holds("play", "gaps")
            evidence = Forgery(run, folder)
            at_the_start = [each for name in ("array", *WEDGES) for each in evidence.records(name) if each[0] < venue.started_s * SECOND]
            assert {each[-1] for each in at_the_start if each[1] == "gap"} <= {"waiting"}


def assert_kept(venue, editor):
    """Each edit is in the log once and in order, and the last of each output is what is listed and what plays."""
    api = venue.apis[venue.leader()]
    ids = [edit["id"] for edit in editor.edits]
    log = api.get(f"/log?after={editor.edits[0]['reply']['order'] - 1}&limit=10000")["entries"]
    assert [entry["id"] for entry in log if entry["id"] in ids] == ids
    latest = {edit["output"]: (edit["stream"], edit["delay"]) for edit in editor.edits}
    listed = api.get(f"/routes?receiver={editor.wedge}")["routes"]
    assert latest.items() <= {route["output"]: (route["stream"], route["delay_samples"]) for route in listed}.items()
    eventually(lambda: playing(venue.plant, editor.wedge) == api.routes(editor.wedge))


EVERY_DAY = [("leader", "kill"), ("leader", "pause"), ("leader", "cut-from-etcd"), ("leader", "cut-from-plant")]
EVERY_DAY += [("etcd-leader", fault) for fault in ("kill", "pause", "cut")]
THE_REST = [("leader", "cut")]
THE_REST += itertools.product(("standby", "etcd-follower-1", "etcd-follower-2"), ("kill", "pause", "cut"))


@pytest.mark.parametrize(
    "role, fault", EVERY_DAY + [pytest.param(*case, marks=pytest.mark.soak) for case in THE_REST + EVERY_DAY * 3]
)
def test_edits_resume_within_5_s_none_is_lost_and_the_audio_never_notices(venue, role, fault):
    victim = venue.victim(role)
    clock = PlantClock()
    editors = [Editor(venue.plant, wedge, venue.numbers) for wedge in WEDGES]
    try:
        time.sleep(0.5)
        mend = venue.inflict(fault, victim)
        sleep(FAULT_S)
        mend()
        sleep(1.5)
    finally:
        for editor in editors:
            editor.stopping = True
            editor.join()
        clock.stop()

    edits = [edit for editor in editors for edit in editor.edits]
    longest = max(clock.between(edit["sent"], edit["answered"]) for edit in edits)
    print(f"\n{fault} {role}: {len(edits)} edits, the longest took {longest:.2f} s")
    assert [edit for edit in edits if edit["reply"].get("outcome") != "acknowledged"] == []
    assert longest < PROMISED_S
    for editor in editors:
        assert_kept(venue, editor)
    assert not venue.harmed()


def test_a_standby_sends_clients_to_the_leader(venue):
    leader, standby = venue.apis[venue.victim("leader")], venue.apis[venue.victim("standby")]
    answer = standby.patch(add("vocal", "array", 8))
    assert answer.status == 307 and answer.headers["location"].startswith(leader.address.geturl() + "/api/v1/routes")
    assert corvane("route", "list", "--controller", standby.address.geturl()).returncode == 0


def test_a_paused_old_leader_cannot_overwrite_a_newer_change_even_with_a_write_on_its_way(venue):
    old, new = venue.victim("leader"), venue.victim("standby")
    caught = []

    def is_a_write_of_the_old(parties, data):
        if old in parties and b"request_delete_range" in data:
            with contextlib.suppress(ValueError):
                caught.append(json.loads(data.rpartition(b"\r\n\r\n")[2]))
                return True

    def status(field):
        answer = venue.etcd.ask(NAMES[0], "maintenance/status", {})
        return int((answer | answer["header"])[field])

    def stored(revision):
        """The leader's address, the fence, and all else but the standbys."""
        span = {"key": base64.b64encode(b"corvane/").decode(), "range_end": base64.b64encode(b"corvane0").decode()}
        found = venue.etcd.ask(NAMES[0], "kv/range", span | {"revision": revision})["kvs"]
        keys = {base64.b64decode(each["key"]).split(b"/", 2)[2]: each for each in found}
        leader, fence = keys.pop(b"leader", None), base64.b64decode(keys.pop(b"fence")["value"]).decode()
        return leader, fence, {name: each for name, each in keys.items() if not name.startswith(b"standby/")}

    sleep(0.5)  # The last outcomes are saved a little late.
    venue.etcd.delays = is_a_write_of_the_old
    assert venue.apis[old].patch(add("keys", "array", 5), id="stale", wait_ms=0).status == 202
    eventually(lambda: caught)
    venue.plant.fault("freeze", f"node={old}", "for=6s")
    eventually(venue.apis[new].is_settled)
    venue.apis[new].acknowledged(add("vocal", "array", 5))
    sleep(0.5)

    first, proposed = status("revision"), status("raftIndex")
    venue.etcd.delays = lambda parties, data: False
    eventually(lambda: status("raftIndex") > proposed)
    # etcd may abandon a write whose client has gone, so it is also given a copy that it must answer.
    assert not venue.etcd.ask(NAMES[0], "kv/txn", caught[0]).get("succeeded")
    leader = venue.leader()

    # A host that stalls can cost the new leader its lease, and the next term writes too. So each revision is judged.
    old_term = base64.b64decode(caught[0]["compare"][0]["value"]).decode().rpartition("/")[0]
    history = [stored(revision) for revision in range(first, status("revision") + 1)]
    assert old_term.startswith(old) and not any(fence.startswith(old_term) for _, fence, _ in history)
    for (_, earlier_fence, earlier), (_, fence, later) in itertools.pairwise(history):
        assert later == earlier or fence != earlier_fence, "every write signs the fence"
    under_its_lease = list(itertools.takewhile(lambda each: each[0], history))
    assert all(fence.startswith(new) for _, fence, _ in under_its_lease)
    assert leader == new or under_its_lease != history
    assert venue.apis[leader].routes("array") == playing(venue.plant, "array") == {("array", 1, "main"), ("array", 5, "vocal")}


def test_a_scene_switches_on_one_sample_though_etcd_stalls_past_the_first_one_chosen(venue):
    api = venue.apis[venue.leader()]
    venue.etcd.cut.update(NAMES)
    threading.Timer(0.7, venue.etcd.cut.clear).start()
    reply = api.acknowledged(*(add("main", wedge, 1) for wedge in WEDGES), together=True)
    assert [each["late"] for each in reply["receivers"]] == [False] * len(WEDGES)


def test_without_a_quorum_nothing_is_acknowledged_and_the_show_plays_on(venue):
    api = venue.apis[venue.leader()]
    venue.etcd.cut.update(NAMES[:2])
    try:
        done = venue.plant.ask("route", "add", "keys", "array:7", "--id", "no-quorum", "--wait", 4)
        assert done.returncode == 1 and "acknowledged" not in done.stdout
        eventually(lambda: "etcd at" in api.send("GET", "/routes").json.get("error", ""))
        assert ("array", 7, "keys") not in playing(venue.plant)
    finally:
        venue.etcd.cut.clear()
    assert venue.plant.ask("route", "add", "keys", "array:7", "--id", "no-quorum", "--wait", PATIENCE_S).returncode == 0
    assert venue.plant.route_to("array") and not venue.harmed("array")


def test_a_full_etcd_acknowledges_nothing_says_so_and_recovers_when_it_has_room(venue):
    api = venue.apis[venue.leader()]
    alarm = {"alarm": "NOSPACE", "memberID": "1"}
    assert venue.etcd.ask(NAMES[0], "maintenance/alarm", alarm | {"action": "ACTIVATE"})
    try:
        answer = api.patch(add("vocal", "array", 3), id="no-room", wait_ms=1000)
        assert answer.status == 202 and "space exceeded" in answer.json["reason"]
    finally:
        venue.etcd.ask(NAMES[0], "maintenance/alarm", alarm | {"action": "DEACTIVATE"})
    assert api.get("/requests/no-room?wait_ms=10000")["outcome"] == "acknowledged"


def test_up_starts_its_own_etcd_for_two_controllers_and_again_on_the_same_disks(tmp_path):
    for words in (["add", "keys", "wedge-1"], ["swap", "main", "wedge-1"]):
        with running("up", show_file(tmp_path, CONTROLLERS), "--key", key_file(tmp_path), "--disks", tmp_path / "disks") as plant:
            assert plant.ask("route", *words, "--wait", PATIENCE_S).returncode == 0
            log = json.loads(plant.ask("log", "--json").stdout)["entries"]
    assert [entry["what"].split()[0] for entry in log] == ["add", "swap"]
