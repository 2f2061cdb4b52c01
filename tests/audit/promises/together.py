"""Patches, mutes, exports, edits, restores and a feed, all at once. From tests/audit: python3 -m promises.together PLANT SEED...

PLANT is `trunks` or `switches`. Seventeen devices and two grandmasters run as installed nodes at 400 ms, in namespaces.
"""
import json
import math
import os
import pathlib
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time

from outside.crew import FINAL
from outside.plant import corvane

from .racks import AMPS, LOADED, soon
from .together_judge import Judge
from .together_plants import FED, FEED_DEVICE, MUTED, RESTORED, OnSwitches, OnTrunks
from .venue import now

PLANTS, LENGTH = {"trunks": OnTrunks, "switches": OnSwitches}, 150
# A process of its own, with the nodes' priority, notes how long the host keeps it waiting.
STALLS = """import time
while True:
    began = time.clock_gettime(time.CLOCK_MONOTONIC_RAW); time.sleep(0.005)
    if (late := time.clock_gettime(time.CLOCK_MONOTONIC_RAW) - began) > 0.05: print(began, late, flush=True)"""


class Crew:
    """The clients that work beside the six which patch. `record` has what each asked, and when it was told."""

    def __init__(self, plant):
        self.plant, self.rng, self.is_over = plant, random.Random(plant.seed), False
        self.record = {"mutes": [], "commands": [], "exports": []}

    def run(self, *words):
        done = corvane(*words, "--json", *self.plant.client_options)
        return json.JSONDecoder().raw_decode(done.stdout)[0] if done.stdout.startswith("{") else {"error": done.stderr, "code": done.returncode}

    def command(self, *words, moves=True):
        """It `moves` the restored outputs, or must leave them alone."""
        self.record["commands"].append(entry := {"words": words, "moves": moves, "asked": now(), "begun": math.inf, "answered": math.inf})
        reply = self.run(*words, "--wait", 60)
        entry |= {"answered": now(), "outcome": reply.get("outcome"), "why": reply.get("reason") or reply.get("error")}
        return entry["outcome"]

    def export(self):
        """With none of the routes that the six clients own. Such a file, as it is, must change nothing else."""
        if not soon(lambda: corvane("route", "export", "export.toml", *self.plant.client_options).returncode == 0, 60):
            return None
        blocks = re.split(r"(?m)^(?=\[\[)", pathlib.Path("export.toml").read_text())
        text = "".join(each for each in blocks if not (each.startswith("[[route]]") and re.search(rf"(?m)^output = [{LOADED[0]}{LOADED[1]}]$", each)))
        pathlib.Path("export.toml").write_text(text)
        self.record["exports"].append({"at": now(), "lines": text.count("\n"), "diff": self.run("show", "diff", "export.toml")})
        self.plant.give_file(text)
        return text

    def apply(self, edit, moves=False):
        if text := self.export():
            pathlib.Path("edited.toml").write_text(edit(text))
            return self.command("show", "apply", "edited.toml", moves=moves)

    def change_latency(self):
        """On trunks these give a machine's devices no common interval, and one of 2, 4 and 8 ms."""
        line = self.rng.choice(['latency = "20ms"\n', 'latency = "30ms"\n', 'latency = "60ms"\n', ""])
        self.apply(lambda text: re.sub(r'(?s)name = "monitor"\n.*?(?=\[\[)', lambda old: re.sub("latency = .*\n", "", old[0]) + line, text, count=1))

    def leave_the_backup(self):
        """The saved file must never be heard at today's level."""
        if self.apply(lambda text: text.replace("side.wav", "other.wav"), moves=True) == "acknowledged":
            time.sleep(1)
            self.command("output", "gain", f"amp-*:{RESTORED}", 0)

    def restore(self):
        """A mute that is asked for once the log has the restore must stay."""
        def begun():
            entries = self.plant.http("GET", f"/log?after={after}&limit=10000")[1].get("entries", ())
            return any(each["id"].startswith("restore-begins") and each["outcome"] == "acknowledged" for each in entries)

        after = max((each["order"] for each in self.plant.http("GET", "/log?limit=10000")[1].get("entries", ())), default=2**31)
        job = self.plant.pool.submit(self.command, "restore", "saved.backup")
        soon(lambda: job.done() or begun(), 90)
        self.record["commands"][-1]["begun"] = now()
        job.result()

    def edit(self):
        while not self.is_over:
            for step in self.change_latency, self.leave_the_backup, self.change_latency, self.restore:
                step()
                time.sleep(self.rng.uniform(1, 3))

    def mute(self, amp):
        rng = random.Random(f"{self.plant.seed} {amp}")
        while not self.is_over:
            for is_muted in True, False:
                self.record["mutes"].append(entry := {"amp": amp, "is_muted": is_muted, "asked": now(), "answered": math.inf, "outcome": None})
                body = {"id": f"m{next(self.plant.ids)}", "edits": [{"receiver": amp, "output": MUTED, "channels": 1, "muted": is_muted}]}
                while entry["outcome"] not in FINAL and now() < entry["asked"] + 60:
                    reply = self.plant.http("POST", "/outputs?wait_ms=500", body | {"ticket": self.plant.ticket})[1]
                    self.plant.ticket = reply.get("ticket", self.plant.ticket)
                    entry |= {"outcome": reply.get("outcome"), "answered": now(), "why": reply.get("reason") or reply.get("error")}
                    time.sleep(0.05)
                time.sleep(rng.uniform(0.3, 2))

    def prepare(self):
        commands = [("output", "gain", f"amp-*:{RESTORED}", -12)]
        if self.plant.has_feed:
            commands += [("stream", "add", "feed", "--from", FEED_DEVICE, "--sdp", "feed.sdp", "--buffer-ms", 200)]
            commands += [("route", "add", "feed", f"{amp}:{FED}") for amp in AMPS]
        assert all(self.command(*words) == "acknowledged" for words in commands), self.record["commands"]
        self.run("backup", "saved.backup")
        assert pathlib.Path("saved.backup").exists()


