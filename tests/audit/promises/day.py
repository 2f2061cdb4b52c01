"""A show day: the clients mute, trim, lock, label, give routes backups, import sheets and restore, amid a night's faults."""
import time

from outside.edited_shows import block
from outside.plant import corvane

from .crew import Crew
from .native import LATENCY_MS, NativeNight
from .night import Night
from .shows import CHANNELS, DELAYS, MICS, OUTPUTS, RECEIVERS, STEADY, VERSIONS, Shows

# Output 1 has a backup on the other sender, and is only reverted. Output 2 is only muted, with all the others.
BACKED, BACKUP, EDITED, LOCKABLE, TONED = 1, "side", (3, 4, 5, 6), (3, 4), (4, 5)
FIRST_PATCH = STEADY | dict(zip(EDITED, MICS))
GAINS_DB, TONES_DBFS = (0, -6, 6), (-20, -30)
WORDS = ("Åsa, centre", "=1+1", 'キック "in"', "a;b", "<b>")


class DayShows(Shows):
    """The versions differ only in the receivers' own latencies."""

    def __init__(self, folder, rng, controllers, latency, own, **options):
        self.own = [{name: rng.choice([None, *own]) for name in RECEIVERS}]
        while len(self.own) < VERSIONS:
            self.own.append(self.own[-1] | {rng.choice(RECEIVERS[1:]): rng.choice([None, *own])})
        super().__init__(folder, rng, controllers, [latency], **options)

    def edit(self, rng, version, names, guest):
        return names, None

    def text(self, version, steady=STEADY, tidied=False):
        text = super().text(version, {})
        for name, latency in self.own[version].items():
            text = text.replace(f'name = "{name}"\n', f'name = "{name}"\n' + f'latency = "{latency}ms"\n' * bool(latency))
        return text + "".join(block("route", stream=stream, to=to, output=output, channels=1, backup=output == BACKED and BACKUP)
                              for output, stream in (FIRST_PATCH | steady).items() for to in RECEIVERS)


