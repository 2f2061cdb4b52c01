"""Seeded schedules of faults and edits, in the words of docs/lab/scenarios.md."""

FIRST_ROUGH_SEED = 1000  # From here on, a night has disasters too.
FIRST_STORMY_SEED = 100_000  # From here on, it has weather too.


def node_fault(rng, name, disks=("kept",)):
    if rng.random() < 0.3:
        return {"do": "freeze", "node": name}
    return {"do": "power-off", "node": name, "disk": rng.choice(disks), "clock_error": rng.choice(["0ms", "3ms", "1s"])}


def link_fault(rng, name):
    fault = rng.choice([
        {"do": "cut"}, {"do": "cut", "carrier_down": True}, {"do": "cut", "direction": rng.choice(["up", "down"])},
        {"do": "cut", "traffic": rng.choice(["control", "timing", "media"])},
        {"do": "loss", "share": rng.choice([0.02, 0.3]), "burst": rng.choice([1, 8])},
        {"do": "delay", "by": "2ms", "traffic": "media"}, {"do": "delay", "by": "50us", "direction": "down"},
        {"do": "delay", "by": "300ms", "traffic": "control"}, {"do": "replay", "after": "700ms"},
        {"do": "corrupt", "share": 0.05}, {"do": "duplicate"}, {"do": "flood", "traffic": "other"},
    ])
    return {**fault, "node": name}


def draw_fault(rng, plant):
    disks, switch = ("kept", "older", "empty"), rng.choice(plant.names("switch"))
    device = rng.choice(rng.choice([plant.busy, plant.names("device")]))
    controller, grandmaster = rng.choice(plant.names("controller")), rng.choice(plant.names("grandmaster"))
    uplink = rng.choice([s["name"] for s in plant.show["switch"] if "uplink" in s])
    one_leg = {"network": rng.choice(["red", "blue"])} if rng.random() < 0.5 else {}
    leader = {**node_fault(rng, None), "role": "grandmaster"}
    del leader["node"]
    return rng.choice([
        node_fault(rng, device, disks), node_fault(rng, rng.choice(plant.busy), disks), node_fault(rng, switch),
        node_fault(rng, controller, disks), node_fault(rng, controller, disks), node_fault(rng, grandmaster), leader,
        {**link_fault(rng, rng.choice([device, controller, grandmaster])), **one_leg}, link_fault(rng, uplink),
        {"do": "cut", "node": rng.choice([device, controller]), "carrier_down": rng.random() < 0.5},
        {"do": "cut", "node": uplink.rsplit("-", 1)[0] + "-{red,blue}"},
    ])


def draw_disaster(rng, plant):
    """A fault on many nodes at once."""
    target = rng.choice([{"role": role}
                         for role in ("candidate", "controller", "root-switch", "leaf-switch", "switch", "sender")]
                        + [{"role": "amplifier", "count": 8}, {"role": "device"}, {"zone": plant.stage},
                           {"role": "switch", "network": "red"}])
    fault = node_fault(rng, None, ("kept", "older", "empty"))
    del fault["node"]
    return {**fault, **target}


def draw_weather(rng, plant):
    """Trouble that creeps or comes and goes: skew that drifts past the latency, queues one way, flaps and heat."""
    uplinks = [s["name"] for s in plant.show["switch"] if "uplink" in s]
    host = {"node": rng.choice(plant.busy + plant.names("grandmaster")), "network": rng.choice(["red", "blue"])}
    link = rng.choice([host, {"node": rng.choice(uplinks)}, {"role": "uplink", "network": host["network"]}])
    flap = {"down": rng.choice(["20ms", "400ms"]), "up": rng.choice(["100ms", "1500ms"])}
    return rng.choice([
        {"do": "delay", "by": rng.choice(["1900us", "5ms", "150ms"]), "ramp": "2s", "traffic": "media", **link},
        {"do": "delay", "by": "50us", "ramp": "3s", "direction": rng.choice(["up", "down"]), **link},
        {"do": "jitter", "by": rng.choice(["30us", "600us", "6ms"]), **link},
        {"do": "flap", **flap, "carrier_down": rng.random() < 0.5, **link},
        {"do": "loss", "pattern": {"red": "x.", "blue": ".x"}[host["network"]], "traffic": "media", **link},
        {"do": "flood", "traffic": "audio", "load": 0.8, "direction": "down", **host},
        {"do": "heat", "ppm": rng.choice([-3, 3]), "node": rng.choice([host["node"], rng.choice(uplinks)])},
    ])


def draw_faults(rng, plant, begin, end, seed):
    """(second, event) pairs, overlapping, all healed by `end`. Some nights are thick with them, and some have lulls."""
    at, gap, held = begin, rng.choice([0.7, 1.5, 3]), {}
    while (at := at + rng.expovariate(1 / gap)) < end - 0.2:
        fault = (draw_disaster if seed >= FIRST_ROUGH_SEED and rng.random() < 0.25 else draw_fault)(rng, plant)
        if seed >= FIRST_STORMY_SEED and rng.random() < 0.6:
            fault = draw_weather(rng, plant)
        lasts = min(rng.choice([0.05, 0.3, 1, 3, 6, 14]) * rng.uniform(0.7, 1.3), end - at)
        target = fault.get("node", "leader")
        if fault["do"] in ("freeze", "power-off"):
            target = "leader" if target in plant.names("grandmaster") else target
            if held.get(target, 0) > at:
                continue
            held[target] = at + lasts + 0.3
        yield at, {**fault, "for": f"{lasts * 1000:.0f}ms"}


def draw_edit(rng, plant):
    """One edit, in the words of the API."""
    edit = {"receiver": rng.choice(rng.choice([plant.busy, plant.busy, plant.amplifiers]))}
    stream, (_, width) = rng.choice(sorted(plant.audio.items()))
    last = plant.last_output
    output = rng.randint(1, last)
    channels = rng.randint(1, max(1, min(width, last - output)))
    source = {"stream": stream, "first_channel": rng.randint(1, width - channels + 1)}
    delay = {"delay_samples": rng.choice([0, 0, 0, 7, 140, 480])}
    add = {"action": "add", "output": output, "channels": channels, **source, **delay}
    return {**edit, **rng.choice([
        add, add, add, {"action": "remove", "output": output, "channels": channels},
        {"action": "swap", "output": last, **source}, {"action": "delay", "output": last, **delay},
    ])}
