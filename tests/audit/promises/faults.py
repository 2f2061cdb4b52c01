"""Episodes of overlapping faults, with calm between. No episode takes both copies of anything that was acknowledged."""
import time

from .shows import VERSIONS, WITNESS, ZONES, first_name

DEVICES = list(ZONES)
MIXES = {
    "routes": ["store"] * 4 + ["devices"] * 3 + ["network", "blackout"],
    "time": ["split", "split", "blackout", "survivors", "leader", "asymmetry", "asymmetry", "declare_off", "network"],
    "mixed": ["store", "store", "devices", "devices", "network", "split", "blackout", "survivors", "leader",
              "asymmetry", "declare_off"],
    "pairs": ["blackout_and_store", "blackout_and_disks", "split_and_store", "split_and_disks", "leader_and_store"],
    "known": ["missed_edit", "missed_edit", "keepers_away", "amid_request", "amid_request", "amid_request", "last_moment",
              "tidied_file", "tidied_file", "store_twice"],
    "slow": ["slow_and_store", "slow_and_store", "slow_and_devices", "slow_and_request", "slow_and_request", "one_leg_and_store",
             "store_in_a_row", "cue_and_store", "cue_and_blackout"],
    "waits": ["waiting_swaps", "waiting_swaps", "waiting_and_store", "waiting_and_blackout", "flapping_controller", "crash_loop"],
    "keepers": ["keepers_off", "keepers_off_and_store", "keepers_off_and_store", "blank_keeper", "draft_and_store", "draft_and_store",
                "store_in_a_row"],
    "desks": ["sender_away", "sender_away", "waiting_swaps", "waiting_and_store", "devices", "store", "network"],
    "switches": ["switches_in_turn", "switches_in_turn", "switch_crash_loop", "switch_crash_loop", "both_switches", "switch_and_store",
                 "switch_and_devices", "switch_amid_request"],
    "calm": ["network"],
}


