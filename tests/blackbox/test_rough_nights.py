"""Nights that nobody wrote: random overlapping faults of every kind, on the club in the sim, at 3.5 ms."""

import random
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from product import CLUB, rehearse


def link_fault(draw):
    any_class = draw.choice(["", "", 'traffic = "media"', 'traffic = "audio"', 'traffic = "control"'])
    carrier = draw.choice(["carrier_down = true", any_class])
    # Delays stay off PTP: one that is the same both ways on both legs is beyond any measurement.
    media = 'traffic = "media"'
    fault = draw.choice([
        ['do = "cut"', carrier],
        ['do = "flap"', f'down = "{draw.randint(5, 900)}ms"', f'up = "{draw.randint(5, 1500)}ms"', carrier],
        ['do = "loss"', f"share = {draw.choice([0.01, 0.08, 0.4])}", f"burst = {draw.choice([1, 12])}", any_class],
        ['do = "loss"', f'pattern = "{draw.choice(["x.", ".x", "xx...", "x......"])}"', media],
        ['do = "delay"', f'by = "{draw.choice([300, 1000, 2000, 2400, 40000])}us"', media],
        ['do = "delay"', f'by = "{draw.randint(1, 30)}ms"', 'ramp = "2s"', media],
        ['do = "jitter"', f'by = "{draw.choice([500, 2000, 5000])}us"', media],
        ['do = "duplicate"', "share = 0.5", any_class],
        ['do = "replay"', f'after = "{draw.choice([1, 30, 700, 4000])}ms"', any_class],
        ['do = "corrupt"', f"share = {draw.choice([0.01, 0.3])}", any_class],
        ['do = "flood"', f"load = {draw.choice([0.6, 1.3])}", f"burst = {draw.choice([1, 30])}", any_class],
    ])
    where = [f'role = "{draw.choice(["uplink", "sender", "receiver"])}"', f"count = {draw.randint(1, 2)}",
             draw.choice(["", 'network = "red"', 'network = "blue"'])]
    direction = "" if "carrier_down = true" in fault else draw.choice(["", 'direction = "up"', 'direction = "down"'])
    return fault + where + [direction]


def node_fault(draw):
    role = draw.choice(["switch", "sender", "receiver", "candidate"])
    return [f'do = "{draw.choice(["power-off", "freeze"])}"', f'role = "{role}"', 'pick = "any"']


def rough_night(seed):
    draw = random.Random(seed)
    lines = ['duration = "30s"']
    for at in sorted(draw.randint(4000, 14000) for _ in range(14)):
        keys = link_fault(draw) if draw.random() < 0.75 else node_fault(draw)
        lines += ["[[event]]", f'at = "{at}ms"', f'for = "{draw.choice([3, 80, 600, 2500, 5000])}ms"', *keys]
    return "\n".join(filter(None, lines)) + "\n"


def broken_nights(folder, seeds):
    """The folder of each that broke is kept, with its scenario, to be played again with the same seed."""
    def play(seed):
        run = rehearse(folder / str(seed), CLUB, rough_night(seed), "--sim", "--seed", seed, "--latency-ms", 3.5)
        if run.code != 0:
            return f"{run.out.parent}, seed {seed}:\n{run.stdout or run.stderr}"
        shutil.rmtree(run.out.parent)

    with ThreadPoolExecutor(8) as pool:
        return list(filter(None, pool.map(play, seeds)))


def test_no_promise_breaks_on_a_rough_night(tmp_path):
    stale_audio_from_a_thawed_switch = [91, 122, 175]
    assert not (broken := broken_nights(tmp_path, [*range(13), *stale_audio_from_a_thawed_switch])), "\n".join(broken)


@pytest.mark.soak
def test_no_promise_breaks_on_a_thousand_fresh_rough_nights(tmp_path):
    assert not (broken := broken_nights(tmp_path, random.sample(range(2**32), 1000))), "\n".join(broken)
