# Stalls in the rig

## A stall must cost time, not frames

After a stall, all that waited arrives at once. A console takes 65 kB a millisecond, so 8 ms of backlog fills its port's
512 KiB, on both legs if the whole machine stalled. The first full-size runs lost packets outright ("owed, but not
played") at a latency of 100 ms. The modelled switch never stalled, so that overflow was the rig's own.

| Option | Why, or why not |
|---|---|
| bigger buffers in the show | hides real overflow, and does nothing for other people's shows |
| lend a buffer more room after a stall | forgives a flood for as long as the loan lasts |
| pace a switch's backlog | the frames must wait somewhere, which means growing the pool in real time |
| **a frame over 5 ms late goes round the queue** | chosen: three lines, adds no delay, and lateness is still judged |
| **a sender catches up 8 ms at a time** | chosen too: its backlog has fresh stamps, and real senders need this as well |

Only the last two were built. With them, short-night's violations of `play` fell from 34,292 to 685 on the same
overloaded machine, and the first of them was late rather than lost. The first threshold, 2 ms, was wrong: modelled time
lags by a tick at each switch, so with 1 ms ticks the third tier would never have queued. The lag is now capped at 2 ms.

A node also took its whole backlog in one turn, and grew its pool to hold it: switches reached 170 MB and stalled again
on the fresh pages. It now takes a batch, sends it on, yields, and comes back.

## What still breaks a run

Club with bad-night over sockets, on four cores of a machine whose other cores were saturated by builds, broke `play` in
three runs of three, each time in one stall of many nodes: 119, 159 and 140 ms needed, with the watcher at 68, 90 and
51 ms. In the second, every process that was looked at, and the conductor, stopped together for over 150 ms.

What was known at first:

- The watcher's worst is very often 50 ms. That is what Linux gives ordinary tasks ahead of `SCHED_FIFO` once they have
  been starved, and several cores on one path would add up. But club's cores are far from full.
- The latency needed is often two or three times the watcher's worst, which reports one stall and not a run of them.
- That machine's kernel had migrated two million pages, and all nodes share their code's. The EPYC machine migrated none.

## Logging each stall

Every late turn was logged with its time, core, processor time, faults and switches, and `perf` traced the club's cores.

| Suspect | Measured | So |
|---|---|---|
| the 50 ms lent to ordinary tasks | a real-time loop beside a busy thread: 8 to 11 ms late at 50% load, 54 ms at 97% | only on a full core |
| page migration | 450,000 pages moved in a run that needed 21 ms; none during a stall of 58 ms | a wrong guess |
| first touches and freeing | 8 GiB touched and freed: other cores at most 6 ms late | not the cause |
| **the host, on the busy machine** | every 120 s most cores crawl for 40 to 84 ms, twice, 100 ms apart, even with no rig running | not ours; club needed 65 to 71 ms |
| idle cores waking slowly | in those moments idle cores were 11 to 83 ms late, and spinning ones 5 to 62 | too little gain for whole cores |
| **full cores, on the quiet machine** | switches stayed behind for up to 400 ms, with no page fault and the watcher under 10 ms | ours |

Stenholt's cores are 30% full as a rule, but the same work cost 11 cores on one machine and 15 on another. Only switches fell
behind. Seed 3959247677 of bad-night broke `play` and `rejoin` that way (109 ms, host stall 9 ms). Twenty seconds with two recalls:

| Cores for hosts / red / blue | Load on a host's, a switch's | Worst latency | Cores |
|---|---|---|---|
| 17 / 6 / 6 | 31%, 28% | 12.7 ms | 11.0 |
| 13 / 8 / 8 | 43%, 23% | 19.2 ms | 11.0 |
| 13 / 8 / 8, switches free to move within their eight | 42%, 14 to 66% | 32.3 ms | 13.3 |

We took a share between the first two, pinned. Controllers and dying nodes now keep off the real-time cores, a backlog is taken
in smaller batches, and a small plant sits on four cores however many there are. Seven runs then held ([earlier-benchmarks.md](earlier-benchmarks.md)),
which does not prove that a slower day would. Ordinary priority was not compared.

## The pause every two minutes

With the Xeon machine nearly idle, club still broke `play` at 100 ms: clock-wars needed 118, 89 and 116 ms at 66, 187 and
306 s, and a changeover beside it 102 ms at the first of those instants. The watcher said 45 ms, because it reports one
late wake and the machine crawls through several. Seven quiet clubs then ran side by side for 140 s, through two such pauses:

| Cables | Cores | Memory locked | Worst latency needed |
|---|---|---|---|
| sockets | 4 | no, yes | 89, 89 ms |
| memory | 4 | no, yes | 88, 88 ms |
| memory | 2 | yes | 86 ms |
| sockets | 2 | yes | 374 ms |
| memory | 1 | yes | 174 ms |

The guess was that the kernel reclaims our cold pages, since its `kdamond` thread is busy there. Locking them changed
nothing, and was not kept. Five unlike plants needing the same 86 to 89 ms says that the whole machine stops, and no
design plays through a pause longer than its latency. The last two rows are ours: a core that is half full catches up slowly.

**So on that machine a real-time test at 100 ms fails about once in eight minutes.** No test's latency was raised. The
kernel-stamp night and the changeover, which take over a minute each, moved unchanged to `make soak`, and exposure to this
pause was one reason. [stopped-machine.md](stopped-machine.md) says how the tests have since come to tell such a pause from
our own lateness. The machine may not in fact stop: see [below](#the-pause-is-a-spell-of-dear-timers).

## Two runs on the same four cores

The test of two runs at once failed: the one without privileges needed 324 ms while the other needed 13. Both had pinned
themselves to the same four of 24 cores, and the one at real-time priority took them. A run that is refused that priority
now pins nothing. Two privileged runs still share those cores. An earlier failure of that test, on four cores of a busy
machine, was in the privileged run (209 ms), and is unexplained.

## A host that withholds its cores

Six of the baseline's ten runs broke ([earlier-benchmarks.md](earlier-benchmarks.md)). The first did so at 51.8 s of clock-wars, while the grandmaster's
cables flap, with a host stall of 45 ms. The guess was a storm of election traffic. The same flap by itself, with every
process's time sampled each 150 ms, showed none, and the next clock-wars held. A stall is likely, but nothing recorded one.

So the other nine ran beside a sampler of the kernel's `steal` time. Its worst sample, meant to be 200 ms long and so to hold 6.4 s of the 32 cores:

| Runs | Stolen in the worst sample | Verdict |
|---|---|---|
| four | 0.01 to 1.1 s | all held |
| five, in one quarter of an hour | 6.3 to 28 s, so that the sampler itself was held up | all broken |

Where both were printed, the seconds with most late packets were those with most stolen. No seating plays through that, but two things are ours:

- **Consoles lost their grandmaster too.** Their timing messages wait in the same ring as the media, and are lost with it when it fills.
  A real card has a queue for each class. That is the likely reason, and [rig-tail.md](rig-tail.md#a-lane-for-timing) later gave them one.
- **`host_stall_ms` understates such a host.** It said 48 ms of a run in which the machine lost most of its time for seconds.

## The pause is a spell of dear timers

The outside audit's real-time nights missed packets while `host_stall_ms` was only 8 to 57 ([F7](outside-audit-records.md#what-it-found-on-the-way)). We suspected a
disk, a restart or the usher. So 28 `live` and `restore` nights ran on five EPYC virtual machines of 4 and 8 cores, each beside
the witness and a `perf` trace of every context switch, with a kernel stack every 2 ms. Fifteen had seeds that had failed before, and all of those held.

| The night met | Nights | Worst latency needed, ms | Broke `play` |
|---|---|---|---|
| the pause | 12 | 13, 36, 60, 64, 76, 81, 96, 96, **107, 107, 113, 115** | 4, by 142, 96, 534 and 624 packets |
| no pause, and the driver's copy of etcd's disks | 8 | 16, 17, 17, 31, 31, 34, 42, 60 | 0 |
| neither | 8 | 11 to 21 | 0 |

Every missed deadline fell in the pause, which these machines have too: each at its own phase, every 120 s to within 0.1.
No other promise broke. We read the traces of four pauses and of the two worst copies. The driver's `cp` held a core for
up to 50 ms at a time, inside a kernel that does not preempt, and the witness counted that as the host's doing.

**Our guess that the machine stops was wrong, at least on these.** In a pause the trace kept its samples, and they lay where a sleeper arms its timer.
With no plant running, two machines did this much of their usual work, for the 50 to 70 ms that it lasted:

| A thread that | Got done |
|---|---|
| reads the clock | 83 to 93% |
| makes a plain system call | 75 to 97% |
| sleeps for 200 µs | 14 to 23% |
| executes CPUID, which leaves the guest | **0.7 to 1.4%**: 270 to 540 µs each, where it had been 4 |

Arming a timer leaves the guest too, and so do its interrupt and a halt. A thread with a short period then finds its next alarm
already due, and never gives up its core. The watcher, at top priority, is served first, so `host_stall_ms` sees little of it.
`build/bench/exit_cost 130` repeats the first row and the last.
The Xeon was probed only on busy cores, beside two witnesses. In one pause those rows were 66 to 85% and about 1%.
In three others neither thread ran at all, and we cannot say whether the host or the witnesses had the cores.

**The measuring made those nights worse**, since the witness and the trace both arm timers. So pairs of calm clubs ran through the same
pause, untraced, on four cores each of one machine, for 124 s (the second row's first pair, for 14). Each figure is the worst latency needed in ms, with the unchanged twin's after the stroke:

| One of the two had | Pairs | Cores, against its twin's |
|---|---|---|
| the witness beside it, in the form that wakes every 200 µs after a stall | **102**/57, **104**/31, 80/66, 51/17 | |
| a watcher and nodes that wake only on a grid of 4 ms after a late wake | 22/44, 48/92, 23/21, 23/26, 16/26 | the same |
| such a watcher alone | 16/16, 17/13, 20/30, 17/20, 21/30, 16/21, 15/17 | the same |
| nodes that spin and yield, for 24 ms after a watcher woke 300 µs late | 13/84, 31/46, 23/26, 14/20, 13/21 | 1.6 to 2.6 times |

The twins show F7's mark with nothing beside them: 84 ms needed at a `host_stall_ms` of 7, 66 at 8, and 92 at 18. None of the
twenty-one missed a packet, nor did twelve more runs that had no such twin (13 to 37 ms). So the host begins it, **the rig's many timers make it worse, and the witness can cause the miss that it excuses**.

A coarser turn bunches the frames at a switch, and at Stenholt's size a late wake is common. Spinning did best, but set itself off
in calm times too, and would starve ordinary tasks.

Not shown: that the audit's earlier failures were such spells, for they had no trace. The one whose evidence was kept had no fault within 2 s, and looks the same.
Nor do we know what the host does every 120 s.

## Staying awake

So `--vigil` spins on a truer trigger: a watcher that wakes late times two calls on the host, and if both are dear the nodes wait for their
turns awake and the watchers rest, for 300 ms at most. Seven calm clubs ran side by side on the Xeon, through three spells:

| Worst latency needed, ms | First spell | Second | Third |
|---|---|---|---|
| as it was | 66, 67, 66 | **108**, 100, **118** | 80, 79, 80 |
| `--vigil` | 64, 66, 69 | **102**, 71, **109** | 76, 77, 80 |
| turns on a grid of 8 ms | 76 | **144** | **102** |

We had expected the EPYC's gain, and there is next to none. A call costs 1 to 16 ms there and not 0.4, so the kernel's own tick of 4 ms
probably takes most of a spinning core too. The grid is worse, since each hop waits for it. **The vigil stays off by default**: it is not
shown to help here, it makes `host_stall_ms` read lower still, and between machines it would starve the tunnels.
Stenholt with it needed 115 and 96 ms in spells of 85 and 76, and without it 94 in one of 70. [On the EPYC](../docs/lab/benchmarks.md) it showed no gain either.
