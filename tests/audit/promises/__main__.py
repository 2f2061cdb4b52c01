"""Plays nights and judges them. From tests/audit: python3 -m promises all, or STORE MIX SEED..."""
import argparse
import collections
import concurrent.futures
import json
import pathlib
import shutil
import sys
import traceback

from outside.plant import ROOT, corvane
from outside.run import MS

from .answers import Answers
from .clock_night import ClockNight
from .day import Day, NativeDay
from .day_answers import DayAnswers
from .day_registers import DayRegisters
from .day_sound import DaySound
from .faults import MIXES
from .installed import InstalledDay, InstalledNight
from .monitoring import Monitoring
from .native import NativeNight
from .night import Night
from .registers import Registers
from .sound import Sound
from .timing import judge_timing
from .truth import Truth
from .venue import VenueNight
from .venue_judge import VenueJudge

ONLY_ADMITTED_BREACHES = 3
WORST = ("clock_spread_ns", "echo_ms")
NIGHTS = {"sqlite": Night, "etcd": Night, "native": NativeNight, "clocks": ClockNight, "clocks-sim": ClockNight,
          "venue": VenueNight, "day-sqlite": Day, "day-etcd": Day, "day-native": NativeDay,
          "installed-sqlite": InstalledNight, "installed-etcd": InstalledNight,
          "installed-day-sqlite": InstalledDay, "installed-day-etcd": InstalledDay}


def judge_rig(folder):
    truth = Truth(folder)
    if "own_latencies" in truth.record:
        truth.run.latency = max(ms for own in truth.record["own_latencies"] for ms in own.values()) * MS
        registers = DayRegisters(truth)
        DaySound(truth, registers).judge()
        DayAnswers(truth, registers).judge()
    else:
        registers = Registers(truth)
        Sound(truth, registers).judge()
        if truth.requests:
            answers = Answers(truth, registers)
            answers.judge()
            Monitoring(truth, answers).judge()
    judge_timing(truth)
    if events := truth.etcd_faults():
        (folder / "etcd-faults.toml").write_text(events)
        checked = corvane("check", folder, "--faults", folder / "etcd-faults.toml")
        assert checked.returncode in (0, 1), checked.stderr
    truth.figures.update(requests=len(truth.requests), faults=sum(len(each["events"]) for each in truth.episodes),
                         key_changes=len(truth.record["key_changes"]))
    return truth


def judge(folder):
    truth = VenueJudge(folder).judge() if (folder / "venue.json").exists() else judge_rig(folder)
    truth.figures.update(f"episodes of {each['kind']}" for each in truth.episodes)
    theirs = {"all": "it gave no verdict"}
    if (folder / "report.json").exists():
        violations = json.loads((folder / "report.json").read_text())["violations"]
        theirs = {name: found["first"][0] for name, found in violations.items() if truth.counts(name, found["first"][0]["at_s"])}
    verdict = {"findings": truth.findings, "figures": truth.figures, "check": theirs}
    (folder / "verdict.json").write_text(json.dumps(verdict, indent=1))
    return verdict


def play(store, mix, seed, asked):
    folder = asked.out.resolve() / f"{store}-{mix}-{seed}"
    try:
        if not asked.judge_only:
            shutil.rmtree(folder, ignore_errors=True)
            NIGHTS[store](store.removeprefix("installed-").removeprefix("day-"), mix, seed, folder).drive()
        verdict = judge(folder)
        if not asked.keep and not verdict["check"] and all(limit for _, limit, _ in verdict["findings"]):
            for bulky in ("listen", "disks", "etcd", "show", *folder.glob("life-*")):
                shutil.rmtree(folder / bulky, ignore_errors=True)
        return folder, verdict
    except Exception:
        return folder, {"findings": [("not judged", None, traceback.format_exc()[-900:])], "figures": {}, "check": {}}


def tell(folder, verdict, every):
    """Breaches that a limit admits are only counted, unless `every` one is wanted."""
    found = collections.defaultdict(list)
    for promise, limit, what in verdict["findings"]:
        found[promise, limit].append(what)
    admitted = [f"{promise} by {limit} ({len(cases)})" for (promise, limit), cases in found.items() if limit]
    print(f"{folder.name}: {verdict['figures'].get('requests', 0)} requests, {verdict['figures'].get('faults')} faults."
          f" Admitted: {', '.join(admitted) or 'nothing'}")
    for (promise, limit), cases in found.items():
        for case in cases[:3] if every or not limit else ():
            print(f"  {promise} {limit or ''}({len(cases)}): {case}"[:1000])
    for name, first in verdict["check"].items():
        print(f"  corvane check, {name}: {first}")
    sys.stdout.flush()
    return found


def main():
    parser = argparse.ArgumentParser(prog="promises", description=__doc__)
    parser.add_argument("store", choices=[*NIGHTS, "all"], help="installed, native and venue are on the wall clock")
    parser.add_argument("mix", nargs="?", choices=MIXES, default="mixed", help="which faults")
    parser.add_argument("seeds", nargs="*", type=int, default=[1, 2, 3, 4])
    parser.add_argument("--out", type=pathlib.Path, default=ROOT / "out/promises")
    parser.add_argument("--jobs", type=int, default=4, help="a night takes a core, and about 90 s")
    parser.add_argument("--keep", action="store_true",
                        help="keep each night's sound, 400 MB, even if the limits admit it")
    parser.add_argument("--judge-only", action="store_true", help="judge the nights that were kept in --out again")
    parser.add_argument("--every", action="store_true", help="also show the breaches that the documents admit")
    asked = parser.parse_args()
    kinds = [(asked.store, asked.mix)]
    if asked.store == "all":
        kinds = [("sqlite", "routes"), ("sqlite", "time"), ("sqlite", "mixed"), ("sqlite", "pairs"), ("etcd", "routes"),
                 ("sqlite", "known"), ("clocks", "mixed")]
    nights, totals = collections.Counter(), collections.Counter()
    with concurrent.futures.ProcessPoolExecutor(asked.jobs) as pool:
        for job in [pool.submit(play, *kind, seed, asked) for seed in asked.seeds for kind in kinds]:
            folder, verdict = job.result()
            nights.update(f"{promise} {limit or 'beyond the limits'}" for promise,
                          limit in tell(folder, verdict, asked.every))
            nights.update(["`corvane check` beyond the limits"] * bool(verdict["check"]))
            for name, value in verdict["figures"].items():
                totals[name] = max(totals[name], value) if name in WORST else totals[name] + value
    print("Nights that broke each promise:", dict(sorted(nights.items())), "\nIn all:", dict(sorted(totals.items())))
    if any(name.endswith("beyond the limits") for name in nights):
        return 1
    return ONLY_ADMITTED_BREACHES if nights else 0


if __name__ == "__main__":
    sys.exit(main())
