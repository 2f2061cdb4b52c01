"""Nights for the clocks alone: a plant of two arms, and the long faults that have given false locks and echo."""
import json
import random

from outside.edited_shows import block
from outside.plant import corvane

from .shows import RECEIVERS, STEADY, ZONES, Shows

LEGS, LENGTH, ONE_WAY = ("red", "blue"), 70, ["5us", "50us", "50us", "400us"]


class TwoArms(Shows):
    """`near` and `far` are the last switches of the two arms. The witness and the backup are on the far one."""

    def __init__(self, folder, rng):
        folder.mkdir(parents=True)
        self.folder, self.senders, self.marks = folder, {}, {}
        self.add_stream("main", "desk")
        self.add_stream("side", "box")
        self.arms = {zone: [f"{zone}-{i}" for i in range(rng.choice([0, 0, 1, 2]))] + [zone] for zone in ("near", "far")}
        self.ptp, self.control = rng.choice(["boundary"] * 4 + ["transparent"]), rng.choice(["near", "far"])
        self.settings = {"surveyed": rng.random() < 0.3, "servo": rng.choice(["kalman"] * 7 + ["pi"]),
                         "stamp_noise": rng.choice(["20ns", "20ns", "60ns"]), "election": rng.choice(["show"] * 9 + ["stock"])}
        for version, keys in {0: {}, "last-week": {"venue": "Last week"}, "lone": {"lone": True},
                              "replaced": {"box": "spare-1"}, "moved": {"venue": "Tomorrow"}}.items():
            self.file(version).write_text(self.text(**keys))

    def text(self, venue="Tonight", lone=False, box=None):
        settings = {"name": "Clocks", "latency": "8ms", "venue": venue, **self.settings}
        blocks = [f"{key} = {json.dumps(value)}\n" for key, value in settings.items()]
        blocks += [block("switch", name="core", zone="near", ptp=self.ptp)]
        for zone, arm in self.arms.items():
            blocks += [block("switch", name=name, zone=zone, uplink=above, ptp=self.ptp)
                       + "link = { length_m = 1000 }\n" * (above == "core") for above, name in zip(["core", *arm], arm)]
        blocks += [block("grandmaster", name="gm-1", switch="core", priority1=100)]
        blocks += [block("grandmaster", name="gm-2", switch="far", priority1=110)] * (not lone)
        blocks += [block("controller", name="control", switch=self.control)]
        blocks += [block("device", name=name, switch=zone, outputs=len(STEADY) * (name in RECEIVERS), box=name == "box" and box,
                         kind="amplifier" if name in RECEIVERS else "console", voter=name == "box" and not lone)
                   for name, zone in ZONES.items()]
        blocks += [block("stream", name=name, wav=f"{name}.wav", **{"from": sender}) for name, sender in self.senders.items()]
        blocks += [block("route", stream=stream, to=RECEIVERS, output=output, channels=1) for output, stream in STEADY.items()]
        return "".join(blocks)


