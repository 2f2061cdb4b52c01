# Waking nodes as frames arrive

## The problem, and the roofline

In a [relay](latency.md) a packet waits for a timed turn at each of six steps, and for a whole period if a tier overruns.

| ms | Ordinary packet | On one leg, 2 ms late |
|---|---|---|
| physics: a packet time, and the modelled cables | 1.1 | 3.1 |
| and the work, estimated: 2.9 ms of senders' and switches' turns and 1.7 of receivers' in each period, over 29 cores | 1.3 | 3.3 |
| Stenholt in a chain (p50 and p99 below) | 1.5 | 3.7 |
| Stenholt in a relay, at `c984229` | 3.0 | about 5 |

## The first design

`--schedule chain`. No node arms a timer. Each says in shared memory when it wants a turn, and a neighbour that sends it a frame
brings that forward. A node that ends its turn wakes the next that is due on its core: senders, then switches, then receivers.
When none is due, a dispatcher spins there. An idle dispatcher also takes any sleeping node that another core has kept waiting
for 500 µs. That stands in for a second lane, except for the node whose turn a stall interrupts. Two lanes were not built.

## Each change by itself

Stenholt on a 32-core EPYC virtual machine, for 9 s, of which 3 are on one late leg (`experiments/wake-chain/try`). One run each, at 7 ms
unless it says otherwise. Unless a row says otherwise, a chain has 200 µs of patience, and a host rests for 250 µs between turns.
Only the medians and p99s differ by more than the noise. The host withheld 140 s in the first five runs, and 1.5 s in the other nine.

| | p50 / p99 / p99.99 / max, ms | Host stall | Cores | `play` |
|---|---|---|---|---|
| relay | 7.01 / 13.6 / 28.3 / 48.0 | 31.9 | 22.7 | broken |
| chain | 3.93 / 13.4 / 53.5 / 90.9 | 28.5 | 30.7 | broken |
| on 18 cores | 1.61 / 3.67 / 6.03 / 9.9 | 3.1 | 20.1 | broken |
| dispatchers nap for 100 µs, patience 400 | 1.65 / 3.87 / 5.64 / 7.2 | 3.7 | 22.7 | held |
| at 20 ms, naps of 500 µs, long rests | 5.18 / 9.70 / 11.3 / 13.2 | 4.0 | 13.0 | held |
| switches on cores of their own | 1.54 / 3.70 / 5.24 / 7.1 | 2.2 | 30.4 | broken |
| **patience 500, rests of 400: chosen** | 1.56 / 3.80 / 5.11 / 5.9 | 2.5 | 31.0 | held |
| no node is moved | 1.46 / 3.67 / 5.57 / 12.0 | 3.9 | 30.3 | broken |
| at 20 ms, naps of 250 µs, long rests, 16 cores | 3.77 / 7.01 / 8.65 / 11.9 | 3.1 | 12.1 | held |
| at 20 ms, relay | 3.83 / 6.16 / 11.9 / 14.5 | 2.7 | 12.6 | held |
| chain, again | 1.49 / 3.70 / 5.77 / 14.0 | 6.2 | 31.1 | broken |
| `pause` in the spin | 1.47 / 3.67 / 5.05 / 7.8 | 2.6 | 31.2 | broken |
| spinning at nice -20 | 1.47 / 3.70 / 5.11 / 7.2 | 3.0 | 30.7 | broken |
| naps of 100 µs on 20 cores, patience 400 | 1.72 / 3.96 / 7.93 / 12.0 | 3.9 | 18.6 | broken |

**Every run that broke did so first at 0.7 to 1.5 s, as media began.** Cores include the start, which weighs much in 9 s.
In the chosen run a sender's turn took 6 µs, a switch's 9 and a receiver's 3. A switch had 3.4 turns a millisecond and waited 65 µs for each.
The slowest sender's packets left on average 277 µs after they were whole, and the slowest switch's 355. So senders are what is left.
The club, in one such run at 4.5 ms, held with 1.31 / 3.37 / 3.41 / 3.4 on 4.2 cores.

## Whole nights

Bad-night at 10 ms, alternating, on another such machine, whose host was busy.

| | Withheld, s | p50 / p99 / p99.99 / max, ms | Host stall | Cores | Verdict |
|---|---|---|---|---|---|
| `c984229`, seed 10559 | 176 | 2.98 / 10.7 / 22.3 / 56.8 | 24.1 | 13.9 | `play` broken: 4,148,696 gaps |
| chain | 251 | | | | none |
| `c984229` | 239 | | | | none |
| chain | 293 | | | | none |
| `c984229` | 308 | | | | none |
| chain, seed 13415 | 56 | 1.56 / 4.46 / 13.9 / 131 | 30.2 | 29.5 | `play`, `gaps` and `rejoin` broken: 213,707 gaps |

Four have no verdict because we allowed a run only 135 s. They were past 99 s of the night, and probably checking their many gaps.
The other two had unlike hosts, so their tails cannot be compared. The chain's first violations were at 1.8 s, and 374,572 frames found a ring full,
most on the way to one amplifier. We suspect nodes that were still booting when the spinning began, but did not trace it. So the chain stayed off.

## What failed

- **Spinning from the start**, at nice -20 or in real time. Nodes boot at ordinary priority, and some had no first turn for 4 to 9 s, in all ten runs.
- **Fewer cores at 20 ms.** The relay took 11.8 and 12.1 in these short runs. Listeners every 4 ms gave 11.7, and with all others every 2 ms,
  9.9, for 1.3 ms more. A napping chain gained nothing. None was kept.