class Faults:
    reaches_disks = True

    def __init__(self, night, mix):
        self.night, self.crew, self.mix, self.rng, self.spares = night, night.crew, mix, night.rng("faults"), 0

    def fault(self, do, lasts=None, **keys):
        keys |= {"show": self.night.file_for(keys["node"], keys["show"])} if "show" in keys else {}
        words = [do] + [f"{key}={value}" for key, value in keys.items()] + [f"for={lasts:.2f}s"] * bool(lasts)
        reply = self.night.command("fault", *words)
        assert "targets" in reply, (words, reply)
        self.episode["events"].append({"words": words, **reply})
        self.until = max(self.until, reply["at_s"] + (lasts or 0))

    def wait(self, more=0):
        self.night.sleep(self.until + more - self.night.now)

    def lasts(self):
        return self.rng.uniform(0.3, 3)

    def other_file(self, *more):
        """A file that was applied some time, or is yet to be."""
        return self.night.shows.file(self.rng.choice([0, self.rng.randint(0, self.crew.version), *more]))

    def damage(self, name, count):
        """Inverts so many bytes in a row, in the files of a node that is off."""
        self.night.sleep(0.2)
        for path in (self.night.folder / "disks").glob(name + "*" * name.endswith(".db")):
            data = bytearray(path.read_bytes() if path.is_file() else b"")
            if len(data) > 200 and "corrupt" not in path.name:
                at = self.rng.randrange(100, len(data))
                data[at:at + count] = bytes(255 - byte for byte in data[at:at + count])
                path.write_bytes(data)
                self.episode["events"].append({"words": ["damage", path.name, str(at)], "at_s": self.night.now})

    def stop(self, node, lasts):
        """A fault that leaves the disk alone."""
        harm = self.rng.choice(["freeze", "cut", "control", "power-off", "power-off"])
        if harm == "control":
            self.fault("cut", lasts, node=node, traffic="control", **self.rng.choice([{}, {"direction": "up"}]))
        elif harm == "power-off":
            self.fault(harm, lasts, node=node, show=self.other_file(*["draft"] * (node not in DEVICES)))
        else:
            self.fault(harm, lasts, node=node)

    def store(self):
        rng, night, lasts, disk = self.rng, self.night, self.lasts(), self.rng.choice(["older", "empty"])
        for device in rng.sample(DEVICES, rng.choice([0, 1, 2, 4])):
            self.stop(device, lasts + rng.uniform(0.5, 4))
        night.sleep(rng.choice([0, 0.5]))
        self.episode["store"], corrupt = disk, rng.random() < 0.2 and self.reaches_disks and lasts > 1
        if night.etcd:
            night.restore_etcd(disk)
        for name in night.shows.controllers if not night.etcd or rng.random() < 0.6 else ():
            self.fault("power-off", lasts, node=name, show=self.other_file("draft"),
                       disk="kept" if night.etcd or corrupt else disk)
            if corrupt and not night.etcd:
                self.damage(f"{name}.db", 600)
            if rng.random() < 0.3:
                self.fault("cut", lasts + rng.uniform(0.5, 2.5), node=name, traffic="control")
        if rng.random() < 0.25:
            night.sleep(lasts + rng.uniform(0.1, 1))
            self.fault("power-off", 0.3, node=night.shows.controllers[0], show=self.other_file("draft"))

    def devices(self):
        rng, spared = self.rng, None
        if self.night.etcd and rng.random() < 0.5:
            self.night.harm_etcd_member(rng)
        if rng.random() < 0.5:
            self.stop(rng.choice(self.night.shows.controllers), self.lasts() + rng.uniform(0, 2))
        for device in rng.sample(DEVICES, rng.randint(1, 3)):
            harm = rng.choice(["stop", "older", "older", "empty", "empty", "foreign", "spare", "damage"])
            if harm == "spare" and not spared and self.night.edits:
                self.spares, spared = self.spares + 1, device
                self.fault("power-off", self.lasts(), node=device, spare=f"spare-{self.spares}")
            elif harm == "damage" and self.reaches_disks:
                self.fault("power-off", 1 + self.lasts(), node=device)
                self.damage(f"{device}.disk", 1)
                continue
            elif harm in ("stop", "spare", "damage"):
                self.stop(device, self.lasts())
                continue
            else:
                self.fault("power-off", self.lasts(), node=device, disk=harm, show=self.other_file())
            self.episode["lost"].append(device)
        if spared:
            self.replace(spared)

    def replace(self, device):
        self.wait(1.2)
        self.episode["spare"] = device
        self.night.record["reads"].append(self.crew.read("/boxes"))
        for turn in range(30):  # An apply that waits for this very device may have renamed it.
            names = self.night.shows.names[min(self.crew.version + turn % 2, VERSIONS - 1)]
            words = ["box", "replace", names[device], f"spare-{self.spares}"]
            if self.crew.ask("replace", "command", words, {})["outcome"] in ("acknowledged", None):
                break
            self.night.sleep(0.5)

    def network(self):
        """Nothing here takes a packet from both networks."""
        rng, lasts = self.rng, self.lasts() + 2
        leg, other = rng.sample(["red", "blue"], 2)
        zone, harm = rng.choice(["near", "far"]), rng.choice(["cut", "switch", "turns", "skew", "replay", "loss"])
        if harm == "turns":
            self.fault("loss", lasts, link=f"{zone}-{leg}.up", traffic="audio", pattern="x.")
            self.fault("loss", lasts, link=f"{zone}-{other}.up", traffic="audio", pattern=".x")
        elif harm == "switch":
            self.fault(rng.choice(["power-off", "freeze"]), lasts, node=f"{rng.choice([zone, 'core'])}-{leg}")
        elif harm == "replay":
            self.fault("replay", lasts, link=f"{zone}-{leg}.up", after=rng.choice(["3ms", "400ms", "1500ms"]))
        elif harm == "loss":
            self.fault(rng.choice(["loss", "corrupt"]), lasts, link=f"{zone}-{leg}.up", share=0.3)
        else:
            self.fault("cut", lasts, link=f"{zone}-{leg}.up")
            if harm == "skew":
                self.fault("delay", lasts, link=f"{zone}-{other}.up", traffic="audio", by="1900us")

    def stop_switches(self, leg, lasts):
        zones = self.rng.choice(["core", "near", "far", "{core,far}", "{core,near,far}"])
        self.fault(self.rng.choice(["power-off", "power-off", "freeze"]), lasts, node=f"{zones}-{leg}")

    def switches_in_turn(self):
        """As in an upgrade: one network must carry the show again by the time that the other goes."""
        for leg in self.rng.sample(["red", "blue"], 2):
            self.stop_switches(leg, self.lasts())
            self.wait(3.5)

    def switch_crash_loop(self):
        leg = self.rng.choice(["red", "blue"])
        for _ in range(6):
            self.stop_switches(leg, self.rng.uniform(0.02, 0.4))
            self.wait(self.rng.uniform(0.05, 0.6))

    def both_switches(self):
        self.stop_switches("{red,blue}", self.lasts())

    def switch_and_store(self):
        self.stop_switches(self.rng.choice(["red", "blue"]), self.lasts() + 2)
        self.store()

    def switch_and_devices(self):
        self.stop_switches(self.rng.choice(["red", "blue"]), self.lasts() + 2)
        self.devices()

    def switch_amid_request(self):
        self.await_request(lambda each: each["kind"] in ("recall", "apply"))
        self.stop_switches(self.rng.choice(["red", "blue"]), self.lasts())
        self.amid_request()

    def split(self):
        rng, lasts = self.rng, self.lasts() + self.rng.choice([0, 4])
        self.fault("cut", lasts, link="far-{red,blue}.up", **rng.choice([{}, {}, {"traffic": "timing"}]))
        if rng.random() < 0.4:
            self.fault("power-off", self.lasts(), node=rng.choice(["gm-1", "gm-2", WITNESS]),
                       clock_error=rng.choice(["3ms", "-2s"]))

    def blackout(self):
        """Show time is founded afresh, often earlier than it was."""
        self.fault("power-off", self.lasts(), node="*", clock_error=self.rng.choice(["-1h", "-5s", "-5s", "3s", "0s"]))

    def blackout_with(self, losers):
        """Some nodes come back from it with another disk and another file, and some devices come back late."""
        rng, lasts, error = self.rng, self.lasts(), self.rng.choice(["-1h", "-1h", "-5s", "-20s", "3s"])
        late = rng.sample([each for each in DEVICES if each not in losers], rng.choice([0, 1, 2]))
        self.fault("power-off", lasts, node="*", clock_error=error,
                   **{"except": "{" + ",".join([*losers, *late, "gm-1"]) + "}"})
        self.fault("power-off", lasts + rng.choice([0, 0, 2]), node="gm-1", clock_error=error)
        for node in late:
            self.fault("power-off", lasts + rng.uniform(1, 6), node=node, clock_error=error)
        for node, disk in losers.items():
            self.fault("power-off", lasts + rng.choice([0, 0, 1.5]), node=node, disk=disk, clock_error=error,
                       show=self.other_file(*["draft"] * (node not in DEVICES)))

    def blackout_and_store(self):
        disk = self.episode["store"] = self.rng.choice(["older", "empty"])
        self.blackout_with({name: "kept" if self.night.etcd else disk for name in self.night.shows.controllers})
        if self.night.etcd:
            self.night.restore_etcd(disk)

    def blackout_and_disks(self):
        self.episode["lost"] = self.rng.sample(DEVICES, self.rng.randint(1, 4))
        self.blackout_with({name: self.rng.choice(["older", "older", "empty"]) for name in self.episode["lost"]})

    def split_and_store(self):
        self.fault("cut", self.lasts() + 4, link="far-{red,blue}.up")
        self.night.sleep(self.rng.choice([0, 1.5]))
        self.store()

    def split_and_disks(self):
        self.fault("cut", self.lasts() + 2, link="far-{red,blue}.up")
        self.devices()

    def leader_and_store(self):
        self.fault("power-off", self.lasts() + 2, node="gm-*", clock_error=self.rng.choice(["-1h", "0s"]))
        self.store()

    def survivors(self):
        lasts = self.lasts()
        self.fault("cut", lasts + self.rng.uniform(1, 6), link="far-{red,blue}.up")
        self.fault("power-off", lasts, zone="near", clock_error=self.rng.choice(["2ms", "37ms", "-300ms", "-1h"]))
        self.wait(3)
        self.crew.order("set-clock")

    def leader(self):
        self.fault(self.rng.choice(["power-off", "freeze", "cut"]), self.lasts() + 2, role="grandmaster")

    def asymmetry(self):
        rng, lasts = self.rng, self.lasts() + 3
        node, legs = rng.choice(["far", *DEVICES]), rng.choice([["red"], ["blue"], ["red", "blue"]])
        links = [f"far-{leg}.up" if node == "far" else f"{node}.{leg}" for leg in legs]
        if node != "far" and rng.random() < 0.5:
            self.fault("power-off", 0.5, node=node, disk="empty")
            self.episode["lost"].append(node)
        by, direction = rng.choice(["3us", "50us", "50us", "400us"]), rng.choice(["up", "down"])
        for link in links:
            self.fault("delay", lasts, link=link, traffic="timing", by=by, direction=direction)
        if len(legs) == 1 and rng.random() < 0.6:
            self.night.sleep(2)
            self.fault("cut", lasts - 2, link=f"far-{'blue' if legs == ['red'] else 'red'}.up")

    def declare_off(self):
        """The declaration is true. Once the voters are back, a split must leave one side unlocked."""
        self.fault("power-off", 4.5, node="{gm-1," + WITNESS + "}")
        self.night.sleep(1.5)
        self.crew.order("declare-off", "gm-2")
        self.wait(self.rng.uniform(2.5, 4))
        self.fault("cut", 5, link="far-{red,blue}.up")

    def lose_store(self, file=None):
        disk = self.episode["store"] = self.rng.choice(["older", "empty", "empty"])
        if self.night.etcd:
            self.night.restore_etcd(disk)
        for name in self.night.shows.controllers:
            self.fault("power-off", 0.3, node=name, show=file or self.other_file(), disk="kept" if self.night.etcd else disk)

    def unheard(self, nodes, lasts):
        self.fault("cut", lasts, node="{" + ",".join(nodes) + "}" if len(nodes) > 1 else nodes[0], traffic="control")

    def await_request(self, wanted):
        """The next request that is `wanted`, if one comes within 4 s."""
        requests, first, until = self.night.record["requests"], len(self.night.record["requests"]), self.night.now + 4
        while self.night.now < until and not self.night.over:
            if found := next(filter(wanted, requests[first:]), None):
                return found
            time.sleep(0.002)
        return None

    def missed_edit(self):
        """Most nodes miss an apply. The store is then lost, and for a while only they can be heard."""
        nodes = self.rng.sample([*DEVICES, "gm-1", "gm-2"], 9)
        most = self.rng.randint(5, 7)
        self.unheard(nodes[:most], 4)
        self.night.sleep(3.8)
        self.unheard(nodes[most:], self.rng.uniform(3, 8))
        self.lose_store()

    def keepers_away(self):
        """The store is lost while most devices, which remember the requests, cannot be heard."""
        self.await_request(lambda each: each["kind"] == "recall" and each["outcome"])
        self.unheard(self.rng.sample(DEVICES, self.rng.randint(4, 6)), self.rng.uniform(3, 8))
        self.lose_store()

    def amid_request(self):
        leader = self.crew.http("GET", "/health")[1].get("controller", {}).get("name", self.night.shows.controllers[0])
        kinds = self.rng.choice([["recall"], ["recall"], ["apply"], ["withdraw", "armed"]])
        self.await_request(lambda each: each["kind"] in kinds)
        time.sleep(self.rng.choice([0, 0.01, 0.03, 0.1]))
        if self.rng.random() < 0.3:
            self.lose_store()
        else:
            self.fault(self.rng.choice(["power-off", "power-off", "freeze"]), self.lasts(), node=leader)

    def last_moment(self):
        """A receiver loses power as its patch is acknowledged, and then the store is lost."""
        if request := self.await_request(lambda each: each["edits"] and each["outcome"] == "acknowledged"):
            self.fault("power-off", self.lasts(), node=first_name(request["edits"][0]["receiver"]))
        self.lose_store()

    def tidied_file(self):
        """Devices have nothing but a file in which a name may have gone to another stream, and no controller."""
        self.episode["lost"], lasts = self.rng.sample(DEVICES, self.rng.randint(1, 3)), self.lasts() + 3
        self.unheard(self.night.shows.controllers, lasts)
        for device in self.episode["lost"]:
            version = self.rng.randint(1, max(1, self.crew.version))
            self.fault("power-off", 0.3, node=device, disk="empty", show=self.night.shows.file(f"{version}-tidied"))

    def store_twice(self):
        self.store()
        self.night.sleep(self.rng.uniform(1, 3))
        self.lose_store()

    def slow(self):
        """Control messages are late, lost, out of order or repeated, on both networks. Sound and time are spared."""
        rng, lasts = self.rng, self.lasts() + 3
        for node in rng.choice([self.night.shows.controllers, rng.sample(DEVICES, 1), rng.sample(DEVICES, 3)]):
            harm, keys = rng.choice([("delay", {"by": f"{rng.randint(40, 600)}ms"}), ("jitter", {"by": f"{rng.randint(40, 400)}ms"}),
                                     ("loss", {"share": 0.7}), ("replay", {"after": f"{rng.randint(200, 2500)}ms"})])
            self.fault(harm, lasts, node=node, traffic="control", **keys, **rng.choice([{}, {"direction": "up"}, {"direction": "down"}]))
        self.night.sleep(rng.uniform(0, 2.5))

    def slow_and_store(self):
        self.slow()
        self.rng.choice([self.store, self.lose_store])()

    def slow_and_devices(self):
        self.slow()
        self.devices()

    def slow_and_request(self):
        self.slow()
        self.amid_request()

    def one_leg_and_store(self):
        """Requests pile up, since none can be acknowledged."""
        self.fault("cut", self.lasts() + 3, link=f"{self.rng.choice(['near', 'far'])}-{self.rng.choice(['red', 'blue'])}.up")
        self.night.sleep(self.rng.uniform(1, 3))
        self.lose_store()

    def store_in_a_row(self):
        self.unheard(self.rng.sample(DEVICES, self.rng.randint(1, 2)), self.lasts() + 4)
        for _ in range(3):
            self.lose_store()
            self.night.sleep(self.rng.uniform(0.8, 2.5))

    def await_cue(self):
        self.await_request(lambda each: "at_sample" in each and each["replies"] and each["replies"][-1]["reply"].get("order"))
        self.night.sleep(self.rng.uniform(0, 1.5))

    def cue_and_store(self):
        self.await_cue()
        self.stop(self.rng.choice(DEVICES[2:]), self.lasts() + 1)
        self.lose_store()

    def cue_and_blackout(self):
        self.await_cue()
        self.blackout_and_store()

    def sender_away(self):
        """Swaps to its streams pile up, and the old routes play on."""
        self.fault(self.rng.choice(["power-off", "cut", "freeze"]), self.lasts() + 5, node=self.rng.choice(DEVICES[:2]))
        self.night.sleep(self.rng.uniform(1, 2.5))

    def waiting_swaps(self):
        self.sender_away()
        for device in self.rng.sample(DEVICES[2:], 3):
            disk = self.rng.choice(["kept", "kept", "older"])
            self.fault("power-off", self.rng.uniform(0.2, 1), node=device, disk=disk)
            self.episode["lost"] += [device] * (disk != "kept")

    def waiting_and_store(self):
        self.sender_away()
        self.fault("power-off", self.lasts(), node=self.rng.choice(DEVICES[2:]))
        self.lose_store()

    def waiting_and_blackout(self):
        self.sender_away()
        self.fault("power-off", 0.5, node="{amp-*,wedge-*,control*}")

    def flapping_controller(self):
        for _ in range(6):
            self.fault(self.rng.choice(["power-off", "freeze"]), self.rng.uniform(0.05, 0.4), node=self.rng.choice(self.night.shows.controllers))
            self.wait(self.rng.uniform(0.05, 0.6))

    def crash_loop(self):
        device = self.rng.choice(DEVICES)
        for _ in range(4):
            self.fault("power-off", self.rng.uniform(0.05, 0.3), node=device)
            self.wait(self.rng.uniform(0.05, 1.5))

    def keepers_off(self):
        """Most keepers go, often amid an apply. Patching needs none of them."""
        self.await_request(lambda each: each["kind"] == "apply")
        for name in ("gm-1", "gm-2"):
            self.fault("cut", self.lasts() + 3, node=name, traffic="control")

    def keepers_off_and_store(self):
        self.keepers_off()
        self.night.sleep(self.rng.uniform(0, 2))
        self.lose_store()

    def blank_keeper(self):
        self.await_request(lambda each: each["kind"] == "apply")
        self.fault("power-off", self.lasts(), node=self.rng.choice(["gm-1", "gm-2"]), disk=self.rng.choice(["empty", "older"]))
        self.fault("power-off", self.lasts(), node=self.rng.choice(self.night.shows.controllers))

    def draft_and_store(self):
        """The store is lost amid an apply, and the controllers start from a file that nobody has applied, and hear nobody at first."""
        self.await_request(lambda each: each["kind"] == "apply")
        self.night.sleep(self.rng.choice([0, 0.05, 0.3, 1]))
        self.unheard(self.night.shows.controllers, self.rng.choice([0.5, 2, 6.5]))
        self.lose_store(self.night.shows.file(self.rng.choice(["draft", min(self.crew.version + 1, VERSIONS - 1)])))

    def reconciled(self):
        status = self.crew.http("GET", "/status")[1]
        return status.get("show_confirmed") and all(
            each["reconciled"] and (each["heard_ms_ago"] or 0) < 1200 for each in status["devices"])

    def run(self):
        night = self.night
        while night.working(3):
            self.until, kind = night.now, self.rng.choice(MIXES[self.mix])
            self.episode = {"kind": kind, "begin": time.monotonic(), "events": [], "lost": []}
            night.record["episodes"].append(self.episode)
            getattr(self, kind)()
            self.wait(1.2)
            self.episode["end"] = time.monotonic()
            while not self.reconciled() and night.now < self.until + 20 and not night.over:
                night.sleep(0.2)
            self.episode["stuck"] = night.now >= self.until + 20
            night.sleep(1.5)
            self.episode["settled"] = time.monotonic()
            night.sleep(self.rng.uniform(0.2, 1.5))
