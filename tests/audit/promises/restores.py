"""Restores across a change of a stream's file or sender, while the controller is killed at each step. The recorded sound is the judge."""
import itertools
import json
import pathlib
import subprocess
import time

from .racks import AMPS, LATENCY, LOADED, MARKS, MIXED, SILENT, show_text, soon
from .venue import API, enter, now

TODAY, SAVED, MAIN = (MARKS["side"], 0), MARKS["other"], (MARKS["main"], 0)
# What each output must play, in order. The saved file is louder than today's, so a leak shows in a ramp too.
OWED = {("amp-1", 4): [TODAY, SILENT, (SAVED, -12)],  # The backup has it quieter. It is locked today.
        ("amp-1", 5): [SILENT, MAIN],  # It was muted before the restore began.
        ("amp-1", 6): [TODAY, SILENT],  # The backup has it muted.
        ("amp-2", 4): [TODAY, SILENT, MAIN],  # The backup has another route. It has a delay today.
        ("amp-2", 5): [TODAY, SILENT],  # The backup has no route.
        ("amp-2", 6): [TODAY, SILENT, (SAVED, 0)],  # Only the file differs.
        ("amp-3", 1): [MAIN]}  # Nothing differs.
LATER_MUTED = ("amp-3", 4)


def save(racks, sender):
    changed = f'name = "side"\nwav = "other.wav"\nfrom = "{sender}"'
    pathlib.Path("saved.toml").write_text(show_text().replace('name = "side"\nwav = "side.wav"\nfrom = "desk"', changed))
    racks.unload()
    racks.does("show apply saved.toml", *(f"route remove {amp}:{output}" for amp in AMPS for output in LOADED),
               *(f"route add side:1-1 {place}" for place in ("amp-1:4", "amp-1:6", "amp-2:6", "amp-3:4")),
               "route add main:1-1 amp-1:5", "route add main:1-1 amp-2:4", "output gain amp-1:4 -12", "output mute amp-1:6")
    racks.command("backup", "saved.backup")
    racks.back_up("old")
    racks.load()


def set_today(racks):
    racks.does("show apply show.toml", "output gain amp-1:4 0", "output lock amp-1:4", "output mute amp-1:5", "output unmute amp-1:6",
               "output unmute amp-3:4", "route add side:1-1 amp-2:4 --delay 9600", "route add side:1-1 amp-2:5")
    for place in (place for place, owed in OWED.items() if owed[0] == TODAY):
        racks.plays(*place, "side")
    time.sleep(1)


