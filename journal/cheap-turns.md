# Cheaper turns for the installed plant

## The problem

The installed Stenholt took 25.7 cores at 10 ms, and 29.7 in a short night that included its start. That left no slack, so every hiccup became a gap.

Two virtual machines of 32 cores were used. The **quiet** one is a Zen 3 with 512 KiB of L2. The **busy** one is a Zen 5 with 1 MiB, at a load of 50 to 400.
Neither has counters. Times are from `schedstat` over 3 or 4 s of steady play. *A sixth* is a plant of 108 devices in Stenholt's proportions, on eight cores.
Instructions, lines and pages are from single-stepping one turn under `ptrace`, with its clock held.

## The limit

| At 10 ms, each second | Least for each | Cores |
|---|---|---|
| 440,000 wake-ups: 442 receivers at 500, 158 senders at 1,000, control, logs and switches | 4.5 µs, as below | 2.0 |
| 3.58 million frames into rings | 0.35 µs, as in the flat prototype | 1.3 |
| the same out again, with a checksum and a digest | 0.15 µs, estimated | 0.5 |
| 2.3 million tags of about 550 bytes | 0.18 µs, estimated | 0.4 |
| | | **4.2**, or 3.3 at 30 ms |

A program that only wakes each 2 ms, on the busy host, in µs for each wake-up:

| Processes on the core | It follows a chain of | | All prefetched first | On a huge page |
|---|---|---|---|---|
| 1 | nothing | 24 | | |
| 26, at one instant | nothing | 5.3; by `clock_nanosleep`, 4.4 | | |
| 26 | 100 pages | 12.6 | 5.7 | 7.5 |
| 26 | 400 pages | 39.5 | 8.9 | 21.6 |

So a timer's interrupt costs about 20 µs, and each further thread that it wakes 4.5. Misses are dear only one after another.
An amplifier's turn touched 500 lines on 91 pages of data, and 67 pages of code. A standby's look touched 54 pages, to read one time.

## Each change

*Halves* means that a random half of the processes in one run had the change. Two halves with no difference lay 2% apart for amplifiers.

| Change | Without | With | How |
|---|---|---|---|
| **The switches wake the standby** | 24.0 cores; standbys 3.6, and 290 to 500 wake-ups a second | 16.9 to 19.5; standbys 0.1, and 3 to 6 | quiet, one run and three |
| **A lane lists its next turn's memory**, and asks for it as it wakes | an amplifier's lane | 15, 21 and 26% less | busy, halves of a sixth |
| The packets of small pictures leave on whole milliseconds | cameras and vision mixers 1.22 cores | 0.69 | quiet, one run each |
| Control and the log share a lane's interrupt | an amplifier's control; its log | 17%; 21% less | busy, halves |
| A first lane gives up restartable sequences | an amplifier's lane | 8, 4, −1 and 11% less | busy, halves |
| The log's queues are rings that start afresh, and the merger keeps no `deque` | the collector 0.125 cores; 917 MiB | 0.063; 591 MiB | a sixth, side by side. The run without also stalled, which takes memory |
| One digest serves `SourceFilter` and `CopyCheck` | 217 more instructions of a frame's 2,600 | | counted |
| A link's rings are interleaved, a turn writes one line of its head, and a switch asks early for a port's lines | switches 4.48 cores | 4.30 to 4.72 | quiet, the last part only: **not shown** |

### The watchdog, which lost before