- **Looking for one dear bug fix.** Of the whole machine's samples at 20 ms, switching tasks had 4.3%, `run_node` 1.4% and `sleep_until` 1.3%. No media function had over
  0.53%. Comparing copies (`digest_of`, `CopyCheck::agrees`) had 0.43%, or 0.14 of a core. The older build was not profiled, so most of the rise is not explained.

`experiments/wake-chain/knobs-and-trace.patch` has those variants. The rest of this page is the second design, which is the default under 20 ms.
Its figures are single runs of `experiments/wake-chain/try`, with `lanes-knobs-and-trace.patch`, on five such machines. Compare only within a row.

## The start

The unreported gaps were not the chain's: a relay on a crowded machine had 416. All said "fell silent with no route to report the gap".
A receiver that has show time owes its routes 500 ms later. It waits for up to 1 s for a controller to confirm its table, and counts no gap meanwhile.
So anything that makes the start slow breaks `gaps` too. `rejoin` blames any gap on a device that has just come back, so it broke whenever the host stalled then.

| Cause | Mended by | Before | After |
|---|---|---|---|
| 1,200 disk files were created in one folder at power-up, each under the folder's lock | making them while the process stands by | on a crowded machine, the last node was built at 5.2 s | 1.8 s |
| nodes that had booted ran in real time, and starved the rest | a first boot at the lowest real-time priority | there, half were running at 1.15 s, and 206,971 frames found a ring full | 0.11 s, and none |
| the controller needs half a second of a core to attach 600 devices, and shared it | real-time priority among the backstage cores | on a calm host, the last table at 1.03 to 1.39 s, where about 1.25 is allowed | 1.00 to 1.12 |

Three more changes were not measured alone. Memory is first weighed after the start, a wide receiver touches the heap for its routes beforehand,
and a node that ends gives up its priority first. Moving the disks' threads backstage showed no gain.

**Not mended:** while a host withheld two cores or more on average, the controller was still late, and up to 372 outputs were silent with no report.
The receiver would have to count the wait as a gap, once it knows its routes.

## Two lanes

Each node has two threads. The first stays on its core. An idle dispatcher wakes the second, on its own core, when the node is 300 µs overdue.
Whichever runs first takes the turn, by one exchange. A lane that finds the other in a long turn, and not on a processor, pulls it over.

| Rival | Why not |
|---|---|
| moving the node's one thread, as in the first design | It cannot help a node that has been woken, and it takes the stalled core's run-queue lock. |
| two copies of each node that both do everything | It alone covers a virtual core that stops in mid-turn. Turns take 8 cores, and 17 with the switching between them, so 32 have no room. Not built. |

With each core taken in turn for 25 ms (`bench/take-cores`), the worst packet needed 6.8 ms in 9 s, and 6.7 in 30 s of which 20 were on one late leg.

## What an ordinary packet waited for

| Change | Without | With |
|---|---|---|
| the node that has waited longest goes first, and listeners give way for 400 µs | the last amplifier of a core often waited 3.8 ms with no stall; p99.99 6.0 | 5.0, on another machine |
| devices read PTP in 16 slots. A pulse doubled the plant's work for 3 ms, eight times a second | p99.99 5.83 | 4.65 |
| listeners give way for 400 µs, and not 1,000 | p99.99 4.65 | 4.39 |
| a small plant's hosts rest for 100 µs and not 400, while spinning and with half the patience | the club: p50 1.52, max 3.9 | 1.29, 3.4 |

| A dispatcher that is idle | p50 / p99, ms | Cores |
|---|---|---|
| spins, at ordinary priority | 1.61 / 3.77 | 29.5 |
| spins in real time, and rests for 130 µs of each millisecond | 1.61 / 3.80 | 27.0 |
| naps for 100 µs | 1.67 / 4.03 | 23.1 |
| naps for 250 µs | 1.82 / 4.26 | 21.2 |

We chose naps of 70 to 130 µs. They cost 0.3 to 0.4 ms, but an ordinary spinner loses its core to any other work, and a real-time one starves it.
So a packet does still wait for timers, for about 100 µs at each switch.

## What failed with lanes

- **Naps of 50 µs, on 26 cores.** Short runs looked best. In whole nights nearly every core then stopped for 30 to 40 ms, once a second: the mark of the kernel's
  throttle on real-time threads, since going to sleep counts as running. Hence longer naps, 28 cores, and listeners that rest longer on a crowded core.
  Those three were measured only together. The kernel still logged a throttling on a machine whose host had withheld four cores.
- **Listeners that do not give way.** Each of a packet's six steps then queues behind them: p99 7 ms, on a host that was not calm.
- **Eight cores at 20 ms.** Each row saves cores against the first, and spends slack. They include about two cores for the start.

| Relay at 20 ms: senders' and listeners' periods | p99 / max, ms | Cores |
|---|---|---|
| 1 and 2 ms, as it was | 6.2 / 8.3 | 13.2 |
| **2 and 2: chosen** | 8.0 / 12.4 | 12.1 |
| 2 and 4: chosen from 30 ms | 10.1 / 12.7 | 11.0 |
| 2 and 4, on 18 cores | 10.5 / 21.2 | 10.5 |
| 4 and 4 | 13.5 / 22.7 | 10.3 |
| a chain with 2 and 6, on 16 cores | 13.2 / 18.8 | 11.5 |

- **The sim** was only profiled. On 16 threads, 55% of its time is spent waiting at the seven barriers of each millisecond.

## What to try next

1. Cover the turn that a stopped virtual core holds, at least for the twenty busiest nodes.
2. Give a wide device's control its own thread, as in an installed one. Taking its first table holds a console's turn for 2 to 5 ms.
3. Count a receiver's wait for its table as a gap.
