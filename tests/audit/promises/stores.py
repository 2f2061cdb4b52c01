"""Trials of stores, keepers, forks, spares, restores and starts under load. From tests/audit: python3 -m promises.stores [SEED [TRIAL...]]

They are on the wall clock, each in namespaces of its own. An odd seed has keys, and every third two lanes.
Those whose names begin with `upgrade` need CORVANE_EARLIER.
"""
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time

from outside.etcd import Etcd
from outside.plant import CORVANE

from . import mutes, restores, retries, starts, upgrades
from .night import EARLIER
from .racks import AMPS, BOXES, CONTROLLERS, GRANDMASTERS, Racks, show_text, soon
from .venue import enter, now

FIRST = ("main", "mics", "side")
APPLY = ("show", "apply", "edited.toml", "--id", "edit")


def write_edits():
    for file, stream in ("edited", "extra"), ("other", "other"):
        pathlib.Path(f"{file}.toml").write_text(show_text((*FIRST, stream), [(stream, amp, 4) for amp in AMPS]))


def edited_file(racks):
    """A restart with an edited file changes nothing. The apply of that file then does, once, and keeps its answer."""
    racks.back_up("old")
    racks.says("B14", "acknowledged", "route", "add", "side:1-1", "amp-1:5", "--id", "early")
    for disk in racks.rng.sample(["empty", "old"], 2):
        racks.restart("control", disk=disk, file="edited.toml")
        racks.says("D29", "acknowledged", "route", "add", "side:1-1", "amp-1:5", "--id", "early")
        time.sleep(2)
        racks.hears("D46", "amp-1", 4, None)
    racks.restart("control", disk="empty", file="edited.toml")
    racks.says("D43", "acknowledged", *APPLY)
    racks.hears("D41", "amp-1", 4, "extra")
    racks.says("B14", "acknowledged", "route", "add", "side:1-1", "amp-2:4")
    for disk, file in ("old", "other.toml"), ("empty", "edited.toml"), ("empty", "other.toml"):
        racks.stop("amp-3")
        racks.restart("control", disk=disk, file=file)
        racks.says("D99", "unavailable", *(named := ("route", "add", "extra:1-1", "amp-1:6", "--id", f"{disk}-{file}")), wait=4)
        racks.says("D27", "acknowledged", *named[:-2])
        racks.start("amp-3", file=file)
        racks.says("D27", "acknowledged", *named)
        racks.says("D29", "acknowledged", *APPLY)
        time.sleep(2)
        racks.hears("D39", "amp-2", 4, "side")
        racks.hears("D43", "amp-3", 4, "extra")


def stores_in_turn(racks):
    """Each store hears only a part of the plant before it too is lost."""
    racks.back_up("old")
    racks.says("D33", "acknowledged", "scene", "save", "act", "--id", "save")
    racks.says("D43", "acknowledged", *APPLY)
    for _ in range(6):
        racks.cables("down", *(away := racks.rng.sample(BOXES, racks.rng.randint(1, 4))))
        racks.restart("control", disk=racks.rng.choice(["empty", "old"]), file=racks.rng.choice(["show.toml", "other.toml"]))
        racks.sleep(0.3, 4)
        racks.cables("up", *away)
    racks.says("D29", "acknowledged", *APPLY)
    racks.says("D29", "acknowledged", "scene", "save", "act", "--id", "save")
    scene = racks.http("GET", "/scenes/act")[1].get("routes", [])
    racks.expect("D33", {each["receiver"] for each in scene} == set(AMPS) and all(each["stream"] != "extra" for each in scene), f"{len(scene)} routes")
    for amp in AMPS:
        racks.hears("D43", amp, 4, "extra")


def late_copies(racks):
    """One copy was held up before it ever ran. Another was dropped with its store, and its client gave up."""
    racks.back_up("old")
    for disk in "empty", "old":
        racks.finish(racks.request("amp-2", 5, "main"))
        racks.stop("amp-1")
        held, dropped = racks.request("amp-2", 5, "side"), racks.request("amp-1", 5, "side")
        racks.expect("D28", racks.send(dropped) == "pending", dropped["reply"].get("reason"))
        racks.restart("control", disk=disk)
        racks.start("amp-1")
        for amp in AMPS[:2]:
            racks.finish(racks.request(amp, 5, "main"))
        words = [racks.send(each) for each in (held, dropped) * 2]
        racks.expect("D98", set(words) == {"unavailable"}, f"copies under a stale ticket: {words}")
        time.sleep(1.5)
        for amp in AMPS[:2]:
            racks.hears("D98", amp, 5, "main")
    racks.stop("amp-1")
    racks.send(waiting := racks.request("amp-1", 5, "side", ticketed=False))
    racks.back_up("waiting")
    racks.start("amp-1")
    racks.finish(waiting)
    racks.finish(racks.request("amp-1", 5, "main"))
    racks.restart("control", disk="waiting")
    racks.finish(waiting)
    time.sleep(2)
    racks.expect("D29", {word for word, *_ in waiting["words"]} == {"acknowledged"}, f"an old store's entry: {waiting['words']}")
    racks.hears("D30", "amp-1", 5, "main")


