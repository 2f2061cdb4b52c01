"""Runs nights, judges them, sets our verdict beside `corvane check`'s, and adds up the figures."""
import collections
import concurrent.futures
import json
import os
import shutil

from . import claims, live, simulated

WORST = ("clock_spread_ns", "alignment_ns", "largest_step_ns", "host_stall_ms")


def findings(run, report):
    lines = [f"  {promise} ({len(found)}): {what}" for promise, found in run.violations.items() for what in found[:3]]
    lines += [f"  corvane check, {promise}: {json.dumps(found)[:400]}"
              for promise, found in report["violations"].items()]
    for figure in ("clock_spread_ns", "largest_step_ns"):
        if run.figures[figure] > (report[figure] or 0) + 5:
            lines.append(f"  corvane check gives {figure} as {report[figure]}, and it was {run.figures[figure]}")
    if run.figures["avoidable_gaps"] and report["host_stall_ms"]:
        lines.append(f"  the host stalled for {report['host_stall_ms']:.0f} ms, which excuses nothing")
    return lines


def in_words(figures):
    return ", ".join(f"{key} {value:,}" for key, value in sorted(figures.items()))


def night(world, show, seed, out):
    """Runs and judges one night. Its folder is kept only if either checker finds fault."""
    folder = out / f"{world}-{show}-{seed}"
    shutil.rmtree(folder, ignore_errors=True)
    if world == "sim":
        run = simulated.judge(folder, simulated.rehearse(show, seed, folder))
    else:
        run = claims.judge(folder, live.drive(show, seed, folder, restores=world == "restore", installed=world == "installed"))
    if world == "restore":
        live.check_again(folder, run.measured["began_unix"])
    report = json.loads((folder / "report.json").read_text())
    lines = findings(run, report)
    if not lines:
        shutil.rmtree(folder)
    elif "listen" not in run.violations:
        shutil.rmtree(folder / "listen")
    run.figures.update(f"nights_that_broke_{promise}" for promise in run.violations)
    run.figures.update(["nights_that_corvane_check_failed"] * bool(report["violations"]))
    return f"{world} {show} {seed}", lines, {**run.figures, "host_stall_ms": round(report["host_stall_ms"] or 0)}


def audit(nights, out):
    """Sim nights side by side, and then live ones alone. Returns how many failed."""
    totals, failed = collections.defaultdict(collections.Counter), 0
    for world in dict.fromkeys(each[0] for each in nights):
        workers = min(8, len(os.sched_getaffinity(0))) if world == "sim" else 1
        with concurrent.futures.ProcessPoolExecutor(workers) as pool:
            for future in [pool.submit(night, *each, out) for each in nights if each[0] == world]:
                name, lines, figures = future.result()
                print(f"{name}: {'BROKEN' if lines else 'held'}", *lines, sep="\n", flush=True)
                failed += bool(lines)
                for key, value in figures.items():
                    totals[world][key] = max(totals[world][key], value) if key in WORST else totals[world][key] + value
    for world, figures in totals.items():
        print(f"{world}: {in_words(figures)}")
    print(f"{failed} of {len(nights)} nights broke a promise" + (f"; see {out}" if failed else ""))
    return failed
