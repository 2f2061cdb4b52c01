#!/usr/bin/python3
"""trace.py TRACE RUN N: a run's figures, and the N worst moments in the trace of trace.patch."""
import collections
import json
import re
import sys

import numpy as np

report = json.load(open(sys.argv[2] + "/report.json"))
needed, missed = report["latency_needed_ms"], report["missed_deadlines_s"]
print("seed", report["seed"], "%.2f/%.2f/%.2f/%.1f" % tuple(needed[k] for k in ("p50", "p99", "p99_99", "max")),
      "stall %.1f cores %.1f gaps %d/%dM lost %d" % (report["host_stall_ms"], report["cores"], report["avoidable_gaps"],
                                                     report["packets_played"] / 1e6, report["datagrams_lost"]),
      *("%s%d@%.2f" % (k, v["count"], v["first"][0]["at_s"]) for k, v in report["violations"].items()))
kinds = [("wanted", "i8"), ("began", "i8"), ("ended", "i8"), ("core", "i4"), ("kind", "i4"), ("name", "S32")]
rows = np.memmap(sys.argv[1], kinds, "r")
rows = np.array(rows[1:rows[0]["wanted"] + 1])
rows = rows[(rows["wanted"] > 6e8) & (rows["wanted"] < report["duration_s"] * 1e9) & (rows["ended"] - rows["wanted"] < 4e8)]
stalls, turns = rows[rows["kind"] == 2], rows[rows["kind"] < 2]


def describe(start: float, end: float) -> str:
    """Cores that were late and by how much; then the longest turn and the longest wait, starred if their core was late."""
    late, near = (r[(r["wanted"] < end) & (r["ended"] > start)] for r in (stalls, turns))
    text = "%.3f %dc%.1f" % (start / 1e9, len(set(late["core"])), (late["ended"] - late["wanted"]).max(initial=0) / 1e6)
    for letter, times in ("t", near["ended"] - near["began"]), ("w", near["began"] - near["wanted"]):
        if times.max(initial=0) > 1e6:
            row = near[times.argmax()]
            text += " %s%.1f%s%s" % (letter, times.max() / 1e6, "*" * (row["core"] in late["core"]), row["name"].decode()[-11:])
    return text


late = (stalls["ended"] - stalls["wanted"]) / 1e6
print("stalls>1,2,4,8:", *((late > n).sum() for n in (1, 2, 4, 8)), end="; ")
long = turns[turns["ended"] - turns["began"] > 2e6][:3000]
own = [t for t in long if not ((stalls["core"] == t["core"]) & (stalls["wanted"] < t["ended"]) & (stalls["ended"] > t["began"])).any()]
print("turns>2:", len(long), "own", len(own),
      *("%s:%d" % it for it in collections.Counter(re.sub(r"[-\d]", "", t["name"].decode())[-8:] for t in own).most_common(4)))
bursts = []
for start, end in missed:
    if bursts and start - bursts[-1][1] < 0.05:
        bursts[-1][1] = end
    else:
        bursts.append([start, end])
count = int(sys.argv[3])
print(len(bursts), "bursts:", "; ".join(describe(s * 1e9 - 1e7, e * 1e9 + 1e7) for s, e in bursts[:count]))
worst, left = [], turns
while len(left) and len(worst) < count - len(bursts):
    row = left[(left["ended"] - left["wanted"]).argmax()]
    if not any(s - 0.02 < row["wanted"] / 1e9 < e + 0.02 for s, e in bursts):
        worst.append(describe(row["wanted"], row["ended"]))
    left = left[abs(left["wanted"] - row["wanted"]) > 5e7]
print("others:", "; ".join(worst))