def two_stores(racks):
    """A laptop has a store of its own, and takes over on command. The other comes back: from a kill, a pause and a cut."""
    def leaders():
        return [host for host in CONTROLLERS if racks.http("GET", "/controller", at=[host])[1].get("leading")]

    def succeed(leader):
        other = [host for host in CONTROLLERS if host != leader]
        time.sleep(5)
        state = racks.http("GET", "/controller", at=other)[1]
        racks.expect("D102", state.get("awaits_command") and not state.get("leading"), f"with no command: {state}")
        racks.http("POST", "/controller/lead", at=other)
        time.sleep(3)
        state = racks.http("GET", "/controller", at=other)[1]
        racks.expect("D102", state.get("leading"), f"after the command: {state}")

    racks.stop("control")
    racks.start("laptop", name="control")
    racks.says("D43", "acknowledged", *APPLY, at="laptop")
    racks.start("control")
    for harm in "pause", "cut", "kill", "both", None:
        time.sleep(5)
        seen = leaders()
        racks.expect("D102", len(seen) == 1 and "duplicate" in racks.alarms(seen[0]), f"{seen} lead, with {[*map(racks.alarms, seen)]}")
        if harm == "pause":
            racks.running[seen[0]].send_signal(signal.SIGSTOP)
            succeed(seen[0])
            racks.running[seen[0]].send_signal(signal.SIGCONT)
        elif harm == "cut":
            racks.cables("down", seen[0])
            succeed(seen[0])
            racks.cables("up", seen[0])
        elif harm:
            racks.stop(*(hosts := CONTROLLERS if harm == "both" else seen[:1]))
            succeed(seen[0]) if harm == "kill" else time.sleep(4)
            for host in hosts:
                racks.start(host, name="control")
    racks.hears("D43", "amp-1", 4, "extra")


def keepers_off(racks):
    racks.stop(*GRANDMASTERS)
    time.sleep(3)
    racks.says("D100", "unavailable pending", *APPLY, wait=4)
    racks.restart("control")
    racks.says("D101", "acknowledged", "route", "add", "side:1-1", "amp-1:5")
    racks.says("D101", "unavailable", "route", "add", "mistyped", "amp-1:6", "--id", "typo", wait=3)
    racks.restart("control", disk="empty")
    racks.says("D101", "acknowledged", "route", "add", "main:1-1", "amp-1:5")
    racks.says("D100", "unavailable pending", *APPLY, wait=4)
    racks.hears("D100", "amp-1", 4, None)
    racks.says("D100", "acknowledged", "show", "apply", "other.toml", "--id", "forced", "--switched-off", "*", "--remove-routes")
    racks.hears("D41", "amp-1", 4, "other")
    racks.start(*GRANDMASTERS)
    racks.says("D26", "refused", "route", "add", "mistyped", "amp-1:6", "--id", "typo")
    racks.restart("control", disk="empty")
    racks.says("D29", "acknowledged", "show", "apply", "other.toml", "--id", "forced", "--switched-off", "*", "--remove-routes")
    racks.says("D29", "refused", "route", "add", "mistyped", "amp-1:6", "--id", "typo")
    racks.hears("D43", "amp-1", 4, "other")


def fork(racks):
    """Monday's apply misses one rack. On Tuesday an old store has only that rack, and the crew forces another apply."""
    racks.back_up("old")
    racks.stop("amp-3")
    pathlib.Path("edited.toml").write_text(show_text((*FIRST, "extra"), [("extra", "amp-1", 4)]))
    pathlib.Path("other.toml").write_text("time_zone_minutes = 60\n" + show_text())
    racks.says("D43", "acknowledged", *APPLY)
    racks.says("B14", "acknowledged", "route", "add", "extra:1-1", "amp-2:5")
    racks.stop("control", *BOXES[:-1])
    racks.start("amp-3")
    racks.start("control", disk="old")
    racks.says("D100", "acknowledged", "show", "apply", "other.toml", "--switched-off", "*", "--id", "forced")
    racks.start(*BOXES[:-1])
    racks.expect("D103", soon(lambda: "fork" in racks.alarms()), racks.alarms())
    racks.hears("D103", "amp-2", 5, "extra")
    racks.says("D104", "refused unavailable", "show", "keep", "--side", "amp-3")
    racks.says("D104", "acknowledged", "show", "keep")
    racks.expect("D104", soon(lambda: "fork" not in racks.alarms()), racks.alarms())
    racks.expect("D104", (aside := list(pathlib.Path().rglob("set-aside-*.toml"))), aside)
    racks.says("D29", "acknowledged", *APPLY)
    racks.says("D29", "acknowledged", "show", "apply", "other.toml", "--switched-off", "*", "--id", "forced")
    time.sleep(2)
    racks.hears("D104", "amp-1", 4, "extra")
    racks.hears("D104", "amp-2", 5, "extra")


