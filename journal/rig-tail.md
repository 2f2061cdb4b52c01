# The slowest packet of a full-size run

## The problem

Stenholt broke `play` beside small host stalls: 110 ms needed beside 14, 39 beside 5, 190 beside 11. The consoles
complained first, so we suspected what is special about them: their seats, their 12 KiB sips and their rings.

For this work every node and watcher logged its processor time, lateness, frames, faults and core, each 20 ms. That patch
was not kept. Unless it says otherwise, a run is 14 quiet seconds. The Xeon had 5 to 13 other tasks running; the EPYC had none.

## What the log showed

**One core crawls while the rest are fine.** In the worst moment of the first run on the Xeon, the 37 nodes of one core
took 30 ms to have a turn each, where 1.5 is usual. Its watcher, which only sleeps, was charged 200 µs a wake, and was never
over 1.4 ms late. So the host had slowed that core tenfold in slices too short for `host_stall_ms` to show, and reported no
steal time. The machine was under half busy. That much is the host's, but three things of ours multiplied it:

- **Only busy nodes could roam.** Stage boxes and screens stayed. A sender catches up 8 ms at a turn, so with a turn each 30 ms
  it fell further behind at every one. A console hears dozens of senders, which is why it was the first to complain.
- **A busy node yielded after 1 ms**, and then waited for a whole round of its neighbours. One switch was behind for 220 ms with
  22% of a core.
- **Switches had too few cores.** A switch's turn costs up to 45 µs, and the seats assumed 25. In a relay on the EPYC their cores were
  45 to 61% full and the hosts' 31%.

| Other suspects | Measured | So |
|---|---|---|
| the consoles' own cost, and their sips | 7 to 12% of a core each; 4 ms to clear a pause of 50 on the EPYC | a wrong guess |
| stalls of exactly 50 ms | the EPYC's kernel takes 50 ms from a real-time core that has been full for 950 | likely, and not seen again once no core stayed full |
| page faults in mid-show | about 30 a run; 842 in one switch whose pool grew after a pause | switches keep 1,024 spare frames |
| weighing memory | no node waited for it, but it took 0.2 of a core | every 20 s instead of every 5 |
| a restart in mid-show | the red core's backlog kept red switches up to 23 ms late, while blue played | left |

## The usher

A thread of the launcher looks at every node twice in each *patience*, which is 2 to 5 ms. One that has waited longer is
moved to a punctual core, and woken there. Understudies ([latency.md](latency.md)) ask whether a core has stopped, which a
crawling one has not. This asks whether a node is waiting, and spreads the nodes over all the cores instead of three.

| Xeon, at 100 ms, in the order tried | p99.99 / max, ms | Host stall | What was wrong |
|---|---|---|---|
| roaming, three runs between the others | 80 / **104**, 39 / 48, 101 / **133** | 44, 56, 24 | |
| the first usher | 44 / 58 | 9 | it moved a node once, often to an emptied core, which was empty for a reason |
| moves again, and shuns such cores | 32 / 48, 44 / 49 | 10, 33 | busy switches still starved |
| and slices of 4 ms, and more cores for switches (on 24 cores) | 27 / 48 | 15 | a switch found no refuge among its network's four cores |
| any core is a refuge (on 24 cores) | 86 / **113** | 23 | a console on a switch's core starved at its lower priority |
| **one priority, slices of 3 ms, no moves just after a pause** | 18 / 26 | 24 | |

We also stole time on purpose, with a spinner at top priority, on the EPYC. One run each:

| Stolen | Latency | Pinned: p99.99 / max | With the usher |
|---|---|---|---|
| 5 ms at a time, a tenth of each core | 30 ms | 18 / 26 | 20 / 29 |
| 25 ms from each core about once a second | 30 ms | 46 / **66** | 30 / **40** |
| 50 ms from all cores, three times a second | 100 ms | 61 / 64 | 61 / 64 |

So it does nothing for stalls about as short as its patience, where it made 68,790 moves and cost 0.3 of a core. Nor can it
move the node whose turn a stall interrupted. With 50 ms taken twice a second the Xeon needed 92 ms, and held.
It costs 2 to 6% of a core. It has not been tried across machines, where roaming stays the default.

## Lost, and not late

One run with pauses of 50 ms broke `play` having needed only 64 of its 100 ms. We did not keep its evidence, but a like
run on the Xeon overflowed trunks on both networks. Senders catch up in bursts of 8 ms with fresh stamps, and a switch offers
all that is 2 to 5 ms old at one instant, so two bursts can meet in a buffer that holds one.

| Option | Why, or why not |
|---|---|
| shorter bursts | a sender on a slow core would fall behind sooner |
| date a sender's backlog as it should have left | exact, but every capture's evidence would change. Not built |
| **a node that was itself late lets frames round a full queue, for as long again** | chosen. A flooded port is never forgiven, which was the objection in [rig-stalls.md](rig-stalls.md) |

Two runs with 29 such pauses each then overflowed nothing.

## A lane for timing

Consoles that fell behind lost their grandmaster too, since PTP waited in the ring behind the media and was dropped with
it. Rings of 1 MiB or more now give PTP 32 KiB of its own, read first. Keeping room in the one ring would have stopped
the loss but not the wait. A unit test shows the lane; in the two runs that have fallen far behind since, `election` held.

## Fewer turns

An amplifier's cost is nearly all in waking. Stenholt at 30 ms on the EPYC, in a relay, with an usher:

| Period: senders and switches, listeners | Run | p50 / p99.99 / max | Host stall | Cores |
|---|---|---|---|---|
| 1 ms, 1 ms | 27 s of the short night | 2.9 / 10.0 / 15.0 | 3.8 | 11.9 |
| 2 ms, 2 ms | the same | 4.5 / 10.5 / 14.5 | 10.3 | 9.0 |
| **1 ms, 2 ms** | bad-night, on another such machine | 3.2 / 11.3 / 26.9 | 6.1 | 10.5 |

## What is left

[docs/benchmarks.md](../docs/lab/benchmarks.md) has the runs that followed. Stenholt held 20 ms three times in three, and sockets held four
times in four. At 100 ms two runs in ten broke, while the host withheld more time than it gave. They needed two or three times
the worst stall. Senders may be part of that, since they still catch up only 8 ms at a turn. Calling one back sooner while it is behind
has not been tried.

The baseline held 30 ms twice in three on the same machine, with as short a tail. So on a calm EPYC the usher is not what
gained; the evidence for it is the Xeon's, and the stolen time above.