def play(plant, crew):
    """Each episode waits until the six clients are answered again, so that none takes the last copy of anything."""
    jobs = [plant.pool.submit(crew.edit), *(plant.pool.submit(crew.mute, amp) for amp in AMPS)]
    plant.clients.append(plant.pool.submit(plant.watch))
    time.sleep(5)
    plant.began = now()
    while now() < plant.began + LENGTH:
        plant.episode_of_faults()
        healed = now()
        plant.sleep(6, 8)
        served = soon(lambda: len({each["place"] for each in plant.requests if healed + 3 < each["asked"] < each["answered"] < math.inf}) == 6, 60)
        if not served:
            plant.expect("D28", False, f"a minute after `{plant.outages[-1].what}` some client still waits: {[each['reply'] for each in plant.requests[-6:]]}")
            break
    crew.is_over = True
    for job in jobs:
        job.result()
    time.sleep(3)
    plant.ended = now()
    plant.expect_alive(plant.running)


def inside(kind, seed, folder):
    os.chdir(folder)
    plant = PLANTS[kind](seed)
    plant.outcomes = {"acknowledged", "superseded"}
    crew = Crew(plant)
    with open("stalls", "w") as stalls:
        subprocess.Popen([sys.executable, "-c", STALLS], stdout=stalls)
    plant.open()
    crew.prepare()
    plant.load()
    try:
        play(plant, crew)
    finally:
        crew.is_over = True
        plant.unload()
        print(*(f"  {each.begin:.2f} to {each.end:.2f}: {each.what}" for each in plant.outages), sep="\n")
        pathlib.Path("crew.json").write_text(json.dumps(crew.record, indent=1))
    plant.judge()
    Judge(plant, crew.record).judge()
    return bool(plant.broken)


def main(kind, *seeds):
    failed = False
    for seed in seeds:
        print(kind, seed, folder := tempfile.mkdtemp(prefix=f"together-{kind}-{seed}-"), flush=True)
        if subprocess.run(["unshare", "-Urnmpf", "--mount-proc", "--kill-child", sys.executable, "-m", __spec__.name, kind, seed, folder]).returncode:
            failed = True
        else:
            shutil.rmtree(folder)
    return failed


if __name__ == "__main__":
    sys.exit(inside(sys.argv[1], int(sys.argv[2]), sys.argv[3]) if os.getpid() == 1 else main(*sys.argv[1:]))
