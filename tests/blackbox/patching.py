"""A small show to patch, a client of its controller's API, and what its receivers really play."""

import contextlib
import http.client
import json
from dataclasses import dataclass
from urllib.parse import urlsplit

import contract
from live import PATIENCE_S, WALL_CLOCK, Deadline, eventually, running
from product import as_file, key_file

# `main` plays on the array throughout. The wedges are there to be patched, and `thin` is behind a slow cable.
SHOW = """
name = "Rehearsal room"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = CONTROLLERS, switch = "core" }]
device = [
  { name = "box", kind = "stage-box", switch = "core" },
  { name = ["array", "wedge-{1..3}"], kind = "amplifier", switch = "core", outputs = 8 },
  { name = "thin", kind = "amplifier", switch = "core", outputs = 16, link = { rate = "10M" } },
]
stream = [{ name = ["main", "vocal", "keys", "drums"], from = "box", channels = [2, 1, 2, 8] }]
route = [{ stream = "main", to = "array" }]
"""


def show_file(folder, controllers=("control",)):
    return as_file(SHOW.replace("CONTROLLERS", json.dumps(controllers)), folder / "show.toml")


def add(stream, receiver, output=1, **more):
    return {"action": "add", "stream": stream, "receiver": receiver, "output": output, **more}


def remove(receiver, output=1, **more):
    return {"action": "remove", "receiver": receiver, "output": output, **more}


@dataclass
class Answer:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def json(self):
        return json.loads(self.body)


class Api:
    """Every exchange is checked against the OpenAPI file."""

    def __init__(self, url, token=None, tls=None):
        self.address, self.tls = urlsplit(url), tls
        self.headers = {"Authorization": f"Bearer {token}"} if token else {}
        self.exercised = set()

    def connect(self, timeout=15 if WALL_CLOCK else PATIENCE_S):
        if self.tls:
            return http.client.HTTPSConnection(self.address.netloc, timeout=timeout, context=self.tls)
        return http.client.HTTPConnection(self.address.netloc, timeout=timeout)

    def send(self, method, path, body=None, **headers):
        """The server waits in real time, so in lockstep the usual wait of 10 s goes on until the plant has had as long."""
        deadline = not WALL_CLOCK and path.endswith("wait_ms=10000") and Deadline(10)
        answer = self.exchange(method, path, body, headers)
        while deadline and answer.status == 202 and not deadline.has_passed():
            answer = self.exchange("GET", f"/requests/{answer.json['id']}?wait_ms=200", None, headers)
        return answer

    def exchange(self, method, path, body, headers):
        target = "/api/v1" + path
        with contextlib.closing(self.connect()) as connection:
            text = json.dumps(body) if isinstance(body, dict) else body
            connection.request(method, target, text, self.headers | headers)
            response = connection.getresponse()
            answer = Answer(response.status, response.headers, response.read())
        self.exercised.add(contract.check(method, target, body, answer))
        return answer

    def get(self, path):
        answer = self.send("GET", path)
        assert answer.status == 200, answer.body
        return answer.json

    def patch(self, *edits, wait_ms=10_000, **more):
        return self.send("POST", f"/routes?wait_ms={wait_ms}", {"edits": list(edits), **more})

    def acknowledged(self, *edits, **more):
        answer = self.patch(*edits, **more)
        assert (answer.status, answer.json.get("outcome")) == (200, "acknowledged"), answer.body
        return answer.json

    def routes(self, receiver="*"):
        return {(r["receiver"], r["output"], r["stream"]) for r in self.get(f"/routes?receiver={receiver}")["routes"]}

    def is_settled(self):
        """It leads, every device is locked, and every route is in force."""
        try:
            answer = self.send("GET", "/status")
        except ConnectionError:
            return False
        return answer.status == 200 and all(
            device["reconciled"]
            and device["clock"]["state"] == "locked"
            and all(route["standing"] == "acknowledged" for route in device["routes"])
            for device in answer.json["devices"]
        )

    def events(self):
        """Yields (kind, data) for as long as it is read. The first says that it has begun."""
        with contextlib.closing(self.connect()) as connection:
            connection.request("GET", "/api/v1/events", headers=self.headers)
            response = connection.getresponse()
            assert (response.status, response.headers["content-type"]) == (200, "text/event-stream")
            self.exercised.add(("GET", "/api/v1/events"))
            for line in response:
                name, _, value = line.decode().strip().partition(": ")
                if name == "event":
                    kind = value
                elif name == "data":
                    contract.check_event(kind, json.loads(value))
                    yield kind, json.loads(value)


def apis_of(plant, **options):
    return {each["name"]: Api(each["api"], **options) for each in plant.status()["controllers"]}


def ask(plant, *words, code=0):
    done = plant.ask(*words, "--wait", PATIENCE_S)
    assert done.returncode == code, done.stdout + done.stderr
    return done.stdout + done.stderr


def labels(api):
    with contextlib.suppress(OSError, http.client.HTTPException):
        answer = api.send("GET", "/labels").json
        if answer.get("confirmed"):
            return {f"{each['name']}:{each['number']}": each["text"] for each in answer["labels"]}


def playing(plant, receiver=None):
    """By the receivers' own evidence, which does not pass through the controller."""
    routes = plant.status()["routes"]
    return {(r["receiver"], r["output"], r["stream"]) for r in routes if receiver in (None, r["receiver"])}


@contextlib.contextmanager
def patchable(folder, *options, under=(), **api_options):
    """Yields the show, up and settled, and its API."""
    with running("up", show_file(folder), "--disks", folder / "disks", "--key", key_file(folder), *options, under=under) as plant:
        api = apis_of(plant, **api_options)["control"]
        eventually(api.is_settled)
        yield plant, api
