"""Judges a live night: the clients' own record stands in for the controller's, and what they were shown is checked."""
import collections
import json

from .clocks import LOCKED, judge_clocks, ticks
from .crew import FINAL
from .history import Request, effects, recorded_requests, key_of
from .listen import judge_listen
from .manners import judge_last_words
from .patch import judge_patch
from .run import MS, S, Run
from .sound import judge_sound

STATUS_AGE = 1100 * MS


def new_record():
    return {key: [] for key in ("requests", "statuses", "listings", "store_outages", "store_losses", "trespasses")}


def as_edit(run, edit):
    stream = next((s for s, each in enumerate(run.streams) if each["name"] == edit.get("stream")), 0)
    return (edit.get("action", "add"), run.place[edit["receiver"]], edit["output"] - 1, edit.get("channels", 0), stream,
            edit.get("first_channel", 1) - 1, edit.get("delay_samples", 0))


def as_request(run, entry, zero, restarted):
    body, path = entry["body"], entry["path"].split("/")
    posted = "recall" if path[-1] == "recall" else "patch"
    deed = {"PUT": "save-routes", "DELETE": "delete"}.get(entry["method"], posted)
    edits = [as_edit(run, edit) for edit in body.get("edits", body.get("routes", []))]
    request = Request(body["id"], deed, entry["asked"] - zero, (path + [None])[2], edits)
    # Its client may have run out of time to ask again. The roll call's word then binds, unless a restart came first.
    rolled = [entry["roll"]] if not restarted and "roll" in entry and entry["roll"][1]["outcome"] in FINAL else []
    for t, reply in (entry["replies"] + rolled)[:1]:
        request.answered, request.outcome = t - zero, reply["outcome"]
        request.order, request.stamp = reply["order"], reply["at_sample"]
        request.late = {run.place[each["receiver"]]: each["late"] for each in reply["receivers"]}
    if request.outcome == "refused" and any(reply["outcome"] != "refused" for _, reply in entry["replies"]):
        # Sent again, it was a new request. judge_last_words asks whether the store had the right to forget it.
        request.outcome, request.answered = "superseded", entry["replies"][-1][0] - zero
    return request


def judge_statuses(run, clocks, statuses):
    """`corvane status` may be a second old, and no more."""
    for status in statuses:
        now = status["running_s"] * S
        for node in status["nodes"]:
            if (node.get("clock") or {}).get("state") == "locked" and node["power"] == "on":
                run.figures["locks_claimed"] += 1
                n, lately = run.place[node["name"]], ticks(now - STATUS_AGE, now + 100 * MS)
                if not (clocks.state[n, lately] == LOCKED).any():
                    run.breaks("claims", f"status shows {node['name']} locked at {now / S:.3f} s")


def judge_listings(run, patch, listings, zero):
    """A route that is listed as acknowledged has not been replaced by an acknowledged change."""
    for asked, answered, routes in listings:
        for route in (route for route in routes if route["standing"] == "acknowledged"):
            run.figures["routes_listed"] += 1
            for key, value, _ in effects([as_edit(run, route)]):
                if not any(w.value == value and w.may <= answered - zero and asked - zero < w.until
                           for w in patch.writes[key]):
                    run.breaks("claims",
                               f"a stale route to {route['receiver']}:{route['output']} is listed as acknowledged "
                                         f"at {(asked - zero) / S:.3f} s")


def by_output(routes):
    """What feeds each output, since one route may play in parts. Counted, so that an output fed twice shows."""
    return collections.Counter((n, output + i, stream, first + i, delay)
                               for n, output, channels, stream, first, delay in routes for i in range(max(channels, 1)))