class DayCrew(Crew):
    """A request's `sets` lists what it means, as (receiver, output, field, value)."""

    def __init__(self, night):
        super().__init__(night)
        self.record["backups"] = []
        self.record["own_latencies"] = [{name: ms or self.shows.latencies[0] for name, ms in own.items()} for own in self.shows.own]

    def jobs(self):
        paces = {self.repatch: 0.8, self.trim: 0.6, self.mute: 1.2, self.lock: 1.5, self.tone: 3, self.label: 4, self.revert: 4,
                 self.import_sheet: 6, self.restore: 7, self.change_latency: 12}
        return [*(lambda job=job, pace=pace: self.repeat(job, pace) for job, pace in paces.items()),
                self.use_scenes, self.send_late_copies, self.change_keys, self.watch]

    def repeat(self, job, pace):
        rng = self.night.rng(job.__name__)
        while self.night.working():
            job(rng)
            self.night.sleep(rng.uniform(0, pace))

    def source(self, rng):
        stream, channel = rng.choice(sorted(MICS)), rng.randint(1, CHANNELS - 1)
        return stream, channel, self.shows.marks[stream] + channel - 1

    def repatch(self, rng):
        edits, sets = [], []
        for receiver in rng.sample(RECEIVERS, rng.choice([1, 1, 2])):
            output, action = rng.choice(EDITED), rng.choice(["add", "add", "backup", "backup", "remove-backup", "delay"])
            channels, (stream, channel, mark) = rng.randint(1, 1 + (output + 1 in EDITED)), self.source(rng)
            edit = {"action": action, "receiver": receiver, "output": output, "channels": channels}
            edit |= {"stream": stream, "first_channel": channel} if action in ("add", "backup") else {}
            edit |= {"delay_samples": rng.choice(DELAYS)} if action == "delay" else {}
            edits.append(edit)
            for i in range(channels):
                meant = {"add": ("source", mark + i), "backup": ("backup", mark + i), "remove-backup": ("backup", 0),
                         "delay": ("delay", edit.get("delay_samples"))}
                sets.append((receiver, output + i, *meant[action]))
        self.ask("patch", "POST", "/routes", {"edits": edits, "together": rng.random() < 0.15}, patience=rng.choice([0, 1]), sets=sets)

    def set_outputs(self, receiver, outputs, field, value, patience):
        edit = {"receiver": receiver, field: value} | ({"output": outputs[0], "channels": len(outputs)} if outputs else {})
        sets = [(name, output, field, value) for name in RECEIVERS if name.startswith(receiver.rstrip("*"))
                for output in outputs or range(1, OUTPUTS + 1)]
        self.ask("mute" if field == "muted" and value else "set", "POST", "/outputs", {"edits": [edit]}, patience=patience, sets=sets,
                 sent_at=time.monotonic())

    def trim(self, rng):
        setting = rng.choice([("gain_db", rng.choice(GAINS_DB)), ("polarity", rng.choice(["normal", "inverted"]))])
        self.set_outputs(rng.choice([*RECEIVERS, "amp-*"]), [rng.choice(EDITED)], *setting, rng.choice([0, 1]))

    def mute(self, rng):
        where = ("*", ()) if rng.random() < 0.15 else (rng.choice([*RECEIVERS, "wedge-*"]), [rng.choice(EDITED)])
        for muted in rng.choice([[True, False], [True, False], [False, True]]) if where[1] else [True, False]:
            self.set_outputs(*where, "muted", muted, rng.choice([0, 0.5]))
            self.night.sleep(rng.choice([0, 0.3, 0.8]))

    def lock(self, rng):
        self.set_outputs(rng.choice(RECEIVERS), [rng.choice(LOCKABLE)], "locked", rng.random() < 0.4, 1)

    def tone(self, rng):
        body = {"receiver": rng.choice(RECEIVERS), "output": rng.choice(TONED), "level_dbfs": rng.choice(TONES_DBFS), "seconds": rng.choice([1, 2])}
        self.ask("tone", "POST", "/outputs/tone", body, patience=1)

    def label(self, rng):
        receiver, output, text = rng.choice(RECEIVERS), rng.choice(EDITED), f"{rng.choice(WORDS)} {next(self.ids)}"
        self.ask("label", "POST", "/labels", {"labels": [{"name": receiver, "number": output, "text": text}]}, patience=3,
                 sets=[(receiver, output, "label", text)])

    def revert(self, rng):
        edits = [{"action": "revert", "receiver": name, "output": BACKED} for name in rng.sample(RECEIVERS, rng.randint(1, 3))]
        self.ask("revert", "POST", "/routes", {"edits": edits}, patience=3)

    def import_sheet(self, rng):
        rows, sets, labelled = [], [], rng.random() < 0.5
        for receiver, output in rng.sample([(name, output) for name in RECEIVERS for output in EDITED[1:]], 3):
            (stream, channel, mark), delay, text = self.source(rng), rng.choice(DELAYS), f"Låt {next(self.ids)}"
            rows.append(f"{receiver};{output};{stream};{channel};{delay}" + f";{text}" * labelled)
            sets += [(receiver, output, *each) for each in [("source", mark), ("delay", delay)] + [("label", text)] * labelled]
        file = self.shows.folder / f"sheet-{next(self.ids)}.csv"
        file.write_text("\r\n".join(["Friday;;", "", "Receiver;Output;Stream;Channel;Delay" + ";Label" * labelled, *rows]), "utf-8-sig")
        self.ask("import", "command", ["route", "import", str(file)], {}, patience=5, sets=sets)

    def restore(self, rng):
        file, sent = self.shows.folder / f"{next(self.ids)}.backup", time.monotonic()
        if corvane("backup", file, "--wait", 1, "--controller", ",".join(self.night.urls)).returncode == 0:
            self.record["backups"].append({"file": str(file), "sent": sent, "got": time.monotonic()})
        self.night.sleep(rng.uniform(0.5, 4))
        if self.record["backups"] and self.night.working():
            backup = rng.choice(self.record["backups"][-3:])
            self.ask("restore", "command", ["restore", backup["file"]], {}, patience=8, backup=backup)

    def change_latency(self, _):
        self.version = min(self.version + 1, VERSIONS - 1)
        sets = [(name, 0, "latency", ms) for name, ms in self.record["own_latencies"][self.version].items()]
        self.ask("apply", "command", ["show", "apply", str(self.shows.file(self.version))], {}, version=self.version, consent=False, sets=sets)

    def save(self, rng, name):
        routes = []
        for receiver in rng.sample(RECEIVERS, rng.randint(1, 3)):
            routes += [self.route(rng, receiver, output, stream) | ({"backup": BACKUP} if output == BACKED else {}) for output, stream in STEADY.items()]
            for output in EDITED:
                stream, backup = rng.sample(sorted(MICS), 2)
                routes.append(self.route(rng, receiver, output, stream) | rng.choice([{}, {"backup": backup}, {"delay_samples": DELAYS[1]}]))
        self.scenes.pop(name, None)
        entry = self.ask("save", "PUT", f"/scenes/{name}", {"routes": routes}, patience=8, routes=routes, scene=name)
        if entry["outcome"] == "acknowledged":
            self.scenes[name] = entry["id"]

    def use_scenes(self):
        """Each name is saved once, so a restore can take a scene away or bring it back, but cannot change what it means."""
        rng = self.night.rng("scenes")
        while self.night.working():
            name, luck, body = rng.choice(list(self.scenes)[-3:] or [None]), rng.random(), {"keep_delays": rng.random() < 0.3}
            if not name or luck < 0.35:
                self.save(rng, f"scene-{next(self.ids)}")
            elif luck < 0.42:
                self.ask("delete", "DELETE", f"/scenes/{name}", {}, patience=8, scene=name)
            elif luck < 0.75:
                self.ask("recall", "POST", f"/scenes/{name}/recall", body, patience=4, save=self.scenes[name])
            elif entry := self.arm(rng, "recall", f"/scenes/{name}/recall", body, (), 4):
                entry["save"] = self.scenes[name]
            self.night.sleep(rng.uniform(0.2, 2))
        self.scenes.clear()

    def watch(self):
        while not self.night.over:
            self.record["reads"] += [self.read(path) for path in ("/health", "/routes", "/outputs", "/labels", "/scenes")]
            self.night.sleep(0.4)

    def take_stock(self):
        super().take_stock()
        self.record["last"] |= {path: self.read(path) for path in ("/outputs", "/labels", "/latency")}


class Day(Night):
    clients = DayCrew

    def write_shows(self):
        return DayShows(self.folder / "show", self.rng("shows"), self.controllers(), 8, [5, 20])


class NativeDay(NativeNight):
    clients = DayCrew

    def write_shows(self):
        return DayShows(self.folder / "show", self.rng("shows"), ["control"], LATENCY_MS, [LATENCY_MS + 15], ptp="unaware", surveyed=False)
