"""The clients. Each keeps what it sent, every answer, and what it meant, by the machine's monotonic clock."""
import datetime
import http.client
import itertools
import json
import time
import urllib.parse

from outside.crew import FINAL
from outside.plant import corvane

from .shows import CHANNELS, DELAYS, MICS, MONO, OUTPUTS, RECEIVERS, STEADY, VERSIONS, WEDGES, WIDE

PATIENCE = 30
HOSTILE = ["[" * 100_000, '{"edits": [' + "{}," * 60_000 + "{}]}", '{"edits": 1e999}', "\0\xff", '{"id": "\\ud800"}',
           '{"edits": [{"action": "add", "receiver": "amp-1", "stream": "main", "output": 18446744073709551617}]}',
           '{"text": "a' + ".a" * 50_000 + ' = 1"}', '{"text": "[[device]]\\nname = \\"a{1..999999999}\\""}']


def exchange(url, method, path, body=None, headers=None):
    """The status and the JSON, or 0 and nothing. A body that is a string goes as it is."""
    connect = http.client.HTTPSConnection if url.startswith("https") else http.client.HTTPConnection
    connection = connect(urllib.parse.urlsplit(url).netloc, timeout=2)
    try:
        connection.request(method, "/api/v1" * (not path.startswith("/x-nmos")) + path,
                           body if body is None or isinstance(body, str) else json.dumps(body), headers or {})
        answer = connection.getresponse()
        text = answer.read().decode()
        reply = json.loads(text) if "json" in answer.headers.get("content-type", "") else {"text": text}
        reply = reply if isinstance(reply, dict) else {"list": reply}
        return answer.status, reply | {"request": name for name in answer.headers.get_all("Corvane-Request", [])}
    except (OSError, http.client.HTTPException):
        return 0, {}
    finally:
        connection.close()


