"""Mutes while the controller is at long work. The show has 1,500 more racks, which are off, so that its edits take a while."""
import collections
import itertools
import pathlib
import time

from outside.crew import FINAL
from outside.edited_shows import block

from .racks import AMPS, LOADED, MARKS, SILENT, show_text, soon
from .venue import now

MUTED, MAIN = 4, (MARKS["main"], 0)
OFF = ("--switched-off", "*", "--remove-routes")


def grow(racks):
    racks.ticketed = LOADED  # A request with no ticket would wait for the racks that are off.
    for file, streams in ("large", ()), ("larger", ("extra",)):
        text = show_text(("main", "mics", "side", *streams), [("main", amp, MUTED) for amp in AMPS])
        pathlib.Path(f"{file}.toml").write_text(text + block("device", name="off-{1..1500}", kind="amplifier", outputs=6))
    racks.says("D43", "acknowledged", "show", "apply", "large.toml", *OFF, wait=60)
    for amp in AMPS:
        racks.hears("D41", amp, MUTED, "main")


def beside_applies(racks, work):
    job, words = racks.pool.submit(work), collections.Counter()
    for file in itertools.takewhile(lambda _: not job.done(), itertools.cycle(["larger.toml", "large.toml"])):
        words[racks.command("show", "apply", file, *OFF).get("outcome")] += 1
    racks.expect("D43", set(words) == {"acknowledged"}, f"the applies meanwhile ended {dict(words)}")
    return job.result()


def mute(racks, name, receiver, is_muted=True):
    body = {"id": name, "ticket": racks.ticket, "edits": [{"receiver": receiver, "output": MUTED, "channels": 1, "muted": is_muted}]}
    reply = racks.http("POST", "/outputs?wait_ms=500", body)[1]
    racks.ticket = reply.get("ticket", racks.ticket)
    return reply.get("outcome")


def ends(racks, *request):
    return soon(lambda: (word := mute(racks, *request)) in FINAL and word, 60)


def mutes_in_turn(racks):
    """Each answer must be true of the sound, also when the controller is killed amid its work."""
    def toggle():
        wrong, words = [], set()
        for turn in range(40):
            amp, is_muted = AMPS[turn // 2 % 3], turn % 2 == 0
            if turn % 10 == 5 + turn // 10:
                mute(racks, f"turn-{turn}", amp, is_muted)
                racks.restart("control")
            words.add(ends(racks, f"turn-{turn}", amp, is_muted))
            told = now()
            time.sleep(0.5)
            held = soon(lambda: racks.states(amp, MUTED, told + 0.05))
            wrong += [(turn, amp, held)] * (held != [SILENT if is_muted else MAIN])
        racks.expect("D140, D141", not wrong and words == {"acknowledged"}, f"40 mutes and unmutes ended {words}, and were heard wrongly in {wrong}")

    grow(racks)
    beside_applies(racks, toggle)


def copies_change_nothing(racks, amp, name, receiver, outcome):
    began = now()
    words = beside_applies(racks, lambda: {ends(racks, name, receiver) for _ in range(400) if not time.sleep(0.01)})
    time.sleep(6)
    heard = racks.states(amp, MUTED, began)
    racks.expect("D26, D30", words == {outcome} and heard == [MAIN], f"copies of {name} ended {words}, and {amp} played {heard}")


def mutes_again(racks):
    """An id that is used again for another rack. Then a copy of a mute whose pattern has come to take in one more."""
    grow(racks)
    racks.expect("D141", [ends(racks, "first", "amp-1"), ends(racks, "lift", "amp-1", False)] == ["acknowledged"] * 2, "a mute, and its unmute")
    time.sleep(1)
    copies_change_nothing(racks, "amp-1", "first", "amp-1", "acknowledged")
    copies_change_nothing(racks, "amp-2", "first", "amp-2", "refused")
    large = pathlib.Path("large.toml").read_text()
    pathlib.Path("renamed.toml").write_text(large.replace('"amp-3"', '"far"').replace('name = "far"', 'name = "far"\nwas = "amp-3"'))
    for file in "large", "larger":
        path = pathlib.Path(f"{file}.toml")
        path.write_text(path.read_text().replace('name = "amp-3"', 'name = "amp-3"\nwas = "far"'))
    racks.unload()
    racks.says("D40", "acknowledged", "show", "apply", "renamed.toml", *OFF)
    racks.expect("D141", [ends(racks, "all", "amp-*"), ends(racks, "lift-all", "amp-*", False)] == ["acknowledged"] * 2, "the same, by a pattern")
    racks.says("D40", "acknowledged", "show", "apply", "large.toml", *OFF)
    racks.load()
    copies_change_nothing(racks, "amp-3", "all", "amp-*", "acknowledged")


def mutes_of_thousands(racks):
    """Its list of receivers is packed. After the store is lost, a retry reaches the rack that missed it, and undoes no later unmute."""
    grow(racks)
    racks.unload()
    racks.back_up("old")
    for disk in "empty", "old":
        racks.cables("down", "amp-3")
        soon(lambda: mute(racks, disk, "*-*") == "pending")
        for amp in AMPS[:2]:
            racks.hears("D140", amp, MUTED, None)
        racks.expect("D141", ends(racks, f"lift-{disk}", "amp-1", False) == "acknowledged", "a later unmute")
        racks.hears("D141", "amp-1", MUTED, "main")
        racks.restart("control", disk=disk)
        racks.restart("amp-2", disk="kept")
        racks.cables("up", "amp-3")
        began = now()
        time.sleep(4)
        words = {mute(racks, disk, "*-*") for _ in range(10) if not time.sleep(0.3)}
        racks.expect("D28", "pending" in words and not words & set(FINAL), f"its retries were {words}")
        for amp in AMPS[1:]:
            racks.hears("D30", amp, MUTED, None)
        racks.expect("D22", (heard := racks.states("amp-1", MUTED, began)) == [MAIN], f"amp-1 played {heard}")
        racks.expect("D141", ends(racks, f"clear-{disk}", "amp-*", False) == "acknowledged", "an unmute of the three")
        for amp in AMPS:
            racks.hears("D141", amp, MUTED, "main")
    racks.load()


TRIALS = (mutes_in_turn, mutes_again, mutes_of_thousands)
