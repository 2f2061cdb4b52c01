"""Judges what a show day's clients were told of locks, settings, labels, latencies and scenes."""
from .answers import Answers, named
from .day import FIRST_PATCH
from .day_registers import SETTINGS
from .shows import RECEIVERS


class DayAnswers(Answers):
    def judge_words(self, request):
        super().judge_words(request)
        during, outcome = (request["asked"], request["answered"]), request["outcome"]
        edits = [each for each in request.get("sets", ()) if each[2] in ("source", "backup", "delay", "gain_db", "polarity")]
        edits += [(request["body"]["receiver"], request["body"]["output"], "source", None)] if request["kind"] == "tone" else []
        locks = [self.registers.values(*each[:2], "locked", *during) for each in edits]
        for (*key, value), locked in zip(edits, locks):
            changes = not any(value in each.values for each in self.registers.possible(*key, *during) if each.request is not request)
            if outcome == "acknowledged" and locked == {True} and changes:
                self.truth.breaks("D142", f"{named(request)} is acknowledged, and {key} is locked")
        if outcome == "refused" and "is locked" in request["last"].get("reason", "") and request["kind"] != "tone":
            self.truth.figures["refusals by a lock"] += 1
            if not any(True in each for each in locks):
                self.truth.breaks("D142", f"{named(request)} is refused, and nothing is locked: {request['last'].get('reason')}")
        elif outcome == "refused" and request["kind"] in ("mute", "set", "label", "import"):
            self.truth.breaks("D26", f"{named(request)} is refused: {request['last']}")

    def judge_supersession(self, request):
        """A revert is superseded if its first source is missing, and a tone if its time runs out on the way.

        After a lost store, so is a retry that a lock stops: its first try may have run.
        """
        during = request["asked"], request["answered"]
        is_stopped = self.truth.store_lost(*during) and any(True in self.registers.values(*each[:2], "locked", *during)
                                                            for each in request.get("sets", ()) if each[2] != "muted")
        if request["kind"] not in ("revert", "tone") and not is_stopped:
            super().judge_supersession(request)

    def listed(self, path, reply, whole):
        """What a listing says, as (receiver, output, field, value)."""
        if path == "/outputs":
            return [(each["receiver"], each["output"], field, each[field]) for each in reply["outputs"] for field in SETTINGS
                    if whole or each["standing"] == "confirmed"]
        if path == "/labels":
            labels = {(each["name"], each["number"]): each["text"] for each in reply["labels"]}
            return [(name, output, "label", labels.get((name, output), "")) for name in RECEIVERS for output in FIRST_PATCH]
        if path == "/latency":
            return [(each["name"], 0, "latency", each["latency_ms"]) for each in reply["receivers"] if each["name"] in RECEIVERS]
        if path == "/scenes" and whole:
            return [(*key, key[0] in {each["name"] for each in reply["scenes"]}) for key in self.registers.writes if key[2] == "scene"]
        marks = self.truth.record["marks"]
        return [(each["receiver"], each["output"] + i, field, value) for each in (reply["routes"] if path == "/routes" and whole else ())
                for i in range(each["channels"]) for field, value in
                [("delay", each["delay_samples"]), ("backup", marks[each["backup"]] + each["backup_first_channel"] - 1 + i if "backup" in each else 0)]]

    def is_unconfirmed(self, read):
        return read["reply"].get("confirmed") is False and self.truth.store_lost(read["sent"], read["got"])

    def judge_reads(self):
        super().judge_reads()
        record, end = self.truth.record, {"sent": self.truth.end, "got": self.truth.end}
        reads = [("a listing", each) for each in record["reads"]] + [("the last listing", each) for each in record["last"].values()]
        reads += [("the morning's listing", each | end) for each in record.get("morning", {}).values()]
        for which, read in (each for each in reads if each[1]["code"] == 200):
            whole = which != "a listing"
            for *key, value in self.listed(read["path"], read["reply"], whole):
                if value not in self.registers.values(*key, read["sent"], read["got"]):
                    self.truth.breaks("D21" if whole else "D58", f"at {read['got']:.2f} {which} gives {key} as {value!r}, "
                                      f"and it may be {self.registers.possible(*key, read['sent'], read['got'])}",
                                      "L49" if not whole and self.is_unconfirmed(read) else None)
