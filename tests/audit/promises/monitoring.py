"""Judges what the API says beside the routes: ages, alarms, armed changes, spares, the export, the log, and its form."""
import functools
import tomllib

import jsonschema
import yaml
from outside.clocks import lasted
from outside.plant import ROOT
from outside.run import TIMING

from .shows import ZONES, first_name
from .truth import span

BREAKS = {"cable-cut", "switch-down", "path-down", "zone-down", "node-lost"}


@functools.cache
def validator(path):
    spec = yaml.safe_load((ROOT / "docs/openapi.yaml").read_text())
    schema = ({"$ref": "#/components/schemas/Reply"} if path == "reply" else
              spec["paths"]["/api/v1" + path]["get"]["responses"]["200"]["content"]["application/json"]["schema"])
    return jsonschema.Draft202012Validator(schema | {"components": spec["components"]})


class Monitoring:
    def __init__(self, truth, answers):
        self.truth, self.answers = truth, answers
        self.away = {name: lasted(~truth.running(name)) for name in ZONES}
        self.control_away = truth.control_away("amp-1")

    def judge_ages(self, read):
        for device in read["reply"]["devices"]:
            away, age = self.away[first_name(device["name"])][span(read["sent"], read["got"])].min(), device["heard_ms_ago"]
            if age is not None and age < away - 150:
                return f"at {read['got']:.2f} {device['name']} has been away for {away} ms, and was heard {age} ms ago"
        return None

    def judge_alarms(self, read):
        """A trunk that is cut has an alarm within 2.5 s, and a break that ended 3 s ago has none that stands."""
        truth, standing = self.truth, [each for each in read["reply"]["alarms"] if not each["clearing"]]
        if truth.disturbed(read["sent"] - 5, read["got"]):
            return None
        for k, link in enumerate(truth.run.links):
            if truth.clocks.under([k], lambda f: f.severs(TIMING))[span(read["sent"] - 2.5, read["got"])].all() and not standing:
                return f"at {read['got']:.2f} {link['name']} has been cut for 2.5 s, with no alarm"
        calm = not any(each["begin"] < read["got"] and read["sent"] < each["end"] + 1.8 for each in truth.episodes)
        if calm and (stale := [each["title"] for each in standing if each["cause"] in BREAKS]):
            return f"at {read['got']:.2f} all has been mended for 3 s, and {stale} stands"
        return None

    def judge_armed(self, read):
        truth, listed = self.truth, {each["id"] for each in read["reply"]["changes"]}
        withdrawn = {each["withdraws"] for each in truth.requests if "withdraws" in each and each["asked"] <= read["got"]}
        for each in (each for each in truth.requests if "at_sample" in each and each["id"] not in listed | withdrawn):
            armed = any(reply["got"] < read["sent"] and "it is armed" in (reply["reply"].get("reason") or "")
                        for reply in each["replies"])
            if (armed and each["outcome"] == "acknowledged" and read["got"] + 0.1 < truth.due(each, each["at_sample"])
                    and not truth.disturbed(read["sent"], read["got"])):
                return f"at {read['got']:.2f} {each['id']} is armed, and not listed"
        return None

    def judge_boxes(self, read):
        if not self.control_away[span(read["sent"] - 1.5, read["got"])].any() and not read["reply"]["boxes"]:
            return f"at {read['got']:.2f} a spare has had power for 1.2 s, and is not listed"
        return None

    def judge_export(self, read):
        """A route that gives no `channels` takes the rest of its stream."""
        routes = [{"receiver": each["to"], "first_channel": 1, "channels": 5 - each.get("first_channel", 1), "standing": "acknowledged", **each}
                  for each in tomllib.loads(read["reply"]["text"]).get("route", [])]
        return self.answers.judge_listing(read | {"reply": {"routes": routes}}, whole=True)

    def judge_form(self, path, reply):
        self.truth.figures["answers_validated"] += 1
        if error := next(validator(path).iter_errors(reply), None):
            self.truth.breaks("D61", f"{path} does not fit openapi.yaml at {error.json_path}: {error.message[:200]}")

    def judge_log(self):
        """Since the store was last lost, the log has each acknowledged request, as acknowledged."""
        truth, log = self.truth, self.truth.record["last"]["/log?limit=10000"]
        logged = {each["id"]: each["outcome"] for each in log["reply"].get("entries", [])}
        for each in (each for each in truth.requests if each["outcome"] == "acknowledged" and each["kind"] != "order"):
            if logged and not truth.store_lost(each["asked"], truth.end) and each["answered"] < log["sent"]:
                if logged.get(each.get("known_as", each["id"])) != "acknowledged":
                    truth.breaks("D59", f"{each['id']} was acknowledged, and the log has {logged.get(each['id'])}")

    def judge(self):
        truth = self.truth
        judges = {"/status": ("D57", self.judge_ages), "/health": ("D56", self.judge_alarms), "/armed": ("D38", self.judge_armed),
                  "/boxes": ("D48", self.judge_boxes), "/export": ("D58", self.judge_export)}
        for n, read in enumerate(each for each in truth.record["reads"] if each["code"] == 200):
            if read["path"] in judges:
                promise, judge = judges[read["path"]]
                truth.figures[f"reads of {read['path']}"] += 1
                if wrong := judge(read):
                    truth.breaks(promise, wrong)
            if n % 11 == 0 and read["path"] != "/export":
                self.judge_form(read["path"], read["reply"])
        for each in (each for each in truth.requests if each["last"].get("outcome") and each["kind"] != "order"):
            if each["method"] != "command":
                self.judge_form("reply", each["last"])
        for leak in truth.record["leaks"]:
            truth.breaks("D54", f"a key is in {leak}")
        self.judge_log()