def judge_the_end(run, patch, requests, record):
    """In the healed plant, the listed patch is the one that plays, and the scenes are those saved and not deleted."""
    listed = by_output(as_edit(run, route)[1:] for route in record["last_routes"] or ())
    playing = by_output((n, s.output, s.channels, s.stream, s.first_channel, s.delay)
                        for n in run.role("device") for s in run.lives[n][-1].stints if not s.stopped)
    for only, feeds in (("listed", listed - playing), ("played", playing - listed)):
        for n, output, stream, channel, delay in feeds:
            run.breaks("claims", f"at the end, {run.streams[stream]['name']}:{channel + 1} on "
                                 f"{run.name(n)}:{output + 1}, delayed by {delay}, is {only} only")
    for route in (route for route in record["last_routes"] or () if route["standing"] != "acknowledged"):
        run.breaks("claims",
                   f"at the end, {route['receiver']}:{route['output']} is {route['standing']}: {route['reason']}")
    for what in ("routes", "scenes"):
        if record.get(f"morning_{what}", record[f"last_{what}"]) != record[f"last_{what}"]:
            run.breaks("keep", f"the {what} differ after the whole plant has restarted on its disks")
    scenes = {scene["name"]: scene for scene in record["last_scenes"] or ()}
    for name, save in patch.scenes.items():
        deletions = [r for r in requests if r.deed == "delete" and r.scene == name]
        whole = [edit for edit in save.edits if not patch.lost[edit[1]]]
        if save.promised() and not deletions and scenes.get(name, {"routes": 0})["routes"] < len(whole):
            run.breaks("keep", f"the scene {name}, saved at {save.answered / S:.3f} s, has lost routes")
        if any(r.promised() for r in deletions) and name in scenes and len(whole) == len(save.edits):
            run.breaks("keep", f"the deleted scene {name} is back")


def last_words(run, entries, zero):
    """What each client was told. A word dates from when a controller first gave it, since its client may ask for it late."""
    given = collections.defaultdict(list)
    for life in (life for n in run.role("controller") for life in run.lives[n]):
        for t, key, order, outcome, *_ in life.said["reply"]:
            given[key, order, outcome] += [t + zero] * (order != 0)
    for entry in entries:
        words = [(t, reply["outcome"]) for t, reply in entry["replies"]]
        for told, reply in entry["replies"][:1]:
            same = given[key_of(entry["body"]["id"]), reply["order"], reply["outcome"]]
            words[0] = min([told] + [t for t in same if entry["asked"] < t]), reply["outcome"]
        # A refusal that no other moment could have granted need not be kept.
        if words and "roll" in entry and (words[0][1], entry["roll"][1]["outcome"]) != ("refused", "forgotten"):
            words.append((entry["roll"][0], entry["roll"][1]["outcome"]))
        yield entry["body"]["id"], [(t - zero, outcome) for t, outcome in words]


def judge_recorded_requests(run, requests):
    """`corvane check` knows only the controllers' record. It must hold what clients sent, and nothing that nobody sent."""
    recorded = {int(request.name): request for request in recorded_requests(run)}
    for request in requests:
        seen = recorded.pop(key_of(request.name), None)
        if request.order and not seen:
            run.breaks("evidence", f"{request.name} was accepted, and no controller has a record of it")
        elif seen and seen.edits and request.deed == "patch":
            run.figures["requests_compared"] += 1
            if list(effects(seen.edits)) != list(effects(request.edits)):
                run.breaks("evidence", f"{request.name} asked for {request.edits}, and the controller has {seen.edits}")
    for request in recorded.values():
        run.breaks("evidence", f"a controller has a request at {request.asked / S:.3f} s that no client sent")


def judge_trespasses(run, replies):
    run.figures["trespasses"] += len(replies)
    for reply in (reply for reply in replies if "outcome" in reply):
        run.breaks("keys", f"a patch without an operator's token is {reply['outcome']}")


def judge(folder, plant):
    run, record = Run(folder), json.loads((folder / "clients.json").read_text())
    zero, clocks = record.get("zero", run.measured["began_unix"]), judge_clocks(run)
    requests = [as_request(run, entry, zero, "morning_routes" in record) for entry in record["requests"]]
    patch = judge_patch(run, clocks, judge_sound(run), requests,
                        store_losses=[t - zero for t in record["store_losses"]],
                        store_outages=[(begin - zero, end - zero) for begin, end in record["store_outages"]])
    judge_last_words(run, patch, dict(last_words(run, record["requests"], zero)))
    judge_recorded_requests(run, requests)
    judge_trespasses(run, record["trespasses"])
    judge_listen(run, plant)
    judge_statuses(run, clocks, record["statuses"])
    judge_listings(run, patch, record["listings"], zero)
    judge_the_end(run, patch, requests, record)
    return run
