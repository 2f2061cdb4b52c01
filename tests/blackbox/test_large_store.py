"""An etcd store with 256 scenes of Stenholt's size opens again, also while leaders and members are killed and paused."""

import itertools
import json
import random
import shutil
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import program_scenes
import pytest
from namespaces import open_hall
from pace import at_paces
from product import REPOSITORY, key_file

SCENES, FAULTS = 256, 50
RECEIVERS = [f"rack-{n}" for n in range(1, 9)]

# A scene is saved only once its receivers have been heard, so a few large racks stand in for Stenholt's 560 devices.
SHOW = """
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = ["controller", "standby"], switch = "core" }]
device = [{ name = "desk", kind = "console", switch = "core" }, { name = "rack-{1..8}", kind = "amplifier", switch = "core", outputs = 1024 }]
stream = [{ name = "main-feed", from = "desk", channels = 4 }]
"""

# One request, from inside a namespace. It prints nothing unless it is answered with 200.
ASK = """
import http.client, sys
client = http.client.HTTPConnection(sys.argv[1], timeout=float(sys.argv[4]))
client.request(sys.argv[2], sys.argv[3], sys.stdin.read() or None)
answer = client.getresponse()
if answer.status not in (202, 307, 503): print(answer.read().decode())
"""


def ask(machine, address, method, path, body=None, seconds=10):
    done = machine.run(sys.executable, "-c", ASK, address, method, path, seconds, input=json.dumps(body) if body is not None else "")
    return json.loads(done.stdout) if done.stdout else None


class Office:
    def __init__(self, hall):
        self.hall, self.running = hall, {}
        self.key, self.show = key_file(hall.folder), hall.folder / "show.toml"
        self.show.write_text(SHOW)
        hall.add_bridges()
        hall.ip("address add 10.1.0.1/16 dev red")
        self.members = {f"etcd-{n}": f"10.1.0.1:{2370 + n}" for n in (1, 2, 3)}
        self.controllers = {name: hall.add_machine(name, number) for number, name in enumerate(("controller", "standby"), 3)}
        for name in *self.members, *self.controllers:
            self.start(name)
        for number, name in enumerate(("desk", *RECEIVERS), 6):
            hall.add_machine(name, number).start_node("device", self.show, "--key", self.key, "--disk", hall.folder / f"{name}.disk")
        hall.add_machine("gm", 5).start_node("grandmaster", self.show, "--key", self.key)

    def start(self, name):
        if name in self.controllers:
            store, log = "etcd://" + ",".join(self.members.values()), self.hall.folder / f"{name}.jsonl"
            self.running[name] = self.controllers[name].start_node("controller", self.show, "--key", self.key, "--store", store, "--show-log", log)
            return
        peer = {each: f"http://127.0.0.1:{2380 + n}" for n, each in enumerate(self.members)}
        options = {
            "name": name,
            "pre-vote": "true",
            "auto-compaction-retention": "1m",
            "snapshot-count": 1000,
            "data-dir": self.hall.folder / name,
            "listen-client-urls": f"http://{self.members[name]}",
            "advertise-client-urls": f"http://{self.members[name]}",
            "listen-peer-urls": peer[name],
            "initial-advertise-peer-urls": peer[name],
            "initial-cluster": ",".join(map("=".join, peer.items())),
        }
        self.running[name] = self.hall.start("etcd", *(f"--{key}={value}" for key, value in options.items()))

    def until(self, probe):
        return self.hall.pace.wait_for(probe, 120, lambda: "\n".join(self.running[name].log.read_text()[-3000:] for name in self.controllers))

    def call(self, method, path, body=None):
        """Asks each controller in turn, until one has the last word."""
        answers = lambda: (ask(machine, "127.0.0.1:8480", method, "/api/v1" + path, body) for machine in self.controllers.values())
        return self.until(lambda: next(filter(None, answers()), None))

    def leading_controller(self):
        leads = lambda name: (ask(self.controllers[name], "127.0.0.1:8480", "GET", "/api/v1/controller") or {}).get("leading")
        return self.until(lambda: next(filter(leads, self.controllers), None))

    def leading_member(self):
        def leads(name):
            status = ask(self.hall, self.members[name], "POST", "/v3/maintenance/status", {})
            return status and status.get("leader") == status.get("header", {}).get("member_id", "")

        return self.until(lambda: next(filter(leads, self.members), None))


