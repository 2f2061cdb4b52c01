"""A small show, a series of edits to it, and a draft that nobody applies. Every sample names its stream and place."""
from outside.edited_shows import block
from outside.plant import write_counter

VERSIONS, CHANNELS, OUTPUTS = 16, 4, 8
ZONES = {"desk": "near", "box": "far", "amp-1": "near", "amp-2": "far", "amp-3": "near", "wedge-1": "near",
         "wedge-2": "far"}
SENDERS, AMPS, WEDGES = ["desk", "box"], ["amp-1", "amp-2", "amp-3"], ["wedge-1", "wedge-2"]
RECEIVERS, WITNESS = AMPS + WEDGES, "amp-3"
MICS = {"mic-1": "desk", "mic-2": "box", "mic-3": "desk", "mic-4": "box"}
# Nobody touches the steady outputs. Mono routes are swapped and delayed, wide ones overlap, and the file has its own.
STEADY, MONO, WIDE, FILE_OUTPUT = {1: "main", 2: "side"}, (3, 4), (5, 6, 7), 8
DELAYS = (0, 70, 260, 410)


def first_name(name):
    return name.split("-v")[0]


class Shows:
    """Things are known here by their first names. `names[version]` gives what each is called in that version."""

    def __init__(self, folder, rng, controllers, latencies, ptp="boundary", surveyed=True, muting=None, reusing=False):
        folder.mkdir(parents=True)
        self.folder, self.controllers, self.ptp, self.surveyed = folder, controllers, ptp, surveyed
        self.muting, self.reusing, self.files = muting, reusing, [*range(VERSIONS), "draft"]
        self.senders, self.marks, self.names, self.guests, self.latencies = {}, {}, [], [], []
        for stream, sender in {"main": "desk", "side": "box", **MICS}.items():
            self.add_stream(stream, sender)
        names, guest, latency = {name: name for name in [*ZONES, *self.senders]}, None, latencies[0]
        for version in range(VERSIONS):
            if version:
                names, guest = self.edit(rng, version, dict(names), guest)
                latency = rng.choice(latencies) if rng.random() < 0.3 else latency
            self.names.append(names)
            self.guests.append(guest)
            self.latencies.append(latency)
            self.file(version).write_text(self.text(version))
        self.file("draft").write_text(self.text(0, steady={1: "mic-1", 3: "side"}))
        for version in range(1, VERSIONS) if reusing else ():
            self.files.append(f"{version}-tidied")
            self.file(self.files[-1]).write_text(self.text(version, tidied=True))

    def edit(self, rng, version, names, guest):
        """Renames a few things, and may change the guest. A new guest may get a name that a microphone gives up."""
        before = dict(names)
        for thing in rng.sample([*ZONES, *STEADY.values(), *MICS], 2) + rng.sample([*STEADY.values(), *MICS], self.reusing):
            names[thing] = f"{thing}-v{version}"
        if rng.random() < 0.6:
            names.pop(guest, None)
            guest = rng.choice([None] + [f"guest-{version}"] * 3)
            if guest:
                self.add_stream(guest, rng.choice(SENDERS))
                givers = [*STEADY.values()] * self.reusing + [*MICS]
                given_up = [before[each] for each in givers if before[each] != names[each]]
                names[guest] = given_up[0] if given_up else guest
        return names, guest

    def add_stream(self, stream, sender):
        self.senders[stream], self.marks[stream] = sender, 1 + CHANNELS * len(self.marks)
        write_counter(self.folder / f"{stream}.wav", self.marks[stream], CHANNELS)

    def file(self, version):
        return self.folder / f"v{version}.toml"

    def text(self, version, steady=STEADY, tidied=False):
        """A file that was `tidied` has lost its streams' `was` and `id` lines."""
        names, before, guest = self.names[version], self.names[max(version - 1, 0)], self.guests[version]

        def named(thing):
            if tidied:
                return {"name": names[thing], "was": thing in ZONES and thing != names[thing] and thing}
            reused = thing == guest != names[thing]
            return {"name": names[thing], "was": before.get(thing, names[thing]) != names[thing] and before[thing],
                    "id": reused and 1000 + self.marks[thing]}

        blocks = [block("switch", name="core", zone="near", ptp=self.ptp)]
        blocks += [block("switch", name=zone, zone=zone, uplink="core", ptp=self.ptp) for zone in ("near", "far")]
        blocks += [block("grandmaster", name="gm-1", switch="core", priority1=100),
                   block("grandmaster", name="gm-2", switch="far", priority1=110)]
        blocks += [block("controller", name=name, switch="core") for name in self.controllers]
        blocks += [block("device", **named(device), switch=zone, outputs=OUTPUTS * (device in RECEIVERS),
                         kind="amplifier" if device in RECEIVERS else "console",
                         mute_when_unlocked=device == self.muting)
                   + f"voter = {str(device == WITNESS).lower()}\n" for device, zone in ZONES.items()]
        blocks += [block("stream", **named(stream), wav=f"{stream}.wav", **{"from": names[sender]})
                   for stream, sender in self.senders.items() if stream in names]
        routes = [(stream, output, to) for output, stream in steady.items() for to in RECEIVERS]
        routes += [(guest, FILE_OUTPUT, amp) for amp in AMPS if guest]
        blocks += [block("route", stream=names[stream], to=names[to], output=output, channels=1)
                   for stream, output, to in routes]
        return (f'name = "Promises"\nlatency = "{self.latencies[version]}ms"\n'
                f"surveyed = {str(self.surveyed).lower()}\n" + "".join(blocks))