class Crew:
    def __init__(self, night):
        self.night, self.shows, self.record = night, night.shows, night.record
        self.ids, self.version, self.scenes = itertools.count(), 0, night.record["scenes"]
        self.ticket = None  # Release 0.1.0 gives none, and takes none.

    def jobs(self):
        patchers = [lambda n=n: self.patch(n) for n in range(3)]
        return [*patchers, self.arm_patches, self.use_scenes, self.edit_show, self.send_late_copies, self.give_orders,
                self.change_keys, self.probe, self.activate, self.watch]

    def http(self, method, path, body=None, headers=None):
        """Starts at any controller, so that one that was deposed or paused is asked too."""
        urls, found = self.night.urls, (0, {})
        first = time.monotonic_ns() // 1000 % len(urls)
        for url in urls[first:] + urls[:first]:
            status, reply = exchange(url, method, path, body, headers)
            if status not in (0, 307, 503) and reply.get("verdict") != "unknown":
                return status, reply
            found = (status, reply) if status else found
        return found

    def envelope(self, entry):
        """Every other request has a ticket. A late copy keeps the one that it was last sent with."""
        if self.ticket and entry["kind"] != "order" and int(entry["id"][1:]) % 2 and not entry["outcome"]:
            entry["ticket"] = self.ticket
        return {key: entry[key] for key in ("id", "ticket") if key in entry}

    def attempt(self, entry):
        sent = time.monotonic()
        if entry["method"] == "command":
            done = corvane(*entry["path"], "--id", entry["id"], "--wait", 0.4, "--json",
                           "--controller", ",".join(self.night.urls))
            code, reply = done.returncode, json.loads(done.stdout) if done.stdout.strip() else {"error": done.stderr}
        elif entry["kind"] == "activation":
            code, reply = self.http("GET", entry["path"])
            code, reply = (code, reply) if code != 404 else (0, {})  # A lost store has forgotten it.
        else:
            wait = "?wait_ms=200" * (entry["path"] != "/orders")
            code, reply = self.http(entry["method"], entry["path"] + wait, entry["body"] | self.envelope(entry))
            self.ticket = reply.get("ticket", self.ticket)
        word = reply.get("outcome") or ("refused" if code in (2, 404, 422) else None)
        if not entry["replies"] or entry["replies"][-1]["reply"] != reply:
            entry["replies"].append({"sent": sent, "got": time.monotonic(), "code": code, "word": word, "reply": reply})
        if word in FINAL:
            entry["outcome"] = entry["outcome"] or word

    def ask(self, kind, method, path, body, edits=(), patience=PATIENCE, **more):
        entry = {"id": f"r{next(self.ids)}", "kind": kind, "method": method, "path": path, "body": body,
                 "edits": list(edits), "asked": time.monotonic(), "outcome": None, "replies": [], **more}
        self.record["requests"].append(entry)
        return self.finish(entry, patience)

    def finish(self, entry, patience=PATIENCE):
        until = self.night.now + patience
        while not entry["outcome"]:
            self.attempt(entry)
            if entry["outcome"] or self.night.now >= until or self.night.over:
                break
            self.night.sleep(0.1)
        return entry

    def route(self, rng, receiver, output, stream=None, channels=1):
        """Now and then a client is one edit behind with its names."""
        names = self.shows.names[max(0, self.version - (rng.random() < 0.05))]
        chosen = stream or rng.choice([each for each in names if each in MICS or "guest" in each])
        return {"receiver": names[receiver], "output": output, "stream": names[chosen], "channels": channels,
                "first_channel": 1 if stream else rng.randint(1, CHANNELS + 1 - channels)}

    def draw_edit(self, rng, receiver, outputs=MONO + WIDE):
        output, luck = rng.choice(outputs), rng.random()
        channels = rng.randint(1, WIDE[-1] + 1 - output) if output in WIDE else 1
        route = self.route(rng, receiver, output, channels=channels)
        place = {key: route[key] for key in ("receiver", "output")}
        if luck < 0.15:
            return {"action": "remove", **place, "channels": channels}
        if luck < 0.35 and output in MONO:
            return {"action": "delay", **place, "delay_samples": rng.choice(DELAYS)}
        if luck < 0.55 and output in MONO:
            return {"action": "swap", **place, "stream": route["stream"], "first_channel": route["first_channel"]}
        return {"action": "add", **route, "delay_samples": rng.choice(DELAYS + (0, 0, 0))}

    def patch(self, number):
        rng = self.night.rng(f"patch {number}")
        while self.night.working():
            receivers = rng.sample(RECEIVERS, rng.choice([1, 1, 1, 2, 3]))
            edits = [self.draw_edit(rng, receiver) for receiver in receivers]
            if rng.random() < 0.04:
                edits[-1]["output"] = OUTPUTS + 1
            body = {"edits": edits, "together": rng.random() < 0.15, "emergency": rng.random() < 0.05}
            edit, patience = edits[0], rng.choice([0, 0.5, 3])
            if number == 0 and edit["action"] == "add" and len(edits) == 1:
                source = f"{edit['stream']}:{edit['first_channel']}-{edit['first_channel'] + edit['channels'] - 1}"
                words = ["route", "add", source, f"{edit['receiver']}:{edit['output']}", "--delay",
                         edit["delay_samples"]]
                self.ask("patch", "command", words, {}, edits, patience)
            else:
                self.ask("patch", "POST", "/routes", body, edits, patience)
            self.night.sleep(rng.choice([0, 0.05, 0.3, 0.6, 1.5]))

    def arm(self, rng, kind, path, body, edits, patience):
        """Arms a change, and often withdraws it: early, at the last moment, or too late."""
        asked, told, ahead = self.night.now, self.http("GET", "/armed")[1].get("time"), rng.uniform(0.6, 3)
        if not told:
            return self.night.sleep(0.2)
        at = datetime.datetime.fromisoformat(told) + datetime.timedelta(seconds=ahead)
        at = at.replace(microsecond=at.microsecond // 1000 * 1000)
        entry = self.ask(kind, "POST", path, body | {"at": at.strftime("%Y-%m-%dT%H:%M:%S.%fZ")}, edits, 0,
                         at_sample=round(at.timestamp() * 1000) * 48)
        if rng.random() < 0.45 and not entry["outcome"] and entry["replies"][-1]["reply"].get("order"):
            self.night.sleep(asked + ahead - self.night.now - rng.choice([ahead, 0.6, 0.35, 0.25, 0.1]))
            self.withdraw(entry, patience)
        return self.finish(entry, patience)

    def withdraw(self, entry, patience=PATIENCE):
        return self.ask("withdraw", "DELETE", f"/armed/{entry['id']}", {}, patience=patience, withdraws=entry["id"])

    def arm_patches(self):
        rng = self.night.rng("armed")
        while self.night.working():
            outputs = MONO + WIDE * (self.night.mix == "slow")
            edits = [self.draw_edit(rng, receiver, outputs) for receiver in rng.sample(RECEIVERS, rng.randint(1, 4))]
            self.arm(rng, "armed", "/routes", {"edits": edits}, edits, rng.choice([0, 1, 4]))
            self.night.sleep(rng.uniform(0.2, 1))

    def save(self, rng, name):
        """A scene whose save has no clear end is never used again, so that what a recall means is never in doubt."""
        receivers = rng.sample(WEDGES + ["amp-2"], rng.randint(1, 3))
        routes = [self.route(rng, to, output, stream) for to in receivers for output, stream in STEADY.items()]
        routes += [self.route(rng, to, output, rng.choice(sorted(MICS))) | {"first_channel": rng.randint(1, CHANNELS)}
                   for to in receivers for output in MONO + WIDE if rng.random() < 0.6]
        routes = [route | {"delay_samples": 0} if n % 2 else route for n, route in enumerate(routes)]  # The others keep their output's.
        entry = self.ask("save", "PUT", f"/scenes/{name}", {"routes": routes}, patience=8, routes=routes)
        if entry["outcome"] == "acknowledged":
            self.scenes[name] = entry["id"]
        elif entry["outcome"] != "refused":
            self.scenes.pop(name, None)

    def use_scenes(self):
        rng = self.night.rng("scenes")
        while self.night.working():
            name, luck = rng.choice(sorted(self.scenes) or [None]), rng.random()
            if not name or luck < 0.35:
                self.save(rng, name if name and luck < 0.25 else f"scene-{next(self.ids)}")
                continue
            save, path = self.scenes[name], f"/scenes/{name}/recall"
            if luck < 0.4:
                self.scenes.pop(name)
                entry = self.ask("delete", "DELETE", f"/scenes/{name}", {}, patience=8, deletes=name)
            elif luck < 0.55:
                entry = self.ask("recall", "command", ["scene", "recall", name], {}, patience=8)
            elif luck < 0.7:
                entry = self.ask("recall", "POST", path, {}, patience=8)
            else:
                entry = self.arm(rng, "recall", path, {}, (), 8)
            if entry:
                entry["save"] = save
                if not entry["outcome"]:
                    self.scenes.pop(name, None)
            self.night.sleep(rng.uniform(0.2, 2))

    def edit_show(self):
        rng = self.night.rng("edits")
        while self.night.working() and self.night.edits and self.version + 1 < VERSIONS:
            self.night.sleep(rng.uniform(1, 6))
            words = ["show", "apply", str(self.shows.file(self.version + 1))]
            for consent in ([], ["--remove-routes"]):
                entry = self.ask("apply", "command", words + consent, {}, version=self.version + 1,
                                 consent=bool(consent))
                if entry["outcome"] != "refused":
                    break
            if not entry["outcome"]:
                return
            self.version += entry["outcome"] == "acknowledged"

    def send_late_copies(self):
        """Follows up what the other clients left pending, and sends finished requests again."""
        rng = self.night.rng("copies")
        while not self.night.over:
            requests = [each for each in self.record["requests"] if each["replies"]]
            waiting = [each for each in requests if not each["outcome"] and each["kind"] != "order"]
            finished = [each for each in requests if each["outcome"]]
            for pool in waiting, waiting, finished[-25:], finished, [e for e in finished if e["kind"] != "patch"]:
                if pool:
                    self.attempt(rng.choice(pool))
            self.night.sleep(0.2)

    def activate(self):
        """Patches by NMOS, which gives no id to send again. The request that it makes is followed to its end."""
        rng, connection = self.night.rng("activations"), "/x-nmos/connection/v1.1/single"
        while self.night.nmos and self.night.working():
            self.night.sleep(rng.uniform(2, 5))
            edit = {"action": "add", **self.route(rng, rng.choice(WEDGES), WIDE[0], rng.choice(sorted(MICS)), CHANNELS)}
            ids = {each["label"]: each["id"] for kind in ("senders", "receivers")
                   for each in self.http("GET", f"/x-nmos/node/v1.3/{kind}")[1].get("list", [])}
            asked, receiver = time.monotonic(), ids.get(f"{edit['receiver']}:{edit['output']}")
            code, sdp = self.http("GET", f"{connection}/senders/{ids.get(edit['stream'])}/transportfile")
            if code != 200 or not receiver:
                continue
            body = {"master_enable": True, "activation": {"mode": "activate_immediate"},
                    "transport_file": {"type": "application/sdp", "data": sdp["text"]}}
            code, reply = exchange(rng.choice(self.night.urls), "PATCH", f"{connection}/receivers/{receiver}/staged", body)
            if "request" in reply or code in (0, 500):
                name = reply.get("request", "unknown")
                self.ask("activation", "GET", f"/requests/{name}", {}, [edit], 2, known_as=name, asked=asked)

    def order(self, order, node=None):
        return self.ask("order", "POST", "/orders", {"order": order} | ({"node": node} if node else {}), patience=0)

    def give_orders(self):
        rng = self.night.rng("orders")
        while self.night.working():
            self.night.sleep(rng.uniform(8, 25))
            if self.night.working():
                self.order("take-over", rng.choice(["gm-1", "gm-2"]))

    def change_keys(self):
        rng = self.night.rng("keys")
        while self.night.changes_keys and self.night.working(25):
            self.night.sleep(rng.uniform(8, 22))
            corvane("key", "change", self.night.key, check=True)
            self.record["key_changes"].append(time.monotonic())

    def probe(self):
        """Requests that must change nothing. One that did would be heard on a steady output."""
        rng, draft = self.night.rng("probes"), self.shows.file("draft").read_text().replace("wav =", "channels = 4\n#")
        while self.night.working():
            self.night.sleep(rng.uniform(0.5, 1.5))
            edits = [{"action": "add", **self.route(rng, "amp-1", 1, "mic-1")}]
            used = [each["id"] for each in self.record["requests"]
                    if each["kind"] == "patch" and each["outcome"] == "acknowledged" and each["edits"][0]["receiver"]
                    .startswith("amp-1")]
            probes = [("D61", "POST", "/routes", {"edits": edits, "togther": True}),
                      ("D45", "PUT", "/show", {"text": draft, "if_version": 12345, "may_remove": ["*"]}),
                      ("D64", "POST", "/routes", {"edits": edits}, {"Host": "show.example"}),
                      ("D64", "POST", "/routes", {"edits": edits}, {"Origin": "http://show.example"}),
                      *[("D65", *rng.choice([("POST", "/routes"), ("POST", "/show/diff")]), rng.choice(HOSTILE))] * 2,
                      ("diff", "POST", "/show/diff", {"text": draft})]
            probes += [("D30", "POST", "/routes",
                        {"id": rng.choice(used), "edits": [edits[0] | {"output": 99}]})] if used else []
            promise, *request = rng.choice(probes)
            sent, (code, reply) = time.monotonic(), self.http(*request)
            self.record["probes"].append({"promise": promise, "sent": sent, "got": time.monotonic(), "code": code,
                                          "reply": reply})

    def read(self, path):
        sent, (status, reply) = time.monotonic(), self.http("GET", path)
        return {"path": path, "sent": sent, "got": time.monotonic(), "code": status, "reply": reply}

    def watch(self):
        larger = itertools.cycle(["/status", "/export"])
        while not self.night.over:
            paths = ["/health", "/routes", "/show", "/scenes", "/armed", next(larger)]
            self.record["reads"] += [self.read(path) for path in paths]
            self.night.sleep(0.3)

    def close(self):
        """Withdraws what show time has left far ahead, and gives everything else time to end."""
        for patience in (1, 5):
            until = self.night.now + patience
            for entry in list(self.record["requests"]):
                if entry["kind"] != "order":
                    self.finish(entry, until - self.night.now)
            for entry in list(self.record["requests"]) if patience == 1 else ():
                if "at_sample" in entry and not entry["outcome"]:
                    self.withdraw(entry, 2)

    def take_stock(self):
        paths = ["/show", "/armed", "/keys", "/routes", "/health", "/scenes", "/status", "/log?limit=10000"]
        self.record["last"] = {path: self.read(path) for path in paths + [f"/scenes/{name}" for name in self.scenes]}
