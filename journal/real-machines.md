# Installed nodes on real machines

**The question.** One host has neither silent deaths nor unsynced writes, and its paths never stall. Does narrow Stenholt, as `deploy` writes it, play 99.99% of its owed packets at 100 ms on 12 borrowed
virtual machines, through power cuts, a pause, a partition and a replaced machine, and lose nothing that was acknowledged? Does it at an MTU of 1,500? If so, do ten sites fit on at most 100, at 250 ms?

**Declared beforehand.** 100 ms for Stenholt and 250 ms for ten sites, with no `grace`. The crew is that of `an-hour`, with a fresh seed. A fault excuses only the routes that have an end on its machine,
from 2 s before it until 2 s after it, or after a power cut until 2 s after the node has show time again.

## The judge

`corvane check` could not say what a real show owed. It now takes a record of the machines' faults. A fault on a hub excuses nothing of the others', since they have the other network.
`bench/machines/serve` runs a machine's folder without systemd and logs its costs, and `bench/machines/figures` makes the tables below.

## First on one host

Narrow Stenholt on namespaces, at 100 ms, on a quiet 32-core host, with the switches in real time. Short runs have 10 s of edits and a scene; long ones two minutes. No sample was wrong, and every gap was reported.

| Build | Namespaces | Avoidable gaps, in each run | Cores: nodes + switches | |
|---|---|---|---|---|
| As it was | 12 | 6,462, 13,925 and 22,048 of 34 million; 316,162 in the long run | 15 + 7.2 | The short runs missed only as the scene was recalled, first at a wide desk |
| Media threads at nice -10; new placement | 12 | 5,630 and 8,492; 137,519 of 232 million | 16 + 6.9 | The same. The host withheld 281 s in the long run |
| A tick of 1 ms; cheaper table steps, shared timer interrupts and rings read ahead | 12; 6; 6, long | **0; 0; 0** of 35, 35 and 233 million | 14.5 + 4.7; 14.8 + 3.6 | 99.99% were ready in 28 to 33 ms |

The last row's changes were not measured apart there. On the club, on a busy host, the tick alone took the switches from 0.90 to 0.78 cores and added 1 ms.
Six runs on a shared host, which others were loading, all missed 3 to 47% or did not finish, and say nothing. One showed that **overload feeds itself**: a device that has gaps saves and logs them, and then costs twice as much.
With all 1,200 threads in real time on that one host, the nodes took 23 cores and starved everything else, so `serve` has `--crowded`.

**Placement.** A machine could take only 1.25 of an even share of the work. Its cores are now weighed against its trunks. At the default 800 Mb/s, the busiest machine's plan:

| Machines | 4 | 6 | 8 | 12 | 24 | 80, ten sites | 100, ten sites |
|---|---|---|---|---|---|---|---|
| Before, Mb/s | 136 | 229 | 392 | 405 | 478 | 592 | 824, refused |
| Now, at an MTU of 1,500 | 269 | 194 | 267 | 188 | 180 | 391 | 623 |

The first five of "before" are at an MTU of 60,000, which saves 8%. On four machines the search now evens out the cores at the trunks' cost.

**systemd** started the units in two emulated machines, and a stream played across their trunk. That showed the switch at priority 50 and not 60: the drop-in that all units share overruled its own unit.

**`status`** took a clock behind a trunk for a fault, and would have blamed the show's own switches for a dead machine. A bound there is half of the quickest round trip, so a fixed limit would fail every remote site. The limit is a quarter of the latency, and a note gives the widest.

**A second question,** after the night at 100 ms had missed and had lost evidence: with that mended, does a power cut lose anything acknowledged, and do such machines hold at 400 ms with 750 ms of `grace`?
