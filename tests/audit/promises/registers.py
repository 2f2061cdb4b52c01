"""Each output is two registers, a source and a delay. Requests write them, and the recorded sound reads them."""
import collections
import dataclasses
import math

from .shows import AMPS, DELAYS, FILE_OUTPUT, OUTPUTS, RECEIVERS, STEADY, first_name

SILENCE = 0


@dataclasses.dataclass
class Write:
    """It may be heard from `earliest` to `latest`. From `sure` on, it has replaced those that were `done` before it."""
    values: set
    request: dict
    earliest: float
    done: float
    sure: float = math.inf
    latest: float = math.inf
    order: int = 0

    def __repr__(self):
        return f"{self.request['id']}={'|'.join(map(str, sorted(self.values)))}"


def at_receiver(request, receiver):
    return next((each for each in request["last"].get("receivers", []) if first_name(each["receiver"]) == receiver), {})


class Registers:
    def __init__(self, truth):
        self.truth, self.writes = truth, collections.defaultdict(list)
        self.by_id = {each["id"]: each for each in truth.requests}
        self.heard = truth.run.latency / 1e9 + 0.025
        for receiver in RECEIVERS:
            for output in range(1, OUTPUTS + 1):
                mark = truth.record["marks"].get(STEADY.get(output), SILENCE)
                for field, value in ("source", mark), ("delay", 0):
                    self.writes[receiver, output, field].append(Write({value}, {"id": "file"}, -2, -2, -2))
        for request in truth.requests:
            for receiver, output, field, values in self.effects(request):
                self.writes[receiver, output, field].append(self.dated(request, receiver, values))
        self.let_armed_swaps_miss()
        for request in (each for each in truth.requests if each["kind"] == "activation"):
            self.let_activation_change_nothing(request)

    def effects(self, request):
        truth, asked = self.truth, (request["asked"], request["answered"])
        for edit in request["edits"]:
            for i in range(edit.get("channels", 1)):
                place = first_name(edit["receiver"]), edit["output"] + i
                if edit["action"] != "delay":
                    yield *place, "source", {SILENCE} if edit["action"] == "remove" else truth.meanings(edit, *asked, i)
                if request["kind"] == "activation":  # It keeps whatever delay its first output had.
                    yield *place, "delay", set(DELAYS)
                if "delay_samples" in edit:
                    yield *place, "delay", {edit["delay_samples"]}
        if request["kind"] == "recall" and "save" in request:
            for place, marks in self.scene(request["save"]).items():
                yield *place, "source", marks
            for route in (each for each in self.by_id[request["save"]]["routes"] if "delay_samples" in each):
                yield first_name(route["receiver"]), route["output"], "delay", {route["delay_samples"]}
        guests = truth.record["guests"]
        if request["kind"] == "apply" and guests[request["version"]] != guests[request["version"] - 1]:
            for amp in AMPS:
                yield amp, FILE_OUTPUT, "source", {truth.record["marks"].get(guests[request["version"]], SILENCE)}

    def scene(self, save_id):
        save = self.by_id[save_id]
        patch = {(first_name(route["receiver"]), output): {SILENCE}
                 for route in save["routes"] for output in range(1, OUTPUTS + 1)}
        return patch | {(first_name(route["receiver"]), route["output"]):
                        self.truth.meanings(route, save["asked"], save["answered"]) for route in save["routes"]}

    def dated(self, request, receiver, values):
        truth, own, answered = self.truth, at_receiver(request, receiver), request["answered"]
        write = Write(values, request, request["asked"], answered)
        proved = {request["outcome"], own.get("outcome")} & {"acknowledged", "unprotected"}
        if request["kind"] == "apply":
            write.earliest = min([write.earliest] + [each["asked"] for each in truth.applies
                                                     if each["version"] == request["version"]])
        elif "at_sample" in request:
            write.earliest = truth.due(request, request["at_sample"])
        elif not truth.store_lost(request["asked"], answered):
            write.order = request["last"].get("order", 0)
        if proved:
            write.sure = answered + self.heard
        if proved and "at_sample" in request and not own.get("late") and not truth.disturbed(request["asked"],
                                                                                             answered):
            write.done, write.sure = write.earliest + 0.005, write.earliest + self.heard
        withdrawals = [each for each in truth.requests
                       if each.get("withdraws") == request["id"] and each["outcome"] == "acknowledged"]
        if request["outcome"] == "refused" or answered < write.earliest:
            write.latest = -1
        elif withdrawals:
            late = any(at_receiver(each, receiver).get("late") for each in withdrawals)
            write.latest = withdrawals[0]["answered"] + self.heard if late else -1
        return write

    def let_armed_swaps_miss(self):
        """A swap that was armed finds nothing to swap if its route has gone meanwhile."""
        for (receiver, output, field), writes in self.writes.items():
            for write in writes:
                swaps = [edit for edit in write.request.get("edits", []) if edit["action"] == "swap"
                         and (first_name(edit["receiver"]), edit["output"]) == (receiver, output)]
                if swaps and "at_sample" in write.request and any(
                        self.may_be_empty(each, write.done) for each in
                        self.possible(receiver, output, field, write.earliest - 0.01, write.done)):
                    write.values = write.values | {SILENCE}

    def let_activation_change_nothing(self, request):
        """An output that has the stream already keeps the channels that the crew gave it."""
        edit, streams = request["edits"][0], self.truth.streams
        there = self.possible(first_name(edit["receiver"]), edit["output"], "source", request["asked"], request["answered"])
        wanted = {streams[mark] for mark in self.truth.meanings(edit, request["asked"], request["answered"])}
        if any(streams.get(mark) in wanted for each in there if each.request is not request for mark in each.values):
            for write in (each for writes in self.writes.values() for each in writes if each.request is request):
                write.sure = math.inf
            self.let_activation_end_the_last(request)

    def let_activation_end_the_last(self, request):
        """The crew's channels may be fewer than an earlier activation's. The rest of that ends, and no route of the crew's does."""
        edit = request["edits"][0]
        for output in range(edit["output"] + 1, edit["output"] + edit["channels"]):
            before = self.possible(first_name(edit["receiver"]), output, "source", request["asked"], request["answered"])
            if any(each.request.get("kind") == "activation" and each.request is not request for each in before):
                for write in (each for each in before if each.request is request):
                    write.values = write.values | {SILENCE}

    def may_be_empty(self, write, t):
        """An apply that removes a guest's stream removes its routes."""
        guests = self.truth.record["guests"]
        streams = {self.truth.streams.get(mark) for mark in write.values}
        return SILENCE in write.values or any(
            stream in guests and guests.index(stream) < each["version"] and guests[each["version"]] != stream
            for each in self.truth.applies if each["asked"] <= t for stream in streams)

    def replaced(self, old, new):
        by_log = 0 < old.order < new.order and not self.truth.store_lost(
            min(old.earliest, new.earliest), max(old.done, new.done))
        return old is not new and (old.done < new.earliest or by_log)

    def possible(self, receiver, output, field, t, until=None):
        writes = [each for each in self.writes[receiver, output, field]
                  if each.earliest <= (until or t) and t <= each.latest]
        sure = sorted((each for each in writes if each.sure <= t), key=lambda each: each.earliest)[-4:]
        return [each for each in writes if not any(self.replaced(each, new) for new in sure)]

    def moments(self, receiver, output, begin, end):
        """The times in between at which what is possible changes, and both ends."""
        edges = {t for field in ("source", "delay") for each in self.writes[receiver, output, field]
                 for t in (each.earliest, each.sure, each.latest + 1e-6)}
        edges |= {each["answered"] + self.heard + 1e-6 for each in self.truth.applies}
        return sorted({begin, end} | {t for t in edges if begin < t < end})
