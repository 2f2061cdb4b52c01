# Bringing the rig's latency down

## The problem

Physics needs just over 3 ms: 1 to fill a packet, 2 of skew, and the cables. The sim shows that (3.11 ms for Stenholt's
bad night), so all the rest is the rig's: waiting for the next tick, waiting for a core, and the host taking a core away.
[docs/benchmarks.md](../docs/lab/benchmarks.md) has the final figures, and [cables.md](cables.md) the work on cores.

With ticks, a packet can wait 1 ms for its sender to wake, because ticks keep true time and packets show time. It then
waits up to 250 µs at each of five switches, and up to 1 ms for its receiver. Meanwhile 62 switches wake 4,000 times a second.

## The candidates

Commit `091041c`, on a 32-core AMD EPYC virtual machine. The first 22 s of the short night: one leg cut while the other
is 2 ms late, and then the red core switch killed. Every run is here, each on a fresh seed, and all held. Times are in ms.

| Stenholt at 30 ms, rings | p50 / p99.99 / max | Host stall | Cores |
|---|---|---|---|
| ticks | 2.88 / 13.4 / 20.3 | 2.1 | 13.0 |
| | 2.88 / 7.1 / 9.2 | 7.4 | 13.3 |
| **a relay**, in steps of 250 µs | 2.92 / 8.9 / 11.9 | 1.7 | 12.4 |
| | 2.92 / 14.9 / 26.0 | 8.9 | 13.7 |
| a relay, in steps of 167 µs | 3.21 / 7.5 / 13.3 | 5.8 | 12.2 |
| a relay, every 2 ms | 3.83 / 10.0 / 14.2 | 8.2 | 10.4 |
| a relay with understudies | 2.92 / 9.0 / 14.0 | 6.0 | 13.3 |
| | 2.92 / 10.2 / 15.2 | 6.4 | 13.7 |
| slow ticks, at 100 ms | 5.90 / 13.1 / 23.7 | 14.3 | 8.9 |
| the same over sockets | 8.00 / 15.5 / 18.8 | 2.8 | 16.3 |

| Club at 15 ms, two runs of each | p50 | p99.99 | Max | Host stall | Cores |
|---|---|---|---|---|---|
| sockets, ticks | 2.23, 2.29 | 5.24, 5.18 | 6.39, 5.28 | 1.0, 0.6 | 1.17 |
| sockets, a relay | 2.23, 2.16 | 5.24, 5.23 | 5.31, 5.48 | 1.8, 2.7 | 1.04 |
| the same with understudies | 2.20, 2.23 | 4.45, 5.24 | 5.23, 5.68 | 2.1, 0.6 | 1.21 |
| **rings, a relay in steps of 125 µs** | 1.62, 1.62 | 4.71, 4.08 | 5.66, 4.68 | 1.2, 0.5 | 0.62 |

### A relay

Each node wakes by its own clock, at a fixed point of each millisecond: senders as their packets become whole, each tier a
step later on the way up and on the way down, and receivers last (`timetable.hpp`). Stenholt takes six steps.

We hoped to cross in one period. Adding up what each tier has to do gave about 1.3 ms, so it takes one and a half. We also
expected it to take a millisecond off Stenholt's median, and **it took nothing off**. A tier that overruns its step costs
its packets a whole period, where a tick costs them 250 µs, and shorter steps made the median worse, which fits that. We
did not count the overruns. On Stenholt the two are alike within the noise of these runs.

The club's tiers do finish in time, if they use rings. There the relay, with rings, gains 0.6 ms and halves the cores.
So under 50 ms every plant gets a relay and rings, and `--schedule ticks` and `--cables sockets` remain.

### Understudies

When the host takes a virtual core away, its kernel does not know, and the processes wait there with their timers. Three
threads on spare cores watch for a core whose watcher is 0.7 ms overdue, move its sleeping nodes over, and wake them.

On the EPYC machine they cost up to a core, and no gain stands out from the noise. On the busy Xeon they did harm: of three
pairs of runs at 100 ms, they needed 92 ms against 80, 184 against 45, and 102 against 27, and the launcher took a core
more. There many cores crawl at once, and a spare one is no better off than the rest. Across machines they broke the test
of a paused machine six times in six, probably by crowding the gateway. Nor can they move the node whose turn the stall
interrupted, and at 40% load that is a large share of stalls, so the worst packet of a night would not improve.
They are off unless asked for (`--cover understudies`).

## What stands between us and 4 ms

- **The host.** It took a core for 0.5 to 14 ms in these runs of 22 s. A device sits on one core, and no leg covers that.
- **One period's work is longer than a period's step.** Stenholt's median is 2.9 ms, so with 2 ms of skew its ordinary
  packet needs 4.9. The club's needs 3.6, and its slowest 4.7 to 5.7.
- **Stenholt's slowest packets are not all the host's.** Two runs needed 12 and 20 ms while the watcher saw 2. The watcher
  gives one late wake, and not a core that runs slowly for a while, so some of that may be the host's too. We have not
  traced those packets.

These short runs promised too much. Over whole bad nights the club held 7 ms, but Stenholt broke 30 ms three times in three:
twice while the host stalled for 50 ms, and once when a console fell 39 ms behind with the watcher at 5. Consoles are the
first to fall behind in nearly every failed run. [rig-tail.md](rig-tail.md) found why.

## Recommending a latency

`corvane plan --measure` runs the show itself, with one leg cut and the other 2 ms late, and doubles what the slowest packet
needed. Watchers alone would be quicker, but on the Xeon the plant needed two to ten times their worst. The trial lasts
130 s unless told otherwise, because that machine's worst stall comes every 120.
