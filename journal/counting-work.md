# Counting the work of a media turn

## The problem

In lockstep, rig time waits for the slowest node. A node that sleeps 150 ms, syncs a disk or takes five times as long then
costs only wall time, and no promise breaks. The wall clock caught these faults, but it also failed whenever the host stalled.

## System calls and allocations

`tests/probe/turn_probe.cpp` is preloaded into the real processes. It replaces `malloc` and `clock_gettime`, and a seccomp
filter traps the system calls of each node's media thread. Each call site is recorded once, with its stack, in a mapped file.
`tests/blackbox/turn_probe.py` holds the rules, and judges everything between a node's first wait and its last. It watches the
club's bad night, its changeover, the night of every event, and native devices. It needs no root and no change to the product.

| Option | Verdict |
|---|---|
| `strace` | Not built. It would stop the process at every call, and does not see allocations or a loop that spins on the clock |
| Trap every call | Built. The 30 s night over sockets made 5.9 million calls, of which 4.0 million were `recvfrom` and `sendmmsg` |
| Let those two through (chosen) | The cables' sockets never block. A blocking `recvfrom` elsewhere would be missed |
| Forbid all allocation | Control shares the thread, and allocates for every route and neighbour. So the rule is by stack: control may, and nothing that a packet sets off may |

The first run found two allocations on a switch's media path. A stream's first packet withdrew its joins from the other trunks, which
grew a table: that table is now reserved at the join. And a modelled port's queue doubles to hold a backlog, once or twice in a night.
That one is allowed, as are the models of injected faults, and the socket that a native stream's first packet opens.

## Instructions

Hardware counters cannot be assumed, so each node of a small show runs under callgrind, in lockstep. Instructions for each packet played:

| | Sender | Switch | Receiver |
|---|---|---|---|
| Memory cables, 4 ms | 3,799 | 1,718 | 3,295 |
| Sockets, 4 ms | 3,757 | 1,686 | 3,292 |
| Budget | 7,600 | 3,400 | 6,600 |
| Memory cables, 100 ms | 3,801 | 1,715 | 3,288 |
| The same, with seven stops of 45 to 75 ms | 3,790 | 1,703 | 3,262 |

Two runs on a loaded machine gave the same figures. The counts include the modelled hardware. They leave out the
kernel's work and cache misses, which only `bench/` sees. The native loop's instructions are not counted.

We had expected `--trace-children` to do. It cannot follow `/proc/self/exe`, so the probe starts valgrind itself.

## Catching up

The club is frozen whole, five times for 45 ms and twice for 75, at a latency of 100 ms. It must miss no packet, though the checker
would excuse a freeze. That tests the pace at which senders and switches clear a backlog. The last row above tests its cost, which may
be at most 5% over the calm night's.

## What the review added

[The review](test-review.md) planted computation where a calm night never goes, and stalls in loops that were not watched. So there is a second
counted night, with a carrier loss, a takeover, a route change, a boot and pictures. Its totals, in millions of instructions: sender 74, switch 36,
receiver 28, screen 5, grandmasters 1 and 3, and a gateway between machines 148. Controllers, gateways and wall sockets are now probed for calls that block.

A second reading found three more holes. So a controller's turns are counted too (19 million in that night), and no thread may block while it holds
a mutex that a turn takes. The gateway's nights now lose a machine, get it back and pause it (364 million). And three nodes of Stenholt are counted
through its short night, for costs that grow with the plant: a stage box 404 million, a switch 2,999, and a screen 322.

Still not counted: a boot that ends in a power cut, because callgrind writes nothing when it is killed.

## Planted defects

`make defects` plants each entry of `tests/defects.toml` in a copy of the tree. Its test must pass without the defect, and fail with it.

A full run takes 10 minutes on six cores of a loaded machine. It caught 28 of 29. It missed the turn that waits for its disk, which an earlier run
had caught: a quick write can end before the turn looks. That test now slows the disk by 200 ms, and caught the defect in three runs of three.

At `6a09ead` it caught 34 of 35. The sender that catches up slowly had become harmless, because a sender that is still behind now sends more at once.
That defect now takes this out too, and so is again what it was.

Two were also missed at first: a sync in the turn, and a turn that waits for its disk. We had named the night of every event as their test,
and no device writes its disk in that night. A short night with a route change now catches both.

Three defects had passed every test, and have new ones: a tie counted as a majority, blocks never marked unlocked, and a device's disk
never synced. A killed process loses no write, so the last test models a power cut: `tests/base/synced_folder.hpp` keeps each file as it
was at its last sync. The controller's SQLite store has the same test.

## Where `make test` spends its time

Measured before lockstep, in seconds of processor time (for the build, the sum of its jobs' times):

| | In all | Longest single job |
|---|---|---|
| Build | 2,050 (71 s on 32 cores) | 23, `api/http/server.cpp` |
| C++ tests | 177 | 27, the towers' clock wars |
| Black-box tests in the sim | 300 | 163 (65 s on 8 threads), 6,000 devices |

So processor time is not what limits a large machine. Whole nights are: on a loaded machine the club's bad night took 168 s in lockstep, and its
changeover 139. `tests/longest.txt` now starts such tests first. The probe watches nights that were played anyway, and adds none.
We left the build alone: precompiled headers could save only part of its 71 s.
