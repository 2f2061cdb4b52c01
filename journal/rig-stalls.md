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
our own lateness.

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
