"""Racks that start on their own, old and empty disks, with and without a controller. Every sample of each life is judged."""
import pathlib
import time

from .racks import AMPS, BOXES, GRANDMASTERS, MARKS, SILENT, show_text
from .venue import now

SIDE, MAIN = (MARKS["side"], 0), (MARKS["main"], 0)
# What each change leaves on outputs 4 and 5, which both played `side` on the old disk.
CHANGES = {"output mute amp-1:4": (SILENT, SIDE), "route add main:1-1 amp-1:4": (MAIN, SIDE), "route remove amp-1:5": (SIDE, SILENT),
           "output gain amp-1:5 -12": (SIDE, (MARKS["side"], -12))}
BEFORE = "output unmute amp-1:4", "output gain amp-1:5 0", "route add side:1-1 amp-1:4", "route add side:1-1 amp-1:5"


def is_silent(racks, promise, what, amps=AMPS[:1]):
    time.sleep(7)
    heard = {(amp, output): states for amp in amps for output in range(1, 7) if set(states := racks.states(amp, output)) - {SILENT}}
    racks.expect(promise, not heard, f"{what} should be silent: {heard}")


def plays_only(racks, promise, what, owed):
    racks.plays("amp-1", 1, "main", 30)
    time.sleep(1)
    heard = [racks.states("amp-1", output) for output in (4, 5)]
    racks.expect(promise, all(states[-1:] == [state] and set(states) <= {state, SILENT} for states, state in zip(heard, owed)),
                 f"{what} should play only {owed}: {heard}")


def comes_back(racks, what, *hosts):
    racks.stop(*hosts)
    racks.start(*hosts)
    began = now()
    racks.plays("amp-1", 1, "main", 30)
    racks.expect("D7", now() - began < 5, f"{what} plays after {now() - began:.1f} s")


def start_old_disk(racks):
    """The disk lacks one change. In some rounds the keepers have restarted since, or only one of them is on."""
    for n, (change, owed) in enumerate(racks.rng.sample(list(CHANGES.items()), len(CHANGES))):
        racks.does(*BEFORE)
        racks.back_up(f"old-{n}", "amp-1")
        racks.does(change)
        racks.restart("amp-1", disk=f"old-{n}")
        plays_only(racks, "D32", f"with a controller, a disk from before `{change}`", owed)
        racks.stop("control", "amp-1")
        racks.restart(*[GRANDMASTERS, ["desk"], [*GRANDMASTERS, "desk"], []][n])
        racks.stop(*(off := GRANDMASTERS[1:] * (n == 3)))
        racks.start("amp-1", disk=f"old-{n}")
        is_silent(racks, "D32", "with none, it")
        racks.start("control", *off)
        plays_only(racks, "D21", "then it", owed)


def start_own_disk(racks):
    """The controller dies amid six clients' patches. A rack restarts, and then all do."""
    racks.does(*BEFORE, "output mute amp-1:4")
    for _ in range(3):
        racks.sleep(1, 2)
        racks.stop("control")
        comes_back(racks, "a rack on its own disk", "amp-1")
        plays_only(racks, "B16", "it", (SILENT, SIDE))
        comes_back(racks, "the whole plant", *BOXES)
        plays_only(racks, "B16", "it", (SILENT, SIDE))
        racks.start("control")
        racks.does("route add side:1-1 amp-1:5")


def start_empty_disk(racks):
    """One disk is empty, and then all are. The file routes output 1, which the crew has muted at amp-2."""
    racks.unjudged.append(("amp-2", now(), now() + 600))  # The ramp of its mute has no mark.
    racks.does(*BEFORE, "output mute amp-1:4", "output mute amp-2:1")
    racks.restart("amp-1", disk="empty")
    plays_only(racks, "D32", "with a controller, an empty disk", (SILENT, SIDE))
    for hosts in AMPS[:2], BOXES:
        racks.stop("control", *hosts)
        racks.start(*hosts, disk="empty")
        is_silent(racks, "D32", f"with none, and {len(hosts)} empty disks, each", AMPS[:2])
        racks.start("control")
        plays_only(racks, "D21", "then amp-1", (SILENT, SIDE))
        racks.expect("D141", set(states := racks.states("amp-2", 1)) <= {SILENT}, f"the muted output played {states}")
    racks.does("output unmute amp-2:1")


def start_after_an_apply(racks):
    """A rack is off while the latency changes, and returns with no controller to a plant that has restarted. It must not echo."""
    pathlib.Path("edited.toml").write_text(show_text().replace('name = "amp-1"\n', 'name = "amp-1"\nlatency = "300ms"\n'))
    racks.does(*BEFORE)
    racks.stop("amp-1")
    racks.says("D43", "pending", "show", "apply", "edited.toml", "--switched-off", "amp-1", wait=3)
    time.sleep(1)
    racks.stop("control", *BOXES[:3], *AMPS[1:])
    racks.start(*BOXES)
    is_silent(racks, "D44", "a rack that missed its latency")
    racks.hears("B16", "amp-2", 1, "main")
    racks.start("control")
    plays_only(racks, "D21", "then it", (SIDE, SIDE))


TRIALS = start_old_disk, start_own_disk, start_empty_disk, start_after_an_apply
