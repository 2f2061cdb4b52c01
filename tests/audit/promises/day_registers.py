"""A show day's registers. Output 0 stands for the receiver itself, and each scene is a register that says whether it exists."""
import collections
import math

import numpy as np

from .day import BACKED, BACKUP, FIRST_PATCH
from .registers import Registers, Write
from .shows import OUTPUTS, RECEIVERS
from .truth import span

SETTINGS = {"muted": False, "gain_db": 0, "polarity": "normal", "locked": False}


class DayRegisters(Registers):
    def __init__(self, truth):
        self.truth, self.writes, marks = truth, collections.defaultdict(list), truth.record["marks"]
        self.by_id, self.heard = {each["id"]: each for each in truth.requests}, truth.run.latency / 1e9 + 0.025
        first = {(each["scene"], 0, "scene"): False for each in truth.requests if "scene" in each}
        for receiver in RECEIVERS:
            first[receiver, 0, "latency"] = truth.record["own_latencies"][0][receiver]
            for output in range(1, OUTPUTS + 1):
                fields = {"source": marks.get(FIRST_PATCH.get(output), 0), "backup": marks[BACKUP] * (output == BACKED), "delay": 0, "label": ""}
                first |= {(receiver, output, field): value for field, value in (fields | SETTINGS).items()}
        for key, value in first.items():
            self.writes[key].append(Write({value}, {"id": "file"}, -2, -2, -2))
        # What a recall does depends on the locks, and what a patch does to a backup depends on the source.
        for field in ("locked", "source", "backup", "delay", "muted", "gain_db", "polarity", "label", "latency", "scene"):
            for request in truth.requests:
                for receiver, output, values, certain in list(self.field_effects(request, field)):
                    write = self.dated(request, receiver, values)
                    write.sure = write.sure if certain else math.inf
                    # These are two steps, and only one has its place in the reply.
                    write.order *= request["kind"] not in ("restore", "import") or field not in ("label", "latency")
                    self.writes[receiver, output, field].append(write)

    def values(self, *place_and_time):
        return {value for each in self.possible(*place_and_time) for value in each.values}

    def field_effects(self, request, field):
        truth, during = self.truth, (request["asked"], request["answered"])
        for receiver, output, name, value in request.get("sets", ()):
            if name == field:
                yield receiver, output, {value}, True
            elif (name, field) == ("source", "backup"):
                others = [each for each in self.possible(receiver, output, name, *during) if each.request is not request]
                yield receiver, output, {0}, not any(value in each.values for each in others)
        if field == "scene" and "scene" in request:
            yield request["scene"], 0, {request["kind"] == "save"}, True
        if request["kind"] == "restore":
            taken = truth.earliest(request["backup"]["sent"]), truth.latest(request["backup"]["got"])
            for key in (key for key in self.writes if key[2] == field):
                saved = self.values(*key, *taken)
                yield *key[:2], saved, field != "muted" or saved == {True} or not self.may_be_muted_during(request, *key[:2])
        for route in self.by_id[request["save"]]["routes"] if "save" in request else ():
            meant = {"source": truth.record["marks"][route["stream"]], "backup": truth.record["marks"].get(route.get("backup"), 0),
                     "delay": None if request["body"]["keep_delays"] else route.get("delay_samples")}
            if meant.get(field) is not None:
                begin = min(self.dated(request, route["receiver"], set()).earliest, during[1])
                locks = self.values(route["receiver"], route["output"], "locked", begin, during[1])
                if False in locks:
                    yield route["receiver"], route["output"], {meant[field]}, True not in locks

    def may_be_muted_during(self, restore, receiver, output):
        """A restore lifts no mute that was given after it began, and leaves its mutes to one that began later."""
        return any(other is not restore and other["asked"] < restore["answered"] and other["answered"] > restore["asked"]
                   and (other["kind"] == "restore" or (receiver, output, "muted", True) in map(tuple, other.get("sets", ())))
                   for other in self.truth.requests)

    def timeline(self, receiver, output, field):
        """For each value, the milliseconds in which the register may hold it."""
        allowed, writes = collections.defaultdict(lambda: np.zeros(self.truth.length, bool)), self.writes[receiver, output, field]
        for write in writes:
            end = min([write.latest] + [new.sure for new in writes if self.replaced(write, new)])
            for value in write.values if max(0, write.earliest) <= end and write.earliest < math.inf else ():
                allowed[value][span(write.earliest - 0.002, end)] = True
        return allowed
