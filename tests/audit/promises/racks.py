"""Installed nodes whose disks and stores a trial can copy, lose and put back, under six clients that never stop patching.

Each client owns one output and waits for each answer. So every answer must be `acknowledged`, and the output must play just that.
"""
import collections
import concurrent.futures
import itertools
import json
import math
import pathlib
import random
import shutil
import signal
import subprocess
import time

import numpy as np
from outside.crew import FINAL
from outside.edited_shows import block
from outside.listen import read_wav
from outside.plant import CORVANE, LOOP, write_counter

from .crew import exchange
from .venue import API, LEGS, Venue, enter, now, sh

AMPS, GRANDMASTERS, CONTROLLERS = ["amp-1", "amp-2", "amp-3"], ["gm-1", "gm-2"], ["control", "laptop"]
BOXES, MARKS = [*GRANDMASTERS, "desk", *AMPS], {"main": 1, "mics": 9, "side": 17, "extra": 25, "other": 33}
LOADED, CHANNELS, LATENCY = (2, 3), 8, 0.4
GAINS_DB, SILENT, MIXED = (0, -12), "silent", "mixed"


def show_text(streams=("main", "mics", "side"), routes=(), controller="control"):
    """The keepers are the grandmasters and the desk."""
    blocks = [block("controller", name=controller)] + [block("grandmaster", name=name) for name in GRANDMASTERS]
    blocks += [block("device", name="desk", kind="console", voter=True)]
    blocks += [block("device", name=name, kind="amplifier", outputs=6) for name in AMPS]
    blocks += [block("stream", name=name, wav=f"{name}.wav", **{"from": "desk"}) for name in streams]
    blocks += [block("route", stream=stream, to=to, output=output, channels=1)
               for stream, to, output in [*(("main", amp, 1) for amp in AMPS), *routes]]
    return f'name = "Racks"\nlatency = "{LATENCY}s"\n' + "".join(blocks)


def soon(holds, seconds=20):
    deadline = now() + seconds
    while not (found := holds()) and now() < deadline:
        time.sleep(0.1)
    return found