It [had more gaps](cheap-nodes.md#the-standbys-watchdog) on a crowded host. These differ now, and were not tried apart:

- The grace was an eighth of the latency. It now follows the lane's own lateness, from 250 µs up.
- A switch that is itself late waits 250 µs more. After a stall of the whole machine, 600 standbys would else compete with their first lanes.
- The standby tells the merger that it is idle, and so needs no turn each 50 ms for a mark.
- An alarm is only ever moved. A first lane that stalls between two stores leaves one that is past, which rings.

We feared that the cover would depend on a switch's core. But either colour's switch rings, and with both stalled there is nothing to play.
With the timers the quiet host's cores were full, and one stopped for 48 ms. With the watchdog no run had a stall of over 10 ms.

`bench/take-cores` on the busy host, with 44 devices at 15 ms for 20 s. Each pair ran side by side, from one build:

| Pair | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Avoidable gaps: timer; watchdog | 0; 0 | 91; **12,250** | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 203; 174 | 0; 0 |
| p99.99, ms | 10.2; 9.9 | 13.1; 21.8 | 10.2; 9.8 | 7.5; 7.2 | 7.3; 6.9 | 7.3; 6.9 | 15.1; 14.8 | 10.1; 8.9 |

Two more runs, both with the watchdog, had 966 and 1,067 gaps, beside stalls of 118 and 31 ms. Those and pair 2 were not traced. Other real-time work shared the host.

### The forecast

The list is made anew at the end of each turn, while all is warm. So it has the very lines of rings and slots that come next, and nothing can outlive its owner.
On the quiet host its gain is **not shown**: whole runs without it took 18.0 cores at 10 ms and 14.2 at 30, within that host's drift, and halves were not run there.
With it, a turn finds 131 of its 473 lines unasked for, most of them constants that all processes share.

## What did not work

| Tried | Result |
|---|---|
| The program's code on huge pages of the file | An amplifier's turn: 22.8 against 21.2 µs, and 19.9 against 20.9 with the cores swapped |
| A switch asks for all its ports' positions, and then their frames, before it reads any | 4.42 cores without, against 4.30 to 4.72. Removed |
| `clock_nanosleep` in place of the futex, so that control cannot wake a resting lane | 0.5% more, by halves |

**Wrong guess:** that the caches were nearly all, as the flat profile and the small program suggested. With the misses overlapped, a frame still costs 1.2 µs at an
amplifier and at a desk alike. That fits its 2,200 instructions, on a core that probably shares its units with another.

## What stands in the way

The quiet host, in the cheapest and the dearest of three runs at 10 ms, and one at 30. The build still had the switch's first passes, and restartable sequences. Rests were 2 and 8 ms.

| Cores | 10 ms | 30 ms | Which is |
|---|---|---|---|
| amplifiers' and screens' lanes | 5.6 to 6.9 | 3.3 | 14 µs a turn, and 1.2 a frame |
| stage boxes' and cameras' | 1.8 to 2.1 | 2.2 | 15 µs each millisecond |
| desks' and vision mixers' | 2.3 to 2.7 | 2.3 | frames |
| switches | 4.3 to 4.7 | 3.7 | about 400 instructions each to enter a switch, to leave it and to be written to a ring, and 1,100 to be read from a host |
| control | 1.0 to 1.2 | 1.1 | 32 cold turns a second |
| logs, standbys and the launcher | 1.4 to 1.5 | 1.1 | |
| **all** | **16.9 to 19.5** | **13.9** | four times the limit |

Whole runs of 17 s, with their start, took 18.9 to 20.6 cores at 10 ms and 15.5 at 30. All three at 10 ms missed deadlines as the plant started, as did three of the eight with a change
switched off or added. No bad night was run with this build.

**The aims of 11 and 6 are missed.** No function has a tenth of a desk or a switch, and a quarter of a small device's turn is the kernel.

| Not built | Might save | Why not |
|---|---|---|
| Senders that wake every 2 to 4 ms | 1.3 cores at 30 ms | Another maker's receiver may have a shorter latency than any in the show |
| A short way for the second copy of a packet | 0.3 | It would be a second set of checks. [Since built](cheap-packets.md) |
| One copy of a frame for many receivers | 0.5, in the prototype | Each receiver still needs its own time of arrival |
| Control that sleeps through PTP for 125 ms | 0.2 | It slows an election |
| A build guided by profiles | perhaps 2; not tried | It doubles the build |

Memory is 3.7 GiB, and the aim of 2 is missed. An amplifier has about 5 MiB: 2.4 of heap, much of it the show's nodes, links and streams, and 1.1 that the loader
relocates for libraries that it never calls. A log's queue is touched for twice its longest backlog so far, and wholly for a wide device's first lane. A service that locks its memory still holds the whole of its log's queues.