def send(racks, name):
    enter("control")
    return subprocess.Popen([racks.program, "restore", "saved.backup", "--id", name, "--wait", "60", "--json", "--controller", API],
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def read_log(racks, after=0):
    return racks.http("GET", f"/log?after={after}&limit=10000", at=["control"])[1].get("entries", [])


def await_step(racks, after, count):
    """The log's last entry for a restore, as soon as there are so many later than `after`: it begins, applies and patches."""
    deadline, steps = now() + 20, {}
    while len(steps) < count and now() < deadline:
        steps |= {each["order"]: each for each in read_log(racks, after) if "restore" in each["id"] + each["what"]}
    return steps and "{what}, which is {outcome}".format(**steps[max(steps)])


def interrupt(racks, name, step, disk):
    """The crew mutes an output once the restore has begun. Then the controller dies, and in some rounds the command too."""
    after, client = max(each["order"] for each in read_log(racks)), send(racks, name)
    await_step(racks, after, 1)
    mute = racks.pool.submit(racks.command, "output", "mute", "{}:{}".format(*LATER_MUTED), wait=40)
    entry = await_step(racks, after, step)
    time.sleep(racks.rng.choice([0, 0, 0.02, 0.1]))
    racks.stop("control")
    print(f"  the controller is killed at `{entry}`, and its store is {disk}", flush=True)
    if gone := racks.rng.random() < 0.4:
        client.kill()
    racks.sleep(0, 1.5)
    racks.start("control", disk=disk)
    racks.expect("D140", (muted := mute.result()).get("outcome") == "acknowledged", f"the crew's mute is {muted.get('outcome')}")
    if gone:
        client.communicate()
        time.sleep(3)
        client = send(racks, name)
    text = client.communicate()[0]
    return json.JSONDecoder().raw_decode(text[text.index("{"):])[0] if "{" in text else {"error": text}


def without_gaps(states):
    """Drops each silence that has the same sound on both sides."""
    whole = [state for before, state, after in zip([0, *states], states, [*states[1:], 1]) if state != SILENT or before != after]
    return [state for state, _ in itertools.groupby(whole)]


def judge_sound(racks, began, places=OWED):
    soon(lambda: all(racks.sounding(*place) for place, owed in OWED.items() if owed[-1] != SILENT), 10)
    time.sleep(LATENCY + 1)
    wrong, broken = [], []
    for place, owed in ((place, OWED[place]) for place in places):
        loudest = 1 + max(state[0] * 10 ** (state[1] / 20) for state in owed if state != SILENT)
        runs, states = racks.heard(*place, began), racks.states(*place, began)
        broken += [place] * (without_gaps(states) != states)
        if without_gaps(states) != owed or any(peak > loudest or ms > 25 for state, ms, peak in runs if state == MIXED):
            wrong.append((place, without_gaps(states), [run for run in runs if run[0] == MIXED and run[1] > 1]))
    racks.expect("N22", not wrong, f"{len(places)} outputs were heard, and these were wrong: {wrong}")
    racks.expect("D162", not broken, f"these had gaps: {broken}")
    racks.expect("N21", (states := racks.states(*LATER_MUTED, began))[-1] == SILENT, f"the output that the crew muted played {states}")


def restore_rounds(racks, sender):
    """A restore and the six clients overtake each other. In every third round they rest, and it must be acknowledged."""
    racks.outcomes.add("superseded")
    save(racks, sender)
    disks = racks.rng.sample(["kept", "empty", "old"] * 2, 6)
    for n, (step, disk) in enumerate(zip((1, 2, 2, 2, 3, 3), disks)):
        set_today(racks)
        if is_calm := n % 3 == racks.seed % 3:
            racks.unload()
        began, name = now(), f"restore-{n}"
        reply = interrupt(racks, name, step, disk)
        racks.expect("N24", reply.get("outcome") in ({"acknowledged"} if is_calm else racks.outcomes), f"{reply.get('outcome')} {reply.get('error', '')}")
        judge_sound(racks, began)
        again = racks.command("restore", "saved.backup", "--id", name)
        racks.expect("D29", again.get("outcome") == reply.get("outcome"), f"its copy is {again.get('outcome')} {again.get('reason')}")
        if is_calm:
            racks.load()
    time.sleep(3)


def restore_file(racks):
    restore_rounds(racks, "desk")


def restore_sender(racks):
    restore_rounds(racks, "amp-3")


def restore_stops(racks):
    """A rack is off, and then most keepers. The restore names its step, and has silenced nothing."""
    racks.outcomes.add("superseded")
    save(racks, "desk")
    set_today(racks)
    began = now()
    racks.stop("amp-3")
    racks.stop("gm-1", "gm-2")
    racks.start("amp-3")
    reply = racks.command("restore", "saved.backup", "--id", "restore", wait=6)
    racks.expect("N24", "stopped at its apply step" in reply.get("error", ""), reply)
    silent = {place for place, owed in OWED.items() if owed[0] == TODAY and racks.sounding(*place) == 0}
    racks.expect("N24", not silent, f"it has silenced {sorted(silent)}")
    racks.restart("control")
    racks.start("gm-1", "gm-2")
    racks.does("output mute {}:{}".format(*LATER_MUTED))
    racks.says("N24", " ".join(racks.outcomes), "restore", "saved.backup", "--id", "restore")
    judge_sound(racks, began, [place for place in OWED if place[0] != "amp-3"])
    racks.expect("N21", (SAVED, 0) not in (states := racks.states(*LATER_MUTED)), f"the output that the crew muted played {states}")


TRIALS = restore_file, restore_sender, restore_stops
