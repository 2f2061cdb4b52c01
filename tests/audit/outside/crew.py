"""Clients of a running plant. Each notes what it sent and what came back, by the wall clock."""
import http.client
import json
import time
import urllib.parse

from .mischief import draw_edit
from .plant import corvane

FINAL = ("acknowledged", "unprotected", "superseded", "refused")
OPERATOR, VIEWER = "an-operator-of-the-audit", "a-viewer-of-the-audit"


def exchange(url, method, path, body=None, timeout=1.5, token=OPERATOR):
    """The reply's JSON, or None if there was none."""
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=timeout)
    try:
        connection.request(method, "/api/v1" + path, body and json.dumps(body), {"Authorization": f"Bearer {token}"})
        return json.loads(connection.getresponse().read())
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


def command_for(edit):
    first, channels = edit.get("first_channel", 1), edit.get("channels", 1)
    source, output = f"{edit.get('stream')}:{first}-{first + channels - 1}", f"{edit['receiver']}:{edit['output']}"
    return {"add": ["add", source, output, "--delay", edit.get("delay_samples")],
            "remove": ["remove", f"{output}-{edit['output'] + channels - 1}"],
            "swap": ["swap", f"{edit.get('stream')}:{first}", output],
            "delay": ["delay", output, edit.get("delay_samples")]}[edit["action"]]


class Client:
    def __init__(self, name, rng, plant, urls, record):
        self.name, self.rng, self.plant, self.urls, self.record = name, rng, plant, list(urls), record
        self.own = []

    def send(self, entry):
        if entry["command"]:
            words = ["--id", entry["body"]["id"], "--wait", 0.5, "--json", "--controller", ",".join(self.urls),
                     "--token", OPERATOR]
            said = corvane(*entry["command"], *words, *["--emergency"] * entry["body"].get("emergency", 0)).stdout
            return json.loads(said) if said.strip() else None
        return exchange(self.urls[0], entry["method"], entry["path"] + "?wait_ms=300", entry["body"])

    def attempt(self, entry):
        reply = self.send(entry) or {}
        if reply.get("outcome") in FINAL:
            entry["replies"].append((time.time_ns(), reply))
        elif reply.get("outcome") != "pending":
            self.urls.append(self.urls.pop(0))
            time.sleep(0.05)

    def ask(self, method, path, body, command=None):
        body = {"id": f"{self.name}-{len(self.own)}", **body}
        entry = {"method": method, "path": path, "body": body, "command": command, "asked": time.time_ns(),
                 "replies": []}
        self.own.append(entry)
        self.record["requests"].append(entry)
        self.attempt(entry)

    def unanswered(self):
        return [entry for entry in self.own if not entry["replies"]]

    def finish(self, deadline):
        while self.unanswered() and time.monotonic() < deadline:
            for entry in self.unanswered():
                self.attempt(entry)

    def call_the_roll(self):
        """Asks after every request again. Whatever has restarted since, its last word must be the same."""
        for entry in self.own:
            for url in self.urls:
                reply = exchange(url, "GET", f"/requests/{entry['body']['id']}") or {}
                if "outcome" in reply and reply["outcome"] != "unavailable" or "request" in reply.get("error", ""):
                    entry["roll"] = (time.time_ns(), {"outcome": "forgotten", **reply})
                    break

    def save(self, scene):
        routes, output = [], {}
        for edit in (draw_edit(self.rng, self.plant) for _ in range(60)):
            if edit.pop("action") == "add" and edit["output"] > output.get(edit["receiver"], 0):
                output[edit["receiver"]] = min(edit["output"] + edit["channels"] - 1, self.plant.last_output)
                routes.append(edit)
        self.ask("PUT", f"/scenes/{scene}", {"routes": routes})

    def work(self, until, by_command):
        while time.monotonic() < until:
            luck, scene, edit = self.rng.random(), self.rng.choice("ab"), draw_edit(self.rng, self.plant)
            body = {"emergency": self.rng.random() < 0.1}
            if luck < 0.3 and self.unanswered():
                self.attempt(self.rng.choice(self.unanswered()))
            elif luck < 0.05 and self.own:  # A retry that was long in the post must not take effect again.
                self.attempt(self.rng.choice(self.own[-15:]))
            elif luck > 0.98:
                self.ask("POST", f"/scenes/{scene}/recall", {}, by_command and ["scene", "recall", scene])
            elif luck > 0.97 and not by_command:
                self.save(f"{self.name}-{len(self.own)}")
            elif luck > 0.96 and not by_command:
                saved = [e["path"] for e in self.own if e["method"] == "PUT" and e["replies"] and "-" in e["path"]]
                for path in saved[-1:]:
                    self.ask("DELETE", path, {})
            else:
                self.ask("POST", "/routes", {**body, "edits": [edit]}, by_command and ["route", *command_for(edit)])
            time.sleep(self.rng.random() * 0.15)
