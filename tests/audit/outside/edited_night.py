"""Drives one night of a changing show in lockstep, and records what its clients sent and got, in rig seconds."""
import concurrent.futures
import datetime
import itertools
import json
import random
import time

from .crew import FINAL, exchange
from .edited_shows import (AMPS, ARMED_OUTPUT, CHANNELS, FILE_OUTPUT, MICS, PATCHED_OUTPUT, VERSIONS, WEDGES, ZONES,
                           Shows, first_name)
from .etcd import Etcd
from .live import running
from .plant import corvane

BEGIN, END, PATIENCE = 4, 64, 20
VICTIMS = ["box-1", "box-2", "amp-1", "amp-2", *WEDGES]


class Night:
    def __init__(self, kind, seed, folder):
        self.kind, self.seed, self.folder, self.now, self.over = kind, seed, folder, 0, False
        controllers = ["control-1", "control-2"] if kind == "etcd" else ["control"]
        self.shows, self.version = Shows(folder / "show", self.rng("shows"), controllers), 0
        self.key, self.ids, self.spares = folder / "show.key", itertools.count(), 0
        self.settle = 8 if kind == "etcd" else 3
        self.record = {"requests": [], "faults": [], "keys": [], "marks": self.shows.marks,
                       "senders": self.shows.senders, "kind": kind}

    def rng(self, purpose):
        return random.Random(f"{self.kind} {self.seed} {purpose}")

    def command(self, *words):
        done = corvane(*words, "--json", "--plant", self.up["plant"])
        return json.loads(done.stdout) if done.stdout.strip() else {"error": done.stderr.strip()}

    def clock(self):
        self.now = max(self.now, self.command("status")["running_s"])
        return self.now

    def keep_time(self):
        try:
            while not self.over:
                self.clock()
                time.sleep(0.05)
        finally:
            self.now += 10**6 * (not self.over)

    def sleep(self, seconds):
        until = self.now + seconds
        while self.now < min(until, 10**6):
            time.sleep(0.01)

    def http(self, method, path, body=None):
        for controller in self.up["controllers"]:
            reply = exchange(controller["api"], method, path, body)
            standby = reply and ("leader" in reply or "lead" in reply.get("error", ""))
            if reply and not standby and reply.get("outcome") != "unavailable":
                return reply
        return {}

    def attempt(self, entry):
        if entry["method"] == "command":
            reply = self.command(*entry["path"], "--id", entry["id"], "--wait", 0.5)
        else:
            reply = self.http(entry["method"], entry["path"] + "?wait_ms=200", entry["body"] | {"id": entry["id"]})
        if "outcome" not in reply and " named " in reply.get("error", ""):
            reply["outcome"] = "refused"
        if not entry["replies"] or entry["replies"][-1][1] != reply:
            entry["replies"].append((self.clock() + 0.01, reply))
        if reply.get("outcome") in FINAL and not entry["outcome"]:
            entry["answered"], entry["outcome"] = entry["replies"][-1][0], reply["outcome"]

    def ask(self, method, path, body, writes=(), patience=PATIENCE, **more):
        """`writes` says what the client means by it: (receiver, output, mark), where the mark 0 is silence."""
        entry = {"id": f"r{next(self.ids)}", "method": method, "path": path, "body": body, "writes": list(writes),
                 "asked": self.now - 0.01, "outcome": None, "replies": [], **more}
        self.record["requests"].append(entry)
        return self.await_outcome(entry, patience)

    def await_outcome(self, entry, patience=PATIENCE):
        until = self.now + patience
        while True:
            self.attempt(entry)
            if entry["outcome"] or self.now >= min(until, 10**6):
                return entry
            self.sleep(0.05)

    def name(self, thing):
        """What the controller calls it now. The name may be out of date by the time that it is used."""
        show = self.http("GET", "/show")
        listed = [each["name"] for each in show.get("devices", []) + show.get("streams", [])]
        known = self.shows.names[self.version].get(thing, thing)
        return next((name for name in listed if first_name(name) == thing), known)

    def draw_route(self, rng, receiver, output, stream=None):
        stream, channel = (stream, 0) if stream else (rng.choice(sorted(MICS)), rng.randrange(CHANNELS))
        return ({"receiver": self.name(receiver), "output": output, "stream": self.name(stream), "channels": 1,
                 "first_channel": channel + 1}, (receiver, output, self.shows.marks[stream] + channel))

    def patch(self, amp):
        rng = self.rng(amp)
        while self.now < END:
            guest = self.shows.guests[self.version] if rng.random() < 0.15 else None
            route, write = self.draw_route(rng, amp, PATCHED_OUTPUT, guest)
            if rng.random() < 0.15:
                edit = {"action": "remove", "receiver": route["receiver"], "output": PATCHED_OUTPUT, "channels": 1}
                self.ask("POST", "/routes", {"edits": [edit]}, [(amp, PATCHED_OUTPUT, 0)])
            else:
                self.ask("POST", "/routes", {"edits": [route | {"action": "add"}]}, [write])
            self.sleep(rng.choice([0, 0.1, 0.3, 0.6, 3]))

    def arm(self, rng, path, body, writes):
        """Arms a change, and mostly withdraws it: early, at the last moment, or too late."""
        asked, told, ahead = self.now, self.http("GET", "/armed").get("time"), rng.uniform(0.8, 3)
        if not told:
            return self.sleep(0.2)
        at = datetime.datetime.fromisoformat(told) + datetime.timedelta(seconds=ahead)
        entry = self.ask("POST", path, body | {"at": at.strftime("%Y-%m-%dT%H:%M:%S.%fZ")}, writes, patience=0,
                         due=asked + ahead)
        if rng.random() < 0.65 and not entry["outcome"] and entry["replies"][-1][1].get("order"):
            self.sleep(entry["due"] - self.now - rng.choice([ahead, 0.6, 0.35, 0.25, 0.1]))
            self.ask("DELETE", f"/armed/{entry['id']}", {}, withdraws=entry["id"])
        self.await_outcome(entry)
        self.sleep(max(0, entry["due"] - self.now) + 0.3)

    def arm_patches(self):
        rng = self.rng("armed")
        while self.now < END:
            routes, writes = zip(*(self.draw_route(rng, amp, ARMED_OUTPUT) for amp in AMPS))
            self.arm(rng, "/routes", {"edits": [route | {"action": "add"} for route in routes]}, writes)

    def recall_scenes(self):
        rng, scenes = self.rng("scenes"), self.record.setdefault("scenes", {})
        while self.now < END:
            if not scenes or rng.random() < 0.3:
                routes, writes = zip(*(self.draw_route(rng, wedge, output) for wedge in WEDGES for output in (1, 2)))
                name = f"scene-{next(self.ids)}"
                if self.ask("PUT", f"/scenes/{name}", {"routes": routes})["outcome"] == "acknowledged":
                    scenes[name] = writes
                continue
            name = rng.choice(sorted(scenes))
            if rng.random() < 0.3:
                self.ask("command", ["scene", "recall", name], {}, scenes[name])
                self.sleep(0.3)
            else:
                self.arm(rng, f"/scenes/{name}/recall", {}, scenes[name])

    def edit_show(self):
        rng, shows = self.rng("edits"), self.shows
        while self.now < END and self.version + 1 < VERSIONS:
            self.sleep(rng.uniform(0.5, 3.5))
            old, new = shows.guests[self.version:self.version + 2]
            words = ["show", "apply", str(shows.file(self.version + 1))]
            if new != old and new and shows.senders[new] not in ZONES:
                self.command("fault", "power-on", f"node={shows.senders[new]}")
            writes = [(amp, FILE_OUTPUT, shows.marks.get(new, 0)) for amp in AMPS] * (new != old)
            for consent in ([], ["--remove-routes"]):
                entry = self.ask("command", words + consent, {}, writes, version=self.version + 1,
                                 removes=new != old and old)
                if entry["outcome"] != "refused":
                    self.version += 1
                    break

    def change_keys(self):
        rng = self.rng("keys")
        while self.now < END - 20:
            self.sleep(rng.uniform(8, 20))
            self.record["keys"].append((self.now, corvane("key", "change", self.key).returncode))

    def fault(self, *words, out=(), lost=(), away=False):
        """`out` are the devices that it silences, `lost` those whose disks it takes; `away` if it stops control."""
        reply = self.command("fault", *words)
        self.episode["events"].append((words, reply))
        if reply.get("targets"):
            self.episode["out"] += out
            self.episode["lost"] += lost
            self.episode["away"] |= away

    def harm_device(self, rng, device, lasts, may_lose):
        losses = ["older", "empty", "foreign", "file", "other", "spare"]
        harm = rng.choice(["freeze", "cut", "kept"] + losses * may_lose)
        words, back = [f"node={device}", f"for={lasts}s"], {"out": [device], "lost": [device]}
        if harm in ("freeze", "cut"):
            self.fault(harm, *words, out=[device])
        elif harm == "kept":
            self.fault("power-off", *words, f"show={self.shows.file(rng.randrange(self.version + 1))}", out=[device])
        elif harm == "file":
            file = self.shows.file(rng.randrange(self.version + 1))
            self.fault("power-off", *words, "disk=empty", f"show={file}", **back)
        elif harm == "other":
            self.fault("power-off", *words, "disk=empty", f"show={self.shows.folder / 'other.toml'}", **back)
            self.sleep(lasts + 2.5)
            self.fault("power-off", *words, **back)
        elif harm == "spare":
            self.spares += 1
            self.fault("power-off", *words, f"spare=spare-{self.spares}", **back)
            self.sleep(lasts + 1.5)
            until = self.now + PATIENCE
            while self.now < min(until, 10**6) and self.ask(
                    "command", ["box", "replace", self.name(device), f"spare-{self.spares}"], {},
                    patience=PATIENCE)["outcome"] != "acknowledged":
                self.sleep(0.5)
        else:
            self.fault("power-off", *words, f"disk={harm}", **back)

    def harm_control(self, rng, lasts, disk):
        words = [f"node={rng.choice(self.shows.controllers)}", f"for={lasts}s"]
        self.episode["store_lost"] = disk != "kept"
        if self.etcd and disk != "kept":
            self.episode["away"] = True
            backed_up = (self.etcd.folder / "backup").exists()
            self.etcd.restart_all("older" if backed_up else "kept" if disk == "older" else disk)
        elif disk != "kept" or rng.random() < 0.5:
            self.fault("power-off", *words, f"disk={disk}", away=True)
        else:
            self.fault(rng.choice(["freeze", "cut"]), *words, away=True)

    def harm_plant(self, rng, lasts):
        far, near = ([device for device, zone in ZONES.items() if zone == side] for side in ("far", "near"))
        harm = rng.choice(["split", "blackout", "leader", "partial"])
        if harm == "split":
            self.fault("cut", "link=far-{red,blue}.up", f"for={lasts * 2}s", out=far, away=True)
        elif harm == "blackout":
            self.fault("power-off", "zone=near", f"for={lasts}s", f"clock_error={rng.choice(['37ms', '300ms', '1h'])}",
                       out=near + far, away=True)
            self.fault("power-off", "node=far-{red,blue}", f"for={lasts * 2}s")
        elif harm == "leader":
            self.fault("power-off", "role=grandmaster", f"for={lasts * 2}s")
        else:
            self.fault("power-off", "node={" + ",".join(VICTIMS) + "}", f"for={lasts * 2}s", out=VICTIMS)
        self.episode["parted"] = harm in ("split", "blackout")
        self.sleep(lasts)

    def make_faults(self):
        """Several faults at once, and then calm. The store and the devices never lose their disks together."""
        rng = self.rng("faults")
        while self.now < END - 4:
            self.episode = {"begin": self.now, "events": [], "out": [], "lost": [], "away": False}
            self.record["faults"].append(self.episode)
            lasts, side = round(rng.uniform(0.3, 3), 2), rng.choice(["store", "devices", "devices"])
            if self.kind == "parts" and rng.random() < 0.7:
                self.harm_plant(rng, lasts + 2)
                lasts += 2
            else:
                if rng.random() < 0.3:
                    link = f"{rng.choice(['near', 'far'])}-{rng.choice(['red', 'blue'])}.up"
                    self.fault("cut", f"link={link}", f"for={lasts}s")
                if side == "store" or rng.random() < 0.5:
                    disk = rng.choice(["older", "empty"]) if side == "store" else "kept"
                    self.harm_control(rng, round(lasts + rng.uniform(0, 2.5), 2), disk)
                for device in rng.sample(VICTIMS, rng.randint(side == "devices", 3)):
                    self.harm_device(rng, device, lasts, side == "devices")
                lasts += 2.5 * self.episode["away"]
            self.sleep(lasts)
            self.episode["end"] = self.clock()
            self.episode["settled"] = self.now + (self.settle if self.episode["away"] else 3)
            self.sleep(self.episode["settled"] - self.now + rng.uniform(0.5, 1.5))

    def work(self):
        self.sleep(BEGIN)
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            jobs = [pool.submit(self.patch, amp) for amp in AMPS]
            others = [self.arm_patches, self.recall_scenes, self.edit_show, self.change_keys, self.make_faults]
            jobs += map(pool.submit, others)
            for job in jobs:
                job.result()
        for entry in self.record["requests"]:
            if not entry["outcome"]:
                self.await_outcome(entry, 1)
        self.sleep(2)
        self.record["last"] = {what: self.http("GET", f"/{what}") for what in ("show", "armed", "keys")}
        self.record["last"]["scenes"] = {name: self.http("GET", f"/scenes/{name}") for name in self.record["scenes"]}
        self.record["last"]["requests"] = {each["id"]: self.http("GET", f"/requests/{each['id']}").get("outcome")
                                           for each in self.record["requests"]}
        self.record["names"], self.record["end"] = self.shows.names[self.version], self.clock()

    def drive(self):
        corvane("key", "new", self.key, check=True)
        self.etcd = Etcd(self.folder / "etcd") if self.kind == "etcd" else None
        words = [self.shows.file(0), "--lockstep", "--seed", self.seed, "--out", self.folder, "--key", self.key]
        files = [*map(self.shows.file, range(VERSIONS)), self.shows.folder / "other.toml"]
        words += [f"--also={file}" for file in files]
        words += [f"--listen={name}" for name in AMPS + WEDGES] + (["--store", self.etcd.url] if self.etcd else [])
        try:
            with running(*words) as self.up, concurrent.futures.ThreadPoolExecutor(1) as pool:
                pool.submit(self.keep_time)
                try:
                    self.work()
                finally:
                    self.over = True
        finally:
            if self.etcd:
                self.etcd.stop()
            (self.folder / "clients.json").write_text(json.dumps(self.record))
