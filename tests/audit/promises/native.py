"""The same clients against native nodes in namespaces, on the wall clock. The faults are drawn first, as a scenario."""
import json
import time

from outside.edited_shows import block
from outside.etcd import free_urls

from .faults import Faults
from .night import BEGIN, END, Night, launched
from .shows import Shows

LATENCY_MS, SETTLE, DURATION = 250, 4, END + 28


class Plan(Faults):
    """Stands in for the night too, so that an episode's waits only move the scenario's time on."""
    reaches_disks = False

    def __init__(self, night):
        super().__init__(night, night.mix)
        self.night, self.shows, self.now, self.etcd, self.edits = self, night.shows, BEGIN + 4, None, False
        self.events, self.episodes = [], []
        while self.now < END - 6:
            self.until, kind = self.now, self.rng.choice(["store", "store", "devices", "devices", "network", "leader"])
            self.episode = {"kind": kind, "begin": self.now, "events": [], "lost": [], "stuck": False}
            getattr(self, kind)()
            self.wait(1.2)
            self.episodes.append(self.episode | {"end": self.now, "settled": self.now + SETTLE})
            self.now += SETTLE + 0.5

    def sleep(self, seconds):
        self.now += max(0, seconds)

    def fault(self, do, lasts=None, **keys):
        keys = {key: value if isinstance(value, float) else str(value) for key, value in keys.items()}
        self.events.append(block("event", at=f"{self.now:.2f}s", do=do, **{"for": f"{lasts:.2f}s"}, **keys))
        self.episode["events"].append({"words": [do, *map(str, keys.values()), f"for={lasts:.2f}s"], "at_s": self.now})
        self.until = max(self.until, self.now + lasts)


class NativeNight(Night):
    def write_shows(self):
        return Shows(self.folder / "show", self.rng("shows"), ["control"], [LATENCY_MS], "unaware", surveyed=False)

    def keep_time(self):
        while not self.over:
            self.now = time.monotonic() - self.zero
            self.over |= self.launcher.poll() is not None
            time.sleep(0.01)

    def drive(self):
        plan, scenario, self.urls = Plan(self), self.folder / "show/faults.toml", free_urls(1)
        scenario.write_text(f'duration = "{DURATION}s"\n' + "".join(plan.events)
                            + block("event", at="20s", do="change-keys") * bool(self.key))
        self.record["key_changes"], self.changes_keys = [0] * bool(self.key), False
        words = ["rehearse", self.shows.file(0), scenario, "--native", "--api", self.urls[0].removeprefix("http://")]
        calendar = time.time() - time.monotonic()
        with launched(words + self.options(), self.folder / "up.log") as self.launcher:
            while not self.crew.http("GET", "/controller")[0]:
                assert self.launcher.poll() is None, (self.folder / "up.log").read_text()
                time.sleep(0.05)
            self.zero = time.monotonic()
            self.work(lambda: None)
            self.launcher.wait()
        manifest = json.loads((self.folder / "evidence/manifest.json").read_text())
        zero = manifest["measured"]["began_unix"] / 1e9 - calendar
        self.record["ticks"] = [(zero + ms / 1000, zero + ms / 1000, ms / 1000) for ms in range(0, DURATION * 1000, 5)]
        self.record["episodes"] = [each | {key: zero + each[key] for key in ("begin", "end", "settled")}
                                   for each in plan.episodes]
        (self.folder / "clients.json").write_text(json.dumps(self.record))