def spare(racks):
    """The replaced box comes back, to a store that is lost or has never heard of its spare."""
    racks.says("B14", "acknowledged", "route", "add", "side:1-1", "amp-1:5", "--delay", 480)
    racks.back_up("old")
    racks.stop("amp-1")
    racks.start("spare", file=None)
    time.sleep(4)
    racks.says("D49", "acknowledged", "box", "replace", "amp-1", "spare", "--id", "replace")
    racks.hears("D49", "spare", 5, "side")
    racks.says("B14", "acknowledged", "route", "remove", "amp-1:5")
    racks.says("B14", "acknowledged", "route", "add", "main:1-1", "amp-1:5")
    racks.unjudged.append(("amp-1", now(), now() + 600))
    racks.stop("control", "spare")
    racks.start("amp-1")
    racks.start("control", disk=racks.rng.choice(["old", "empty"]))
    time.sleep(5)
    racks.start("spare", file=None)
    racks.says("D29", "acknowledged", "box", "replace", "amp-1", "spare", "--id", "replace")
    racks.hears("D49", "spare", 5, "main")
    time.sleep(2)
    delays = [each["delay_samples"] for each in racks.http("GET", "/routes")[1]["routes"] if (each["receiver"], each["output"]) == ("amp-1", 5)]
    racks.expect("D106", delays == [480], f"the output's delay is {delays}")
    late = [end for _, _, _, end in racks.stretches(racks.lives["amp-1"][-1]) if end > now() - 2]
    racks.expect("D50", not late, "the replaced box should be silent")
    racks.stop("amp-1")
    return {"spare": "amp-1"}


def blank_start(racks):
    """The store is lost, and for a while its controller has only an edited file and a blank grandmaster."""
    racks.says("B14", "acknowledged", "route", "add", "side:1-1", "amp-1:5")
    racks.unload()
    racks.stop("control", *BOXES)
    racks.start("control", "gm-1", disk="empty", file="edited.toml")
    time.sleep(4)
    racks.start(*BOXES[1:])
    racks.load()
    racks.hears("D46", "amp-1", 5, "side")
    racks.says("D46", "acknowledged", "route", "add", "main:1-1", "amp-1:5")
    racks.hears("D46", "amp-1", 4, None)


def half_a_request(racks):
    """A request reaches some of its receivers. The store is lost, and the others return one by one."""
    def interrupted(*command):
        racks.stop("amp-2", "amp-3")
        racks.says("D28", "pending", *command, wait=1)
        racks.restart("control", disk="empty")
        racks.says("D28", "pending unavailable", *command, wait=3)
        racks.start("amp-2")
        racks.command(*command, wait=3)
        racks.start("amp-3")
        return racks.command(*command)

    def is_acknowledged(*command):
        reply = interrupted(*command)
        racks.expect("D28", reply.get("outcome") == "acknowledged", f"{' '.join(command)}: {reply}")

    def save(name, amps, stream):
        routes = [{"receiver": amp, "output": output, "stream": each, "channels": 1} for amp in amps for output, each in ((1, "main"), (5, stream))]
        assert soon(lambda: racks.http("PUT", f"/scenes/{name}", {"id": f"save-{name}", "routes": routes})[0] == 200)

    racks.unload()
    for name, amps, stream in ("away", AMPS[1:], "side"), ("act", AMPS[:2], "main"):
        save(name, amps, stream)
        is_acknowledged("scene", "recall", name, "--id", f"recall-{name}")
        for amp in amps:
            racks.hears("D33", amp, 5, stream)
    racks.load()
    is_acknowledged("scene", "delete", "act", "--id", "delete")
    asked, saving = now(), interrupted("scene", "save", "all", "--id", "all")
    patched = {each["place"][0] for each in racks.requests if each["asked"] < now() and each["answered"] > asked}
    judge_half_a_save(racks.expect, saving, patched, racks.http("GET", "/scenes")[1]["scenes"])