class Crew(threading.Thread):
    """Makes one request after another, and keeps each last word."""

    def __init__(self, request):
        super().__init__()
        self.request, self.stopping, self.outcomes = request, False, []
        self.start()

    def run(self):
        for number in itertools.takewhile(lambda _: not self.stopping, itertools.count(SCENES)):
            self.outcomes.append(self.request(number).get("outcome"))


@at_paces("content", "realtime")
def test_a_lone_controller_leads_again_on_the_scenes_that_were_saved_before_any_rack_had_power(hall, pace):
    machine, data, url = hall.add_machine("controller", 1), hall.folder / "etcd", "http://127.0.0.1:2379"
    hall.cleanup.callback(shutil.rmtree, data, ignore_errors=True)
    machine.start("etcd", f"--data-dir={data}", "--unsafe-no-fsync", "--auto-compaction-retention=1m",
                  f"--listen-client-urls={url}", f"--advertise-client-urls={url}")

    def start():
        options = "--store", "etcd://127.0.0.1:2379", "--show-log", hall.folder / "controller.jsonl"
        return machine.start_node("controller", REPOSITORY / "shows" / "stenholt.toml", *options)

    first, crew = start(), machine.start(sys.executable, program_scenes.__file__)
    assert crew.process.wait(timeout=3600) == 0 and int(crew.log.read_text()) >= program_scenes.KEYS, crew.log.read_text()
    first.process.kill()
    first.wait()
    # On any host, reading the store then takes longer than one request may, and than the lease lasts.
    machine.tc("qdisc add dev lo root tbf rate 400mbit burst 1mb limit 8mb")
    start().await_that(lambda: (ask(machine, "127.0.0.1:8480", "GET", "/api/v1/controller") or {}).get("leading"), 35)
    log = pace.wait_for(lambda: ask(machine, "127.0.0.1:8480", "GET", "/api/v1/log"), 10)
    assert any("act-" in entry["what"] for entry in log["entries"])


@pytest.mark.soak
def test_a_controller_leads_again_after_each_of_50_faults_and_nothing_acknowledged_is_lost(tmp_path):
    with open_hall(tmp_path) as hall:
        office = Office(hall)
        outputs = [(name, output + 1) for name in RECEIVERS for output in range(1024)]
        scenes, delays = {}, {}

        def save(number):
            route = {"stream": "main-feed", "channels": 1, "delay_samples": number}
            routes = [route | {"receiver": name, "output": output, "first_channel": output % 4 + 1} for name, output in outputs]
            scenes[number % SCENES] = number
            return office.call("PUT", f"/scenes/act-{number % SCENES}", {"id": f"save-{number}", "routes": routes})

        def patch(number):
            receiver = RECEIVERS[number % 2]
            delays[receiver] = number
            edit = {"action": "add", "receiver": receiver, "output": 4, "stream": "main-feed", "channels": 1, "delay_samples": number}
            return office.call("POST", "/routes", {"id": f"patch-{number}", "edits": [edit]})

        with ThreadPoolExecutor(32) as pool:  # Saves that come together share one write.
            assert {reply["outcome"] for reply in pool.map(save, range(SCENES))} == {"acknowledged"}
        crews, draw = [Crew(save), Crew(patch)], random.Random(1)
        try:
            for _ in range(FAULTS):
                victim = draw.choice([office.leading_controller, office.leading_member, lambda: draw.choice(list(office.members))])()
                process, is_killed = office.running[victim].process, draw.random() < 0.5
                process.send_signal(signal.SIGKILL if is_killed else signal.SIGSTOP)
                time.sleep(draw.uniform(0.5, 6))
                if is_killed:
                    process.wait()
                    office.start(victim)
                else:
                    process.send_signal(signal.SIGCONT)
                done = [len(crew.outcomes) for crew in crews]
                office.until(lambda: all(len(crew.outcomes) > before for crew, before in zip(crews, done)))
        finally:
            for crew in crews:
                crew.stopping = True
                crew.join()

        print(f"\n{len(outputs)} routes a scene; {[len(crew.outcomes) for crew in crews]} saves and patches amid the faults")
        assert set(crews[0].outcomes) == {"acknowledged"}
        assert set(crews[1].outcomes) <= {"acknowledged", "unprotected"}
        for act, number in scenes.items():
            routes = office.call("GET", f"/scenes/act-{act}")["routes"]
            assert [route["delay_samples"] for route in routes] == [number] * len(outputs), act
        for receiver, number in delays.items():
            routes = office.call("GET", f"/routes?receiver={receiver}")["routes"]
            assert [route["delay_samples"] for route in routes if route["output"] == 4] == [number]
