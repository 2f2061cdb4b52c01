"""One seeded night in the sim."""
import json
import random

from .clocks import judge_clocks
from .history import recorded_requests
from .listen import judge_listen
from .mischief import draw_edit, draw_faults
from .patch import judge_patch
from .plant import Plant, corvane
from .run import Run
from .sound import judge_sound

FAULTS_END, DURATION = 36, 50


def write_scenario(show, seed, plant, path):
    rng = random.Random(f"{show} {seed}")
    events = list(draw_faults(rng, plant, 6, FAULTS_END, seed))
    events += [(4 + i / 2, {"do": "save-scene", "scene": scene, "changes": 0.4}) for i, scene in enumerate("ab")]
    at = 5.5
    while (at := at + rng.choice([0.001, 0.03, 0.1, 0.25]) * rng.random() * 2) < FAULTS_END:
        edit = draw_edit(rng, plant)
        event = {"do": edit.pop("action") + "-route", "node": edit.pop("receiver"), **edit,
                 "emergency": rng.random() < 0.1}
        events.append((at, {"do": "recall-scene", "scene": rng.choice("ab")} if rng.random() < 0.02 else event))
    write_events(events, DURATION, path)


def write_events(events, duration, path):
    lines = [f'duration = "{duration}s"']
    for at, event in sorted(events, key=lambda each: each[0]):
        lines += ["", "[[event]]", f'at = "{at * 1e6:.0f}us"'] + [f"{k} = {json.dumps(v)}" for k, v in event.items()]
    path.write_text("\n".join(lines) + "\n")


def rehearse(show, seed, folder):
    plant = Plant(show, folder / "show")
    write_scenario(show, seed, plant, folder / "scenario.toml")
    listen = [word for name in plant.busy[:2] for word in ("--listen", name)]
    threads = ["--threads", 1] if len(plant.show["device"]) < 100 else []
    done = corvane("rehearse", plant.file, folder / "scenario.toml", "--sim", *threads, "--seed", seed,
                   "--latency-ms", 4, "--out", folder, *listen)
    assert done.returncode in (0, 1), done.stderr
    return plant


def judge(folder, plant):
    run = Run(folder)
    judge_patch(run, judge_clocks(run), judge_sound(run), recorded_requests(run))
    judge_listen(run, plant)
    return run