def judge_half_a_save(expect, saving, patched, scenes):
    """The retry is superseded at a rack that missed the first try and has been patched since: it would save the later patch."""
    ends = {each["receiver"]: each["outcome"] for each in saving.get("receivers", ())}
    left_out = {amp for amp in patched - {"amp-1"} if ends.get(amp) == "superseded"}
    expect("D28", saving.get("outcome") == ("superseded" if left_out else "acknowledged"), f"scene save all: {saving}")
    expect("D21, D33", {each["name"]: each["receivers"] for each in scenes} == {"away": 2, "all": 3 - len(left_out)}, f"the scenes are {scenes}")


def reset(racks):
    """A rack that was away brings nothing back, even to an empty store. The new show has a stream with no input."""
    racks.says("B14", "acknowledged", "route", "add", "side:1-1", "amp-3:5")
    racks.says("D33", "acknowledged", "scene", "save", "act")
    racks.unload()
    racks.back_up("old", "amp-3")
    pathlib.Path("edited.toml").write_text(pathlib.Path("edited.toml").read_text().replace('wav = "extra.wav"', ""))
    racks.says("D105", "acknowledged", "show", "reset", "show.toml")
    racks.restart("amp-3", disk="old")
    racks.load()
    racks.hears("D105", "amp-3", 1, "main")
    racks.restart("control", disk="empty")
    racks.command(*APPLY, wait=3)
    racks.expect("D107", soon(lambda: "input" in racks.alarms()), racks.alarms())
    racks.hears("D107", "amp-1", 4, None)
    racks.hears("D105", "amp-3", 5, None)
    racks.expect("D105", not (scenes := racks.http("GET", "/scenes")[1]["scenes"]), f"the scenes are {scenes}")


def upgrade(racks):
    """The earlier build leaves its disks. The store is then lost, and a blank grandmaster is the first to be heard."""
    racks.says("B14", "acknowledged", "route", "add", "side:1-1", "amp-1:5", "--id", "early", "--delay", 480)
    if applied := racks.seed % 4 < 2:
        racks.says("D43", "acknowledged", *APPLY)
    racks.says("D33", "acknowledged", "scene", "save", "act", "--id", "save")
    racks.unload()
    racks.stop("control", *BOXES, how=signal.SIGINT)
    racks.program, file = CORVANE, "edited.toml" if applied else "show.toml"
    racks.start("control", "gm-1", disk="empty", file=file)
    time.sleep(4 * (racks.seed % 8 < 4))
    racks.start(*BOXES[1:], file=file)
    racks.load()
    racks.hears("D111", "amp-1", 5, "side")
    racks.hears("D111", "amp-1", 4, "extra" if applied else None)
    racks.says("D111", "acknowledged", "route", "add", "main:1-1", "amp-1:5")
    racks.says("D29", "acknowledged", "route", "add", "side:1-1", "amp-1:5", "--id", "early", "--delay", 480)
    racks.says("D29", "acknowledged", "scene", "save", "act", "--id", "save")
    racks.expect("D111", soon(lambda: "fork" not in racks.alarms()), racks.alarms())
    racks.says("D43", "acknowledged", "show", "apply", "other.toml", "--remove-routes")
    racks.hears("D30", "amp-1", 5, "main")
    racks.hears("D41", "amp-1", 4, "other")


TRIALS = {each.__name__: each for each in (edited_file, stores_in_turn, late_copies, two_stores, keepers_off, fork, spare, blank_start,
                                           half_a_request, reset, upgrade, *mutes.TRIALS, *restores.TRIALS, *retries.TRIALS, *starts.TRIALS,
                                           *upgrades.TRIALS)}


def inside(seed, name, folder):
    os.chdir(folder)
    racks = Racks(seed)
    racks.program = EARLIER if name.startswith("upgrade") else CORVANE
    racks.options = ["--nmos", "serve"] * name.startswith("upgrade_")
    if name.endswith("_on_etcd"):
        enter("control")
        racks.etcd = Etcd(pathlib.Path("etcd").resolve())
    write_edits()
    racks.open()
    racks.load()
    try:
        racks.judge(TRIALS[name](racks))
    finally:
        racks.unload()
    return bool(racks.broken)


def main(seed="1", *names):
    failed = False
    for name in names or [each for each in TRIALS if EARLIER or not each.startswith("upgrade")]:
        print(name, seed, folder := tempfile.mkdtemp(prefix=f"stores-{name}-{seed}-"), flush=True)
        if subprocess.run(["unshare", "-Urnmpf", "--mount-proc", "--kill-child", sys.executable, "-m", __spec__.name, seed, name, folder]).returncode:
            failed = True
        else:
            shutil.rmtree(folder)
    return failed


if __name__ == "__main__":
    sys.exit(inside(int(sys.argv[1]), *sys.argv[2:]) if os.getpid() == 1 else main(*sys.argv[1:]))
