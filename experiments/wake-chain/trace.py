#!/usr/bin/python3
"""trace.py FOLDER RUN [boot] [kinds] [N]: sums up the trace of lanes-knobs-and-trace.patch, with its N worst moments."""
import re
import sys
from pathlib import Path

import numpy as np

heads, events = {}, []
for path in Path(sys.argv[1]).iterdir():
    rows = np.fromfile(path, np.int64).reshape(-1, 8)
    heads[path.name] = rows[0]
    events += [(path.name, *map(int, row)) for row in rows[1:rows[0][0] + 1]]
if "boot" in sys.argv:
    for kind, name in (3, "cue"), (4, "built"), (5, "seated"):
        rows = np.array([(e[4] / 1e6, e[7] / 1e3) for e in events if e[1] == kind and e[2] < 1e9])
        print(name, "%.0f/%.0f cpu%.1f" % (np.median(rows[:, 0]), rows[:, 0].max(), rows[:, 1].mean()), end=" ")
    print("ctl", [e[4] // 10**6 for e in events if e[0] == "controller" and e[1] in (3, 5)], end=" ")
    firsts = {"table": [], "clock": [], "started": []}
    for path in Path(sys.argv[2]).glob("evidence/nodes/*.txt"):
        text = path.open().read(30000)
        for word, times in firsts.items():
            times += [int(at) / 1e6 for at in re.findall(rf"^(\d+) {word} ", text, re.M)[:1]]
    print(*("%s %.0f/%.0f/%.0f" % (word[:2], min(t), np.median(t), max(t)) for word, t in firsts.items()))
if "kinds" in sys.argv:
    kinds = {}
    for name, head in heads.items():
        kind = re.search("red$|blue$|box|camera|amp|sub|fill|wedge|wall|screen|@|$", name)[0]
        kinds.setdefault(dict(blue="red", sub="amp", fill="amp", wedge="amp", screen="wall").get(kind, kind), []).append(head)
    for kind, rows in kinds.items():
        t = np.sum(rows, 0)
        n = t[1] + t[2]
        if n:
            print("%s %dk %.1f%% %.0f+%.1fus r%d" % (kind, n / 1e3, 100 * t[2] / n, t[4] / n / 1e3, t[3] / n / 1e3, t[5]), end="; ")
    print()
stalls = [e for e in events if e[1] == 2]
turns = sorted((e for e in events if e[1] < 2 and e[2] > 5e8), key=lambda e: e[2] - e[4])
shown = []
for name, lane, wanted, began, ended, core, *_ in turns:
    if len(shown) >= int(sys.argv[-1]):
        break
    if all(abs(wanted - other) > 3e7 for other in shown):
        shown.append(wanted)
        cores = {e[5] for e in stalls if e[2] < ended and e[4] > wanted}
        print(" %.2f %s w%.1f t%.1f %d%s" % (wanted / 1e9, name[-12:], (began - wanted) / 1e6, (ended - began) / 1e6, len(cores),
                                           "*" * (core in cores)), end=";")
if shown:
    print()
