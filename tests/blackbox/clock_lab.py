"""The experiments that compare ways of carrying time. bench/clocks runs them all, and the tests pin the headlines."""

import json
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from product import rehearse

# Time crosses two switches to reach the far amplifiers, and the uplink between them is where it queues.
TWO_SWITCHES = """
switch = [{ name = "near" }, { name = "far", uplink = "near", link = { rate = "1G" } }]
grandmaster = [{ name = "gm", switch = "near" }]
device = [{ name = ["desk", "amp-1", "amp-2"], kind = "amplifier", switch = ["near", "far", "far"] }]
"""

# Under either flood, a frame that waits its turn waits 50 µs on average. The line is idle 18% or 1% of the time.
_FLOOD = 'duration = "60s"\nevent = [{ at = "10s", do = "flood", role = "uplink", direction = "down", %s }]'
LOADS = {
    "idle": 'duration = "60s"',
    "bursts": _FLOOD % "load = 0.82, burst = 8",
    "standing queue": _FLOOD % "load = 0.9885, burst = 1",
}

NAIVE = {"delay_filter": "none"}
UNAWARE = {"ptp": "unaware", "timing_priority": False}

# The show's own keys, then those of every switch. Only the remedies that name priority have it.
REMEDIES = {
    "unaware, no filter": (NAIVE, UNAWARE),
    "unaware, priority": (NAIVE, {"ptp": "unaware"}),
    "unaware, levels filter": ({}, UNAWARE),
    "unaware, lucky filter": ({"delay_filter": "lucky"}, UNAWARE),
    "unaware, priority and levels filter": ({}, {"ptp": "unaware"}),
    "transparent": ({}, {"ptp": "transparent", "timing_priority": False}),
    "boundary": ({}, {"timing_priority": False}),
}

CALM = 'duration = "60s"'


def heat(ppb_a_second):
    """A third of the plant warms for 10 s, and cools again."""
    ramp = f'at = "20s", for = "15s", do = "heat", ppm = {ppb_a_second / 100}, ramp = "10s"'
    return CALM + f'\nevent = [{{ {ramp}, role = "amplifier", count = 6 }}, {{ {ramp}, role = "switch", count = 3 }}]'


def varied(show, keys, switches):
    """The text of `show`, with these keys of its own and these defaults for its switches."""
    def lines(table):
        return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())
    text = show.read_text().replace('wav = "', f'wav = "{show.parent}/') if isinstance(show, Path) else show
    return lines(keys) + text + "\n[defaults.switch]\n" + lines(switches)


@dataclass
class Outcome:
    report: dict
    errors: np.ndarray  # of each device's clock from the grandmaster's, in ns, whatever the device says of itself

    @property
    def bias_ns(self):
        return np.abs(self.errors.mean(axis=1)).max()

    @property
    def worst_ns(self):
        return np.abs(self.errors).max()

    @property
    def spread_ns(self):
        return np.ptp(self.errors, axis=0).max()

    @property
    def honest(self):
        """Failing to lock breaks `status`, but is no lie."""
        broken = {name for name, verdict in self.report["promises"].items() if verdict == "broken"}
        return self.report["bounds_exceeded"] == 0 and broken <= {"status"}


def _lead_over_true_time(out, node, start, times):
    lines = (out / "evidence" / "nodes" / f"{node}.txt").read_text().splitlines()
    readings = [(int(w[0]), int(w[2]) - start - int(w[0])) for w in map(str.split, lines) if w[1:2] == ["clock"]]
    return np.interp(times, *zip(*readings), left=np.inf)


def measure(show, scenario, seed, *options):
    """Runs it in the simulator, and compares the clocks from 20 s on."""
    with tempfile.TemporaryDirectory() as folder:
        run = rehearse(Path(folder), show, scenario, "--sim", "--seed", seed, "--threads", 1, *options)
        assert run.code in (0, 1), run.stderr
        plant = json.loads((run.out / "evidence" / "manifest.json").read_text())["show"]
        times = np.arange(20e9, run.report["duration_s"] * 1e9, 10e6)

        def leads(role):
            names = [node["name"] for node in plant["nodes"] if node["role"] == role]
            return np.array([_lead_over_true_time(run.out, name, plant["start"], times) for name in names])

        return Outcome(run.report, leads("device") - leads("grandmaster")[0])