class Racks(Venue):
    def __init__(self, seed):
        super().__init__(seed)
        self.keys, self.program, self.lives, self.requests = seed % 2, CORVANE, collections.defaultdict(list), []
        self.ticket, self.ids, self.broken, self.pool = "none", itertools.count(), [], concurrent.futures.ThreadPoolExecutor(16)
        self.seed, self.clients, self.unjudged, self.outcomes = seed, [], [], {"acknowledged"}
        self.etcd, self.options, self.ticketed = None, [], LOADED[:1]
        sh("mount -t tmpfs none /run; ip link set lo up")
        for leg in LEGS:
            sh(f"ip link add name {leg} up type bridge mcast_snooping 0")
        for host in [*BOXES, *CONTROLLERS, "spare"]:
            sh(f"ip netns add {host}; ip -n {host} link set lo up")
            for leg in LEGS:
                self.plug(host, leg)
        for name, mark in MARKS.items():
            write_counter(pathlib.Path(f"{name}.wav"), mark, CHANNELS)
        pathlib.Path("show.toml").write_text(show_text())

    def expect(self, promise, holds, what):
        print(f"  {promise} {'held' if holds else 'BROKEN'}: {what}"[:700], flush=True)
        self.broken += [promise] * (not holds)

    def start(self, *hosts, disk="kept", file="show.toml", name=None):
        """`disk` is kept, empty, or the name of a backup."""
        for host in hosts:
            folder, disks = pathlib.Path(f"life-{host}-{len(self.lives[host])}"), pathlib.Path("disks", host)
            if disk != "kept":
                shutil.rmtree(disks, ignore_errors=True)
            if disk not in ("kept", "empty"):
                shutil.copytree(f"{disk}/{host}", disks)
            for each in folder, disks:
                each.mkdir(parents=True, exist_ok=True)
            role = "controller" if host in CONTROLLERS else "grandmaster" if host in GRANDMASTERS else "device"
            words = ["--store", self.etcd.url if self.etcd else disks / "disk", *self.options] if host in CONTROLLERS else ["--disk", disks / "disk"]
            words += ["--evidence", folder / "evidence"]
            words += ["--listen", folder] * (host in [*AMPS, "spare"]) + ["--show", file] * bool(file)
            words += ["--key", f"{'control' if host in CONTROLLERS else host}.key"] * self.keys
            words += ["--lanes", 2] * (role == "device" and self.seed % 3 == 0 and self.program == CORVANE)
            self.lives[host].append(folder)
            self.spawn(host, self.program, role, name or host, "--red", "red", "--blue", "blue", *words, log=folder / "log")

    def stop(self, *hosts, how=signal.SIGKILL):
        for host in hosts:
            process = self.running.pop(host)
            if process.poll() is not None:
                self.expect("D65", False, f"{host} ended by itself, with {process.returncode}")
            process.send_signal(how)
            process.wait(30)

    def restart(self, *hosts, **how):
        self.stop(*hosts)
        self.start(*hosts, **how)

    def back_up(self, name, host="control"):
        self.stop(host)
        shutil.copytree(f"disks/{host}", f"{name}/{host}")
        self.start(host)

    def cables(self, state, *hosts):
        for host, leg in itertools.product(hosts, LEGS):
            sh(f"nsenter --net=/run/netns/hall ip link set dev {host}-{leg} {state}")

    def open(self):
        sh("ip netns attach hall 1")
        if self.keys:
            subprocess.run([self.program, "key", "new", "control.key"], check=True, capture_output=True)
            subprocess.run([self.program, "key", "box", "control.key", *BOXES, "spare"], check=True, capture_output=True)
        self.start("control", *BOXES)
        assert all(self.plays(amp, 1, "main", 40) for amp in AMPS), "no plant"

    def http(self, method, path, body=None, at=CONTROLLERS):
        found = 0, {}
        for host in random.sample(at, len(at)):
            enter(host)
            code, reply = exchange(API, method, path, body)
            if code not in (0, 307, 503):
                return code, reply
            found = (code, reply) if "ticket" in reply or not found[0] else found
        return found

    def command(self, *words, wait=20, at="control"):
        enter(at)
        done = subprocess.run([self.program, *map(str, words), "--json", "--controller", API, *["--wait", str(wait)] * bool(wait)],
                              capture_output=True, text=True)
        return json.loads(done.stdout) if done.stdout.strip().startswith("{") else {"error": done.stderr}

    def says(self, promise, words, *command, **how):
        reply = self.command(*command, **how)
        self.expect(promise, str(reply.get("outcome")) in words.split(),
                    f"{' '.join(map(str, command))}: {reply.get('outcome')} {reply.get('reason') or reply.get('error') or ''}")

    def does(self, *commands):
        """Sets a trial up. Only a command that is not acknowledged is printed."""
        for command in commands:
            reply = self.command(*command.split(), wait=40)
            if reply.get("outcome") != "acknowledged":
                self.expect("D28", False, f"{command}: {reply}")

    def alarms(self, at="control"):
        return {each["cause"]: each["title"] for each in self.http("GET", "/health", at=[at])[1].get("alarms", [])}

    def sounding(self, amp, output):
        """The mark of the latest sample."""
        path = self.lives[amp][-1] / f"{amp}.wav"
        path = next(path.parent.glob("*.wav"), path)
        if not path.exists() or path.stat().st_size < 4096:
            return None
        with path.open("rb") as file:
            start = file.read(200).find(b"data") + 8
            file.seek(start + ((path.stat().st_size - start) // 18 - 1) * 18 + 3 * (output - 1))
            return int.from_bytes(file.read(3), "little") // LOOP

    def plays(self, amp, output, stream, seconds=15):
        return soon(lambda: self.sounding(amp, output) == MARKS.get(stream, 0), seconds)

    def hears(self, promise, amp, output, stream):
        self.expect(promise, self.plays(amp, output, stream), f"{amp}:{output} should play {stream}, and has mark {self.sounding(amp, output)}")

    def request(self, amp, output, stream, channel=1, ticketed=True):
        edit = {"action": "add", "receiver": amp, "output": output, "stream": stream, "first_channel": channel, "channels": 1}
        return {"body": {"id": f"r{next(self.ids)}", "edits": [edit]} | ({"ticket": self.ticket} if ticketed else {}),
                "place": (amp, output), "mark": MARKS[stream] + channel - 1, "asked": now(), "answered": math.inf, "words": []}

    def send(self, request):
        reply = self.http("POST", "/routes?wait_ms=500", request["body"])[1]
        self.ticket, request["reply"] = reply.get("ticket", self.ticket), reply
        if reply.get("outcome") in FINAL:
            request["words"].append((reply["outcome"], reply.get("reason"), now()))
            request["answered"] = min(request["answered"], now())
        return reply.get("outcome")

    def finish(self, request, waiting=lambda: True):
        while self.send(request) not in FINAL and waiting():
            request["body"] |= {"ticket": self.ticket} if "ticket" in request["body"] else {}
            time.sleep(0.1)

    def patch(self, amp, output):
        for channel in itertools.cycle(range(1, CHANNELS + 1)):
            if self.over:
                return
            self.requests.append(request := self.request(amp, output, "mics", channel, output in self.ticketed and self.program == CORVANE))
            self.finish(request, lambda: not self.over or now() < self.over + 20)
            time.sleep(random.choice([0, 0.1, 0.7]))

    def send_late_copies(self):
        while not self.over:
            done = [each for each in self.requests if each["words"]]
            if done:
                self.send(random.choice(done))
            time.sleep(0.03)

    def load(self):
        self.over = False
        self.clients = [self.pool.submit(self.patch, *place) for place in itertools.product(AMPS, LOADED)]
        self.clients.append(self.pool.submit(self.send_late_copies))
        time.sleep(2)

    def unload(self):
        self.over = now()
        for client in self.clients:
            client.result()

    def recordings(self, folder):
        """The sound of one life, with the rows that date it."""
        for path in folder.glob("*.wav"):
            rows = [line.split(",") for line in path.with_suffix(".csv").read_text().splitlines()[1:-1]]
            if len(rows) >= 2:
                yield np.array(rows, np.int64), read_wav(path)

    def heard(self, amp, output, begin=0, end=math.inf):
        """What an output has played in its present life, as runs of (state, ms, peak in marks).

        A state is (mark, gain in dB), SILENT, or MIXED for a ramp or a switch.
        """
        runs = []
        for rows, sound in self.recordings(self.lives[amp][-1]):
            first, last = np.interp([begin, end], rows[:, 1] / 1e9, rows[:, 0]).astype(int).clip(0, len(sound))
            blocks = sound[first:last - (last - first) % 48, output - 1].reshape(-1, 48) << 8 >> 8
            states = [MIXED if sounds else SILENT for sounds in blocks.any(axis=1)]
            for gain_db in GAINS_DB:
                plain = blocks / 10 ** (gain_db / 20)
                for n in np.flatnonzero(np.abs(plain - plain[:, :1] - np.arange(48)).max(axis=1) <= (8 if gain_db else 0)):
                    states[n] = int(plain[n, 24] // LOOP), gain_db
            for state, run in itertools.groupby(zip(states, np.abs(blocks).max(axis=1) / LOOP), key=lambda each: each[0]):
                peaks = [peak for _, peak in run]
                runs.append((state, len(peaks), round(max(peaks), 1)))
        return runs

    def states(self, amp, output, begin=0, end=math.inf):
        """The same in order, without the ramps."""
        return [state for state, _ in itertools.groupby(state for state, *_ in self.heard(amp, output, begin, end) if state != MIXED)]

    def stretches(self, folder):
        """Each stretch of one stream on one output, as (output, mark, begin, end)."""
        for rows, sound in self.recordings(folder):
            for output in (1, *LOADED) if len(sound) > rows[0, 0] else ():
                marks = sound[:rows[-1, 0], output - 1] // LOOP
                for a, b in itertools.pairwise([0, *np.flatnonzero(np.diff(marks)) + 1, len(marks)]):
                    if marks[a]:
                        yield output, int(marks[a]), *np.interp([a, b - 1], rows[:, 0], rows[:, 1] / 1e9)

    def judge(self, places=None):
        """`places` gives the node of a box that is not in its own."""
        self.unload()
        time.sleep(2)
        words = collections.Counter(word for each in self.requests for word, *_ in each["words"])
        odd = [(each["body"], each["words"][-1:], each["reply"].get("reason")) for each in self.requests
               if not any({word for word, *_ in each["words"]} == {outcome} for outcome in self.outcomes)]
        self.expect("D27 to D29", not odd, f"{len(self.requests)} requests had {dict(words)}; {len(odd)} did not end so: {odd[:2]}")
        wrong, count = [], 0
        for box, amp in ({amp: amp for amp in AMPS} | (places or {})).items():
            for output, mark, begin, end in (each for folder in self.lives[box] for each in self.stretches(folder)):
                own, count = [each for each in self.requests if each["place"] == (amp, output)], count + 1
                for t in (t for t in (begin, end) if not any(box == name and a <= t <= b for name, a, b in self.unjudged)):
                    sure = max([0] + [n for n, each in enumerate(own) if each["answered"] + LATENCY + 0.05 < t])
                    may = {each["mark"] for each in own[sure:] if each["asked"] <= t} if output in LOADED else {MARKS["main"]}
                    wrong += [(box, output, mark, round(t, 2), may)] * (mark not in may)
            last = {each["place"][1]: each["mark"] for each in self.requests if each["place"][0] == amp} | {1: MARKS["main"]}
            if box in self.running:
                wrong += [(box, output, self.sounding(box, output), "at the end", mark) for output, mark in last.items()
                          if not soon(lambda: self.sounding(box, output) == mark, 3)]
        self.expect("B1, B15, D22, D30", not wrong, f"{count} stretches were heard, and {len(wrong)} were wrong: {wrong[:5]}")
        pathlib.Path("clients.json").write_text(json.dumps(self.requests))
