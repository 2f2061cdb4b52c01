"""A small show and a series of edits to it. Every sample names its stream, its channel and its place."""
import json

from .plant import write_counter

VERSIONS, CHANNELS = 24, 8
ZONES = {"desk": "near", "box-1": "near", "box-2": "far", "array-1": "near", "array-2": "far", "amp-1": "near",
         "amp-2": "far", "wedge-1": "near", "wedge-2": "far"}
AMPS, WEDGES = ["array-1", "array-2", "amp-1", "amp-2"], ["wedge-1", "wedge-2"]
MICS = {"mic-1": "box-1", "mic-2": "box-2", "mic-3": "desk", "mic-4": "desk"}
MAIN_OUTPUT, PATCHED_OUTPUT, ARMED_OUTPUT, FILE_OUTPUT = 1, 2, 3, 4
OTHER_SHOWS_MARKS = 128


def first_name(name):
    return name.split("-v")[0]


def block(table, **keys):
    return f"[[{table}]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items() if value)


class Shows:
    """Things are known here by their first names. `names[version]` gives what each is called in that version."""

    def __init__(self, folder, rng, controllers):
        folder.mkdir(parents=True)
        self.folder, self.rng, self.controllers = folder, rng, controllers
        self.senders, self.marks, self.names, self.guests = {}, {}, [], []
        for stream, sender in {"main": "desk", **MICS}.items():
            self.add_stream(stream, sender, CHANNELS)
        names, guest = {name: name for name in [*ZONES, *self.senders, "near", "far", "gm-1", "gm-2"]}, None
        for version in range(VERSIONS):
            if version:
                names = names | {name: f"{name}-v{version}" for name in rng.sample(sorted(names), 3)}
            if version and rng.random() < 0.6:
                guest = rng.choice([None] + [f"guest-{version}"] * 3)
                if guest:
                    self.add_stream(guest, rng.choice([f"guest-desk-{version}", "box-1", "box-2", "desk"]), 1)
            self.names.append(names)
            self.guests.append(guest)
            self.file(version).write_text(self.text("Edited", version, ""))
        (folder / "other.toml").write_text(self.text("Another", 0, "other-"))

    def add_stream(self, stream, sender, channels):
        self.senders[stream] = sender
        self.marks[stream] = 1 + sum(CHANNELS if "guest" not in each else 1 for each in self.marks)
        write_counter(self.folder / f"{stream}.wav", self.marks[stream], channels)
        if "guest" not in stream:
            write_counter(self.folder / f"other-{stream}.wav", self.marks[stream] + OTHER_SHOWS_MARKS, channels)

    def file(self, version):
        return self.folder / f"v{version}.toml"

    def text(self, title, version, wav_prefix):
        names, before, guest = self.names[version], self.names[max(version - 1, 0)], self.guests[version]

        def named(thing):
            return {"name": names[thing], "was": before[thing] != names[thing] and before[thing]}

        blocks = [block("switch", name="core", zone="near")]
        blocks += [block("switch", **named(zone), zone=zone, uplink="core") for zone in ("near", "far")]
        blocks += [block("grandmaster", **named("gm-1"), switch="core", priority1=100),
                   block("grandmaster", **named("gm-2"), switch=names["near"], priority1=110)]
        blocks += [block("controller", name=name, switch="core") for name in self.controllers]
        blocks += [block("device", **named(device), switch=names[zone], outputs=4 * (device in AMPS + WEDGES),
                         kind="amplifier" if device in AMPS + WEDGES else "console") for device, zone in ZONES.items()]
        blocks += [block("stream", **named(stream), wav=f"{wav_prefix}{stream}.wav",
                         **{"from": names[self.senders[stream]]})
                   for stream in ["main", *MICS]]
        routes = [("main", MAIN_OUTPUT)]
        if guest:
            sender = self.senders[guest]
            blocks += [block("device", name=sender, kind="console", switch=names["near"])] * (sender not in names)
            blocks += [block("stream", name=guest, wav=f"{guest}.wav", **{"from": names.get(sender, sender)})]
            routes += [(guest, FILE_OUTPUT)]
        blocks += [block("route", stream=names.get(stream, stream), to=names[amp], output=output, channels=1)
                   for stream, output in routes for amp in AMPS]
        self.rng.shuffle(blocks)
        return f'name = "{title}"\nlatency = "4ms"\n' + "".join(blocks)
