"""Retries and lists after a lost store, while those who could remember a request are off."""
import time

from .racks import AMPS, GRANDMASTERS, LATENCY, MARKS, SILENT, soon
from .venue import now


def patch(racks, name, stream, amps, **more):
    edits = [{"action": "add", "receiver": amp, "output": 5, "stream": stream, "channels": 1} for amp in amps]
    return racks.http("POST", "/routes?wait_ms=500", {"id": name, "edits": edits, **more})[1]


def ends(racks, *request, **more):
    return soon(lambda: (word := patch(racks, *request, **more).get("outcome")) not in (None, "pending", "unavailable") and word, 30)


def waits(racks, outcome, off, *request):
    """For 7 s a copy with no ticket is `unavailable`, and names who is off, unless somebody remembers its `outcome`."""
    replies, until = [], now() + 7
    while now() < until:
        replies.append(patch(racks, *request))
        time.sleep(0.2)
    words = {each.get("outcome") for each in replies} - {None}
    is_told = replies[-1].get("outcome") == outcome or off in replies[-1].get("reason", "")
    racks.expect("D99", words <= {"unavailable", outcome} and is_told, f"copies are {words}: {replies[-1].get('reason')}")


def retry_unheard(racks):
    """Only a rack that is off remembers the request. Then the same holds of a refusal, whose cause has gone."""
    racks.back_up("old")
    for disk in "empty", "old":
        first, refused = (f"first-{disk}", "side", AMPS[:1]), (f"refused-{disk}", "extra", AMPS[1:2])
        words = [ends(racks, *first), ends(racks, f"later-{disk}", "main", AMPS[:2]), ends(racks, *refused)]
        racks.expect("D26", words == ["acknowledged", "acknowledged", "refused"], words)
        racks.does("show apply edited.toml")
        time.sleep(LATENCY + 0.5)
        began = now()
        racks.stop("amp-1")
        racks.restart("control", disk=disk)
        waits(racks, "acknowledged", "amp-1", *first)
        routes, health = (racks.http("GET", path)[1] for path in ("/routes", "/health"))
        racks.expect("N86", "amp-1" in routes.get("unheard", []), f"the list names {routes.get('unheard')}")
        racks.expect("D55", health.get("verdict") != "protected", f"the verdict is {health.get('verdict')}")
        racks.command("output", "mute", "amp-3:1", "--id", f"mute-{disk}", wait=0.5)
        racks.expect("D140", racks.plays("amp-3", 1, None, 2), "a mute under an id does not wait")
        racks.stop(*GRANDMASTERS, "amp-2")
        racks.restart("control", disk=disk)
        racks.start("amp-1")
        waits(racks, "refused", "amp-2", *refused)
        racks.start(*GRANDMASTERS, "amp-2")
        racks.expect("D29", (words := [ends(racks, *first), ends(racks, *refused)]) == ["acknowledged", "refused"], words)
        racks.plays("amp-2", 5, "main")
        time.sleep(LATENCY + 1)
        heard = {amp: racks.states(amp, 5, began) for amp in AMPS[:2]}
        racks.expect("D30", all(set(each) - {SILENT} == {(MARKS["main"], 0)} for each in heard.values()), f"the later patch should play: {heard}")
        racks.does("show apply show.toml --remove-routes", "output unmute amp-3:1")
    racks.unjudged.append(("amp-3", 0, now()))  # The ramps of its mutes have no marks.


def retry_overtaken(racks):
    """A request reaches one of its two racks. After the store is lost, its retry must not undo a later patch of the other."""
    racks.stop("amp-2")
    racks.expect("D28", (word := patch(racks, "half", "side", AMPS[:2], ticket=racks.ticket).get("outcome")) == "pending", word)
    racks.hears("D28", "amp-1", 5, "side")
    racks.restart("control", disk="empty")
    racks.start("amp-2")
    racks.does("route add main:1-1 amp-1:5", "route add main:1-1 amp-2:5")
    time.sleep(LATENCY + 0.5)
    began, words = now(), [ends(racks, "half", "side", AMPS[:2])]
    racks.restart("control", disk="empty")
    words.append(ends(racks, "half", "side", AMPS[:2]))
    time.sleep(LATENCY + 1)
    racks.expect("D29", words == ["superseded"] * 2, words)
    heard = [racks.states(amp, 5, began) for amp in AMPS[:2]]
    racks.expect("D99", heard == [[(MARKS["main"], 0)]] * 2, f"the later patches should play: {heard}")


TRIALS = retry_unheard, retry_overtaken
