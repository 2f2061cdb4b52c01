"""Runs one night in lockstep, with every node a process, and writes what the clients saw to clients.json."""
import concurrent.futures
import contextlib
import json
import os
import random
import re
import shutil
import signal
import subprocess
import time

from outside.etcd import Etcd
from outside.plant import CORVANE, corvane

from .crew import Crew
from .faults import Faults
from .shows import RECEIVERS, Shows

BEGIN, END, LAST_CALM = 3, 55, 4
EARLIER = os.environ.get("CORVANE_EARLIER")  # A build that plays the night, and leaves its disks for CORVANE's morning.


@contextlib.contextmanager
def launched(words, log, program=CORVANE):
    """In a session of its own, so that a terminal's hang-up reaches no frozen node."""
    with open(log, "w") as errors:
        launcher = subprocess.Popen([program, *map(str, words)], stdout=subprocess.PIPE, stderr=errors, text=True,
                                    start_new_session=True)
    try:
        yield launcher
    finally:
        launcher.send_signal(signal.SIGINT)
        launcher.communicate()


class Night:
    """`now` is rig time, a little late. `ticks` has (before, after, rig time), by which the judge dates the rest."""
    clients, world, latencies = Crew, "--lockstep", [8, 8, 11]

    def __init__(self, store, mix, seed, folder):
        self.store, self.mix, self.seed, self.folder, self.now, self.over = store, mix, seed, folder, 0, False
        self.edits, self.etcd, self.nmos = seed % 4 != 0 or mix == "known", None, store != "native" and seed % 2 == 0
        self.key, self.changes_keys = folder / "show.key" if seed % 2 else None, bool(seed % 2)
        self.shows = self.write_shows()
        self.record = {name: [] for name in ("requests", "reads", "episodes", "ticks", "key_changes", "etcd")}
        self.record |= {name: getattr(self.shows, name)
                        for name in ("marks", "senders", "names", "guests", "latencies")}
        self.record |= {"scenes": {}, "store": store, "muting": self.shows.muting, "probes": [], "leaks": []}
        self.crew = self.clients(self)

    def controllers(self):
        return ["control-1", "control-2"] if self.store == "etcd" else ["control"]

    def write_shows(self):
        latencies = self.latencies if self.seed % 3 == 0 else self.latencies[:1]
        return Shows(self.folder / "show", self.rng("shows"), self.controllers(), latencies,
                     "transparent" if self.seed % 7 == 0 else "boundary", self.seed % 4 != 2,
                     muting="wedge-2" if self.seed % 5 == 0 else None, reusing=self.mix == "known")

    def rng(self, purpose):
        return random.Random(f"{self.store} {self.mix} {self.seed} {purpose}")

    def command(self, *words):
        done = corvane(*words, "--json", "--plant", self.plant)
        return json.loads(done.stdout) if done.stdout.strip() else {"error": done.stderr.strip()}

    def file_for(self, node, file):
        return file

    def keep_time(self):
        try:
            while not self.over:
                before = time.monotonic()
                status = self.command("status")
                assert "running_s" in status, status
                self.now = status["running_s"]
                self.record["ticks"].append((before, time.monotonic(), self.now))
                time.sleep(0.03)
        finally:
            self.over = True

    def working(self, margin=0):
        return self.now < END - margin and not self.over

    def sleep(self, seconds):
        until = self.now + seconds
        while self.now < until and not self.over:
            time.sleep(0.015)

    def restore_etcd(self, disk):
        began, backed_up = time.monotonic(), (self.etcd.folder / "backup").exists()
        self.etcd.restart_all("older" if backed_up else "kept" if disk == "older" else disk)
        self.record["etcd"].append((began, time.monotonic(), "all"))

    def harm_etcd_member(self, rng):
        began, member = time.monotonic(), rng.randrange(3)
        harm, mend = rng.choice([(self.etcd.kill, self.etcd.start), (self.etcd.pause, self.etcd.resume)])
        harm(member)
        self.sleep(rng.uniform(0.5, 2))
        mend(member)
        self.record["etcd"].append((began, time.monotonic(), "member"))

    def work(self, make_faults):
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            try:
                clock = pool.submit(self.keep_time)
                self.sleep(BEGIN)
                while not self.over and self.crew.http("GET", "/health")[0] != 200:
                    self.sleep(0.2)
                jobs = {job: pool.submit(job) for job in [*self.crew.jobs(), make_faults]}
                for job, running in jobs.items():
                    if job not in (self.crew.watch, self.crew.send_late_copies):
                        running.result()
                self.crew.close()
                self.sleep(LAST_CALM)
                self.crew.take_stock()
                self.sleep(0.5)
            finally:
                self.over = True
            for running in [clock, *jobs.values()]:
                running.result()

    def options(self):
        if self.key:
            corvane("key", "new", self.key, check=True)
        words = ["--seed", self.seed, "--out", self.folder] + [f"--listen={name}" for name in RECEIVERS]
        return words + ["--key", self.key] * bool(self.key)

    @contextlib.contextmanager
    def up(self, options, log, program=CORVANE):
        words = ["up", self.shows.file(0), self.world, "--json", "--disks", self.folder / "disks", *options]
        words += [f"--also={self.shows.file(version)}" for version in self.shows.files]
        words += ["--nmos", "serve"] * self.nmos
        with launched(words + (["--store", self.etcd.url] if self.etcd else []), self.folder / log, program) as launcher:
            up = json.loads(launcher.stdout.readline())
            self.plant, self.urls = up["plant"], [each["api"] for each in up["controllers"]]
            yield

    def next_morning(self):
        """The same disks in a new plant, whose show time starts from the beginning again."""
        with self.up(["--key", self.key] * bool(self.key), "morning.log"):
            while self.command("status")["running_s"] < 7:
                time.sleep(0.3)
            self.record["morning"] = {path: self.crew.read(path) for path in self.record["last"]}

    def find_leaks(self):
        keys = re.findall("[0-9a-f]{64}", self.key.read_text()) if self.key else []
        places = {path.name: path.read_bytes() for pattern in ("disks/*.db*", "disks/*.jsonl", "etcd/now/m0/member/wal/*.wal")
                  for path in self.folder.glob(pattern) if path.is_file()} | {"an answer": json.dumps(self.record).encode()}
        self.record["leaks"] = [name for name, data in places.items() for key in keys
                                if key.encode() in data or bytes.fromhex(key) in data]

    def drive(self):
        self.etcd, faults = Etcd(self.folder / "etcd") if self.store == "etcd" else None, Faults(self, self.mix)
        try:
            with self.up(self.options(), "up.log", EARLIER or CORVANE):
                self.work(faults.run)
            self.find_leaks()
            for log in (self.folder / "disks").glob("*.jsonl"):
                shutil.copy(log, self.folder)
            if not faults.spares:
                self.next_morning()
        finally:
            if self.etcd:
                self.etcd.stop()
            (self.folder / "clients.json").write_text(json.dumps(self.record))
