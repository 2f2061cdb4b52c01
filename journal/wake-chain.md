# Waking nodes as frames arrive

## The problem, and the roofline

In a [relay](latency.md) a packet waits for a timed turn at each of six steps, and for a whole period if a tier overruns.

| ms | Ordinary packet | On one leg, 2 ms late |
|---|---|---|
| physics: a packet time, and the modelled cables | 1.1 | 3.1 |
| and the work, estimated: 2.9 ms of senders' and switches' turns and 1.7 of receivers' in each period, over 29 cores | 1.3 | 3.3 |
| Stenholt in a chain (p50 and p99 below) | 1.5 | 3.7 |
| Stenholt in a relay, at `c984229` | 3.0 | about 5 |

## The design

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
most on the way to one amplifier. We suspect nodes that were still booting when the spinning began, but did not trace it. **So the chain is off by default.**

## What failed

- **Spinning from the start**, at nice -20 or in real time. Nodes boot at ordinary priority, and some had no first turn for 4 to 9 s, in all ten runs.
- **Fewer cores at 20 ms.** The relay took 11.8 and 12.1 in these short runs. Listeners every 4 ms gave 11.7, and with all others every 2 ms,
  9.9, for 1.3 ms more. A napping chain gained nothing. None was kept.
- **Looking for one dear bug fix.** Of the whole machine's samples at 20 ms, switching tasks had 4.3%, `run_node` 1.4% and `sleep_until` 1.3%. No media function had over
  0.53%. Comparing copies (`digest_of`, `CopyCheck::agrees`) had 0.43%, or 0.14 of a core. The older build was not profiled, so most of the rise is not explained.

## What to try next

1. Spin only once every node has had a turn, and not from 1.2 s. Then trace the first two seconds. Naps of 100 µs may do instead of spinning.
2. Repeat the whole nights with time for the check, and take each core away in turn. If the chain wins, choose it under 12 ms.
3. Keep the threads that write disks and evidence off the dispatchers' cores.
4. Two lanes, for the node that a stall catches in its turn. On a calm host the longest turns were 0.3 to 2.1 ms.

`experiments/wake-chain/knobs-and-trace.patch` has the other variants and the trace. It predates the new control plane, so some of it must be merged by hand.