class ClockNight:
    """An episode places its faults from its own beginning. Every `declare-off` is true."""
    EPISODES = ["unseen_delay", "unseen_delay", "convicted_leg", "old_venue", "new_venue", "creeping_delays",
                "turning_delay", "stale_declaration", "other_voters", "copied_vote", "sick_leader", "returning_box",
                "two_times", "noise", "queues", "takeovers"]

    def __init__(self, kind, mix, seed, folder):
        self.seed, self.folder, self.rng = seed, folder, random.Random(f"clocks {seed}")
        self.world = "sim" if kind == "clocks-sim" else "lockstep"
        self.shows, self.events, self.episodes = TwoArms(folder / "show", self.rng), [], []
        self.trunks, self.begin = f"{self.shows.arms['far'][0]}-{{red,blue}}.up", self.rng.choice([0, 5, 5])

    def fault(self, after, lasts, do, **keys):
        at = self.begin + after
        self.events.append(block("event", at=f"{at:.3f}s", do=do, **{"for": lasts and f"{lasts:.3f}s"}, **keys))
        self.episode["events"].append({"words": [do, *map(str, keys.values())], "at_s": at})
        self.episode["end"] = max(self.episode["end"], at + (lasts or 0))
        if keys.get("disk") == "empty":
            self.episode["lost"] += [name for name in ZONES if name in keys["node"]]

    def one_way(self, after, lasts, **place):
        self.fault(after, lasts, "delay", traffic="timing", by=self.rng.choice(ONE_WAY),
                   direction=self.rng.choice(["up", "down"]), **place)

    def split(self, after, lasts):
        """The heat parts two islands by microseconds, so that a lock in both is false in fact too."""
        self.fault(after, lasts, "cut", link=self.trunks, traffic=self.rng.choice([None, "timing"]))
        self.fault(after + 1, lasts - 5, "heat", node="gm-1", ppm=1)

    def unseen_delay(self):
        amp = self.rng.choice(RECEIVERS)
        self.one_way(0, 10, node=amp)
        self.fault(0.1, 1, "power-off", node=[amp, f"{ZONES[amp]}-red", f"{ZONES[amp]}-blue"], disk="empty")

    def convicted_leg(self):
        bad, good = self.rng.sample(LEGS, 2)
        self.one_way(0, 16, link=f"far-{bad}.up")
        self.fault(0.1, 1, "power-off", node=f"*-{bad}", disk="empty")
        self.fault(7, 8, "power-off", node=f"*-{good}")
        if self.rng.random() < 0.5:
            self.fault(9, 0.5, "power-off", node=self.rng.choice(["amp-2", f"far-{bad}"]))

    def old_venue(self):
        amp = self.rng.choice(RECEIVERS)
        self.one_way(2, 11, node=amp)
        self.fault(4, 1, "power-off", node=[amp], disk="empty", show="vlast-week.toml")

    def new_venue(self):
        amp = self.rng.choice(RECEIVERS)
        self.fault(2, 4, "cut", node=amp, carrier_down=True)
        self.fault(3, None, "apply-show", file="vmoved.toml")
        self.one_way(4, 9, node=amp)

    def creeping_delays(self):
        by, ramp = self.rng.choice(["300ns", "600ns", "3us"]), self.rng.choice(["2s", "12s"])
        for zone, direction in ("near", "up"), ("far", "down"):
            links = [f"{name}-*.up" for name in self.shows.arms[zone]] + [f"{name}.*" for name in ZONES if ZONES[name] == zone]
            self.fault(3, 16, "delay", link=links, traffic="timing", direction=direction, by=by, ramp=ramp)

    def turning_delay(self):
        each_way = self.rng.choice([3, 25])
        self.fault(3, 4, "delay", link=self.trunks, traffic="timing", by=f"{each_way}us")
        for direction, by in ("down", 0), ("up", 2 * each_way):
            self.fault(7, 16, "delay", link=self.trunks, traffic="timing", direction=direction, by=f"{by}us", ramp="16s",
                       **{"from": f"{each_way}us"})

    def stale_declaration(self):
        returns = self.rng.choice([1, 5, 5])
        self.fault(3, 6, "power-off", node=["gm-2", "box"])
        self.fault(5, None, "declare-off", node="gm-1")
        self.fault(7.5, 7 + returns, "cut", node="amp-1", carrier_down=True)
        self.split(13, 16)
        self.fault(13, 1, "power-off", zone="near", disk=self.rng.choice(["kept", "older"]), **{"except": "amp-1"})

    def other_voters(self):
        self.split(3, 14)
        self.fault(3, 0.8, "power-off", node="gm-1", disk="empty", show="vlone.toml")

    def copied_vote(self):
        """The living witness's place goes to a spare on an amplifier's cables. Only clocks are judged from then on."""
        self.episode["last"] = True
        self.split(3, 18)
        self.fault(4, 1, "power-off", node="amp-3", spare="spare-1")
        self.fault(7, None, "apply-show", file="vreplaced.toml")

    def sick_leader(self):
        self.fault(3, 14, "bad-stamps", role="grandmaster", by=self.rng.choice(["5us", "100us", "1ms"]))
        self.fault(4, 8, "heat", node="core-red", ppm=2)

    def returning_box(self):
        self.fault(3, 11, "cut", node="amp-1", carrier_down=True)
        self.fault(4, 1, "power-off", node="*", clock_error=self.rng.choice(["-60s", "-3ms", "2s"]), **{"except": "amp-1"})
        self.fault(12, 5, "power-off", node=["gm-2", "box"])

    def two_times(self):
        self.fault(3, 9, "cut", link=self.trunks, traffic="timing")
        self.fault(4, 1, "power-off", node=["gm-1", "core-*", "near*", "desk", "amp-1", "amp-3", "wedge-1"],
                   clock_error=self.rng.choice(["-150ms", "-2ms", "300us", "40ms"]))
        self.fault(15, None, "set-clock", node=["gm-1", "gm-2", *ZONES])

    def noise(self):
        if self.rng.random() < 0.5:
            self.fault(0, 5, "bad-stamps", node=self.rng.choice(["*", "far*", "amp-*"]), by="1ms", share=0.25)
        else:
            self.fault(3, 12, "jitter", link=self.trunks, traffic="timing", by=self.rng.choice(["2us", "100us", "1ms"]))

    def queues(self):
        self.fault(3, 8, "flood", link=self.trunks, direction=self.rng.choice(["up", "down"]))

    def takeovers(self):
        for after in 3, 7, 11:
            self.fault(after + self.rng.random(), self.rng.uniform(0.3, 2.8), self.rng.choice(["power-off", "freeze"]),
                       **self.rng.choice([{"role": "grandmaster"}] * 3 + [{"node": "core-red"}, {"node": "far-*"}]))

    def plan(self):
        while self.begin < LENGTH - 25 and not any(each.get("last") for each in self.episodes):
            kind = self.rng.choice(self.EPISODES[:3] if self.begin == 0 else self.EPISODES)
            self.episode = {"kind": kind, "begin": self.begin, "end": 0, "events": [], "lost": [], "stuck": False}
            getattr(self, kind)()
            self.episodes.append(self.episode | {"settled": self.episode["end"] + 3})
            self.begin = self.episode["end"] + self.rng.choice([2, 2, 12])
        return round(self.episode["end"] + (0 if self.episode.get("last") else 13))

    def drive(self):
        length, scenario, shows = self.plan(), self.folder / "show/faults.toml", self.shows
        scenario.write_text(f'duration = "{length}s"\n' + "".join(self.events))
        done = corvane("rehearse", shows.file(0), scenario, f"--{self.world}", "--seed", self.seed, "--out", self.folder,
                       *(f"--listen={name}" for name in RECEIVERS))
        assert done.returncode in (0, 1), done.stderr
        end = next((each["begin"] for each in self.episodes if each.get("last")), length - 0.5)
        record = {name: [] for name in ("requests", "reads", "probes", "key_changes", "etcd")} | {
            "store": "clocks", "episodes": self.episodes, "ticks": [[ms / 1000] * 3 for ms in range(0, length * 1000, 10)],
            "last": {"/routes": {"sent": end, "got": end}}, "marks": shows.marks, "senders": shows.senders, "muting": None,
            "names": [{}], "guests": [None], "latencies": [8], "plant": [shows.ptp, *shows.settings.values()]}
        (self.folder / "clients.json").write_text(json.dumps(record))
