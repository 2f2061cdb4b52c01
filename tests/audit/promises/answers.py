"""Judges what clients were told: last words, listings, the verdict, and the state in which the night ended."""
import collections
import itertools
import json
import math

from outside.crew import FINAL
from outside.run import AUDIO, S

from .registers import SILENCE
from .shows import MONO, OUTPUTS, RECEIVERS, SENDERS, WIDE, first_name
from .truth import span

HTTP = {"acknowledged": {200}, "pending": {202}, "unprotected": {207}, "superseded": {409}, "refused": {404, 409, 422},
        "unavailable": {307, 503}}
EXIT = {"acknowledged": {0}, "pending": {1}, "unprotected": {3}, "superseded": {1}, "refused": {2}, "unavailable": {1}}
LEAST_NOTICE = 0.2  # for a withdrawal


def named(request):
    return f"{request['id']} ({request['kind']}, asked at {request['asked']:.2f})"


class Answers:
    def __init__(self, truth, registers):
        self.truth, self.registers = truth, registers
        self.cut = {(sender, receiver): [truth.leg_down(sender, receiver, leg, lambda f: f.severs(AUDIO))
                                         for leg in (0, 1)]
                    for sender, receiver in itertools.product(SENDERS, RECEIVERS)}

    def judge_words(self, request):
        truth, outcome = self.truth, request["outcome"]
        truth.figures[f"{request['kind']} {outcome}"] += 1
        for each in request["replies"]:
            codes = (EXIT if request["method"] == "command" else HTTP).get(each["reply"].get("outcome"))
            if codes and each["code"] not in codes or each["code"] in (400, 500):
                truth.breaks("D61", f"{named(request)} has the code {each['code']} for {each['reply']}")
        if not outcome and request["kind"] not in ("order", "activation"):
            truth.breaks("D28", f"{named(request)} never ends: {request['replies'][-1]['reply'].get('reason')}")
        later = [each for each in request["replies"] if each["sent"] >= request["answered"] and each["word"] in FINAL]
        for each in [each for each in later if each["word"] != outcome][:1]:
            reasons = [reply.get("reason") or reply.get("error") for reply in (request["last"], each["reply"])]
            truth.breaks("D29", f"{outcome} becomes {each['word']}: {named(request)} at {each['got']:.2f}, {reasons}")
        if outcome == "acknowledged" and request["body"].get("emergency"):
            truth.breaks("D31", f"{named(request)} is an emergency, and acknowledged")
        withdrawn = self.registers.by_id.get(request.get("withdraws"), {})
        if outcome == "acknowledged" == withdrawn.get("outcome"):
            truth.breaks("D36", f"{named(withdrawn)} is acknowledged, and so is its withdrawal")

    def judge_acknowledgement(self, request):
        truth, during = self.truth, span(request["asked"], request["answered"])
        for edit in (edit for edit in request["edits"] if "stream" in edit):
            marks = truth.meanings(edit, request["asked"], request["answered"])
            pairs = [(truth.record["senders"][truth.streams[mark]], first_name(edit["receiver"])) for mark in marks]
            if not marks or edit["output"] > OUTPUTS:
                truth.breaks("D26", f"{named(request)} is acknowledged, and there is no {edit}")
            elif all((self.cut[pair][0] | self.cut[pair][1] | ~truth.running(pair[0]))[during].all() for pair in pairs):
                truth.breaks("B14", f"{named(request)} is acknowledged, and {pairs} never had both networks")

    def came_too_late(self, request):
        """Whether a receiver may have switched before it could be told of this withdrawal."""
        armed = self.registers.by_id.get(request.get("withdraws"), {})
        due = self.truth.due(armed, armed["at_sample"]) if "at_sample" in armed else math.inf
        return due <= request["answered"] and (due <= request["replies"][0]["got"] + LEAST_NOTICE
                                               or self.truth.disturbed(request["asked"], due))

    def was_lost_before(self, edit, apply):
        """An apply leaves an edit that its store has lost, and then ends as superseded."""
        return (edit.get("kind") not in (None, "apply") and edit["outcome"] != "refused" and edit["asked"] <= apply["asked"]
                and self.truth.store_lost(edit["asked"], apply["answered"]))

    def judge_supersession(self, request):
        """Something else must have touched one of its outputs, or taken it back. A withdrawal must have come too late."""
        truth, begin, end = self.truth, request["asked"], request["answered"]
        if self.came_too_late(request):
            return
        places = {key[:2] for key, writes in self.registers.writes.items() if any(w.request is request for w in writes)}
        others = [each.request for key, writes in self.registers.writes.items() if key[:2] in places for each in writes]
        if request["kind"] == "apply" and any(self.was_lost_before(each, request) for each in others):
            return
        others += truth.applies + [each for each in truth.requests if each.get("withdraws") == request["id"]]
        if not any(each is not request and each.get("asked", end + 1) <= end and each["answered"] >= begin
                   and each["outcome"] != "refused" for each in others) and request["kind"] not in ("save", "delete"):
            truth.breaks("D27", f"{named(request)} is superseded by nothing: {request['last'].get('reason')}")

    def judge_consent(self, request):
        guest, new = self.truth.record["guests"][request["version"] - 1:request["version"] + 1]
        for receiver, output in itertools.product(RECEIVERS, MONO + WIDE) if guest and guest != new else ():
            writes = self.registers.possible(receiver, output, "source", request["asked"], request["answered"])
            first = not any(each["version"] == request["version"] and each["asked"] < request["asked"]
                            for each in self.truth.applies)
            if first and all(self.truth.streams.get(mark) == guest for each in writes for mark in each.values):
                self.truth.breaks("D42", f"{named(request)} removes {receiver}:{output}, {writes}, without consent")

    def judge_orders(self):
        truth = self.truth
        given = collections.Counter(each["body"]["order"] for each in truth.requests if each["kind"] == "order")
        for n, lives in truth.run.lives.items():
            obeyed = collections.Counter(order for life in lives for _, order in life.said["obeyed"])
            for order in obeyed - given:
                truth.breaks("D19",
                             f"{truth.run.name(n)} obeys {order} {obeyed[order]} times, for {given[order]} orders")

    def lost_while_pending(self, receiver, output, begin, end):
        """A listing shows what is pending too, and a lost store can still turn that into a refusal."""
        return [each for each in self.registers.writes[receiver, output, "source"]
                if each.request.get("outcome") == "refused" and each.request["asked"] <= end and begin <= each.request["answered"]
                and self.truth.store_lost(each.request["asked"], each.request["answered"])]

    def judge_listing(self, read, whole=False):
        """A route that is listed as acknowledged is the live one, and a receiver that has one lacks none."""
        truth, when, listed = self.truth, (read["sent"], read["got"]), {}
        for route in read["reply"]["routes"]:
            for i in range(route["channels"]):
                listed[first_name(route["receiver"]), route["output"] + i] = route, truth.meanings(route, *when, i)
        known = {receiver for (receiver, _), (route, _) in listed.items() if route["standing"] == "acknowledged"}
        for receiver, output in itertools.product(RECEIVERS if whole else sorted(known), range(1, OUTPUTS + 1)):
            route, marks = listed.get((receiver, output), ({"standing": "acknowledged"}, {SILENCE}))
            writes = self.registers.possible(receiver, output, "source", *when)
            if route["standing"] != "acknowledged" or (receiver, output) not in listed:
                writes += self.lost_while_pending(receiver, output, *when)
            if (whole or route["standing"] == "acknowledged") and not any(
                    marks & each.values or SILENCE in marks and self.registers.may_be_empty(each, when[1])
                                                                          for each in writes):
                return f"at {when[1]:.2f} {receiver}:{output} is listed as {marks}, and may be {writes}"
        return None

    def judge_show(self, read):
        names = {each["name"] for each in read["reply"]["devices"] + read["reply"]["streams"]}
        versions = self.truth.versions(read["sent"], read["got"])
        if not any(names == set(self.truth.record["names"][version].values()) for version in versions):
            return f"at {read['got']:.2f} the show is none of {versions}: {sorted(names)}"
        return None

    def lists_its_file(self, read):
        """Whether a controller that lost its store 5 s ago or more lists, unconfirmed, a file that it may have."""
        names = {each["name"] for each in read["reply"]["devices"] + read["reply"]["streams"]}
        files = [self.truth.record["names"][version] for version in self.truth.versions(0, read["got"])]
        return (read["reply"].get("confirmed") is False and self.truth.store_lost(read["sent"], read["got"] - 5)
                and any(names == set(file.values()) for file in files))

    def judge_verdict(self, read):
        health, before = read["reply"], span(read["sent"] - 2.5, read["got"])
        if health["verdict"] == "failing" and not (health["routes"]["failing"] or health["alarms"]):
            self.truth.breaks("D55", f"at {read['got']:.2f} it is failing, with no failing route and no alarm")
        started = [max((life.on / S for life in self.truth.run.lives[n] if life.on / S <= read["sent"]), default=0)
                   for n in self.truth.run.role("controller")]
        for receiver in RECEIVERS if health["verdict"] == "protected" else ():
            if not self.truth.running(receiver)[span(min(started), read["got"])].any():
                return f"at {read['got']:.2f} it is protected, and {receiver} has been off since the controller started"
        for pair, legs in self.cut.items() if health["verdict"] == "protected" else ():
            if any(down[before].all() for down in [*legs, *(~self.truth.running(end) for end in pair)]):
                return f"at {read['got']:.2f} it is protected, and {pair} has lacked a network or an end for 2.5 s"
        return None

    def judge_reads(self):
        judges = {"/routes": ("D58", self.judge_listing), "/show": ("D46", self.judge_show),
                  "/health": ("D55", self.judge_verdict)}
        for read in self.truth.record["reads"]:
            if read["code"] == 200 and read["path"] in judges:
                self.truth.figures["reads"] += 1
                promise, judge = judges[read["path"]]
                if wrong := judge(read):
                    self.truth.breaks(promise, wrong, "L49" if promise == "D46" and self.lists_its_file(read) else None)

    def judge_the_end(self):
        truth, last = self.truth, self.truth.record["last"]
        for path in (path for path in last if last[path]["code"] != 200):
            truth.breaks("D33" if "scenes/" in path else "D28", f"at the end {path} gives {last[path]['reply']}")
        last = {path: read for path, read in last.items() if read["code"] == 200}
        if "/routes" in last and (wrong := self.judge_listing(last["/routes"], whole=True)):
            truth.breaks("B15", wrong)
        for name, save in truth.record["scenes"].items():
            saved = {place: marks for place, marks in self.registers.scene(save).items() if marks != {SILENCE}}
            routes = last.get(f"/scenes/{name}", {"reply": {}})["reply"].get("routes")
            kept = {(first_name(each["receiver"]), each["output"]): truth.meanings(each, truth.end, truth.end)
                    for each in routes or []}
            wrong = {place for place in saved | kept if not saved.get(place, set()) & kept.get(place, set())
                     and not any("guest" in truth.streams[mark] for mark in saved.get(place, ()))}
            if wrong and routes is not None:
                truth.breaks("D33", f"{name}, saved by {save}, differs at {sorted(wrong)}")
        listed = {each["name"] for each in last.get("/scenes", {"reply": {"scenes": []}})["reply"]["scenes"]}
        for each in truth.requests:
            if each["outcome"] == "acknowledged" and each.get("deletes") in listed:
                truth.breaks("D21", f"{named(each)} deleted {each['deletes']}, which is back")
        if changes := "/armed" in last and last["/armed"]["reply"]["changes"]:
            truth.breaks("D38", f"still armed at the end: {changes}")
        keys, changes = last.get("/keys", {}).get("reply", {}), len(truth.record["key_changes"])
        if changes and keys.get("oldest_accepted") != 1 + changes:
            truth.breaks("D52", f"after {changes} changes: {keys}")

    def judge_the_morning(self):
        def kept(path, reply):
            listed = reply.get({"/scenes": "scenes", "/show": "streams"}.get(path, "routes"), [])
            return sorted(json.dumps(each | {"standing": 0, "reason": 0}, sort_keys=True) for each in listed)

        for path, read in self.truth.record.get("morning", {}).items():
            if path.startswith(("/routes", "/scenes", "/show")):
                self.truth.figures["mornings"] = 1
                evening = self.truth.record["last"][path]["reply"]
                if kept(path, read["reply"]) != kept(path, evening):
                    self.truth.breaks("D71", f"{path} is {read['reply']} next morning, and was {evening}")

    def judge_probes(self):
        allowed = {"D61": {400}, "D45": {409}, "diff": {200}, "D30": {404, 409, 422}, "D64": {403, 421},
                   "D65": {400, 404, 405, 413, 414, 422, 431, 501}}
        for probe in (each for each in self.truth.record["probes"] if each["code"] not in (0, 307, 503)):
            self.truth.figures["probes"] += 1
            if probe["code"] not in allowed[probe["promise"]] and probe["reply"].get("order") != 0:
                self.truth.breaks(probe["promise"],
                                  f"a probe at {probe['got']:.2f} gets {probe['code']} {probe['reply']}")

    def judge_show_log(self):
        """Every gap that a device reported is in some controller's log, unless a power cut took it."""
        truth, logged = self.truth, collections.defaultdict(set)
        joined = collections.defaultdict(set)
        for line in (line for path in truth.folder.glob("*.jsonl") for line in path.read_text().splitlines()):
            if '"gap"' in line and line.endswith("}") and line.count("{") == 1:
                gap = json.loads(line)
                output = first_name(gap["device"]), gap["output"]
                if "last_packet" in gap:
                    joined[output].add((gap["first_packet"], gap["last_packet"], gap["packets"], gap["cause"]))
                else:
                    logged[output].update(range(gap["first_packet"], gap["first_packet"] + gap["packets"]))
        for receiver in RECEIVERS if logged or joined else ():
            gaps = [gap for life in truth.lives(receiver) if not life.said["renumbered"] for gap in life.said["gap"]]
            for (_, output), entries in (each for each in joined.items() if each[0][0] == receiver):
                for first, last, packets, cause in entries:
                    # An entry stands for the gaps in its range only if it counts all their packets.
                    missed = [packet for gap in gaps if gap[1] + 1 == output and gap[5] == cause
                              for packet in range(max(first, gap[3]), min(last + 1, gap[3] + gap[4]))]
                    if len(set(missed)) <= packets:
                        logged[receiver, output].update(missed)
                    if packets > len(missed) and not any(life.said["renumbered"] for life in truth.lives(receiver)):
                        truth.breaks("D59", f"the show log counts {packets} packets at {receiver}, which missed {len(missed)}")
            lost = [gap[0] / S for gap in gaps if gap[3] not in logged[receiver, gap[1] + 1]
                    and gap[0] / S < truth.end - 2]
            truth.figures["gap_reports"] += len(gaps)
            for t in lost:
                cut = not truth.running(receiver)[span(t, t + 0.35)].all()
                log_lost = not truth.clocks.running[truth.run.role("controller"), span(t - 5, t + 8)].all() or truth.store_lost(t, truth.end)
                truth.breaks("D59", f"the show log lacks {receiver}'s gap of {t:.3f}", "L7" if cut else "L38" if log_lost else None)

    def judge(self):
        for request in self.truth.requests:
            self.judge_words(request)
            if request["outcome"] == "acknowledged":
                self.judge_acknowledgement(request)
            if request["outcome"] == "superseded":
                self.judge_supersession(request)
            if request["outcome"] == "acknowledged" and request["kind"] == "apply" and not request["consent"]:
                self.judge_consent(request)
        for episode in (each for each in self.truth.episodes if each["stuck"]):
            self.truth.breaks("B13",
                              f"20 s after the {episode['kind']} of {episode['begin']:.2f}, some device is not reconciled")
        self.judge_orders()
        self.judge_reads()
        self.judge_probes()
        self.judge_show_log()
        self.judge_the_end()
        self.judge_the_morning()
