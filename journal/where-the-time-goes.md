# Where the time goes

The main job is Stenholt's bad night on the installed nodes: `bench/festival --installed --profile --latency-ms 15`. [The manual](../docs/lab/installed-rehearsal.md#where-the-time-went) explains the measures.
A night lasts 105 s however fast the machine, so its time is a packet's: from its first sample until a receiver has handed it over.
The host was a quiet 32-core AMD EPYC virtual machine, which shares its hardware with other tenants.

## The limit

| | Limit | How it is counted |
|---|---|---|
| a typical packet | 1.1 ms | 1 ms to fill it, and three switches and 2 km of fibre |
| the slowest packets | 3.1 ms, and the host's longest stall | the same, and the 2 ms by which the scenario delays the only working network for 21 s |
| cores | 4.5 to 6.1 | measured: 600 processes that only wake and copy the festival's 3.6 million frames a second through shared memory. Their p99.99 was 2.0 to 4.5 ms, with no delay |
| the cold start | 1.5 s | an empty store may listen for that long before it founds a show |

## Before: the nodes of `5100d24a`

Seed 2241036707, at 15 ms. It **broke** `play`, `election` and `status`, with 1.4 million gaps, on 25.2 cores. The host withheld 59 s, most of it in the last two seconds.

| Phase, s after power-up | Half | 90% | Last |
|---|---|---|---|
| started | 1.13 | 1.27 | 1.32 |
| read a first packet | 1.66 | 1.71 | 1.90 |
| locked | 2.08 | 2.24 | 2.49 |
| checked, after the night | | | 27 |

| A packet, ms | Typical | Slowest 1% | Slowest 0.01% |
|---|---|---|---|
| its sender woke late | 0.2 | 1.3 | 13 |
| in the switches' processes | 0.7 | 3.6 | 115 |
| until it was read: that, the receiver's rest, and the next row | 1.8 | 6.1 | 123 |
| its receiver woke late | 0.2 | 1.7 | 25 |
| the receiver's turn | 0.1 | 1.4 | 7 |
| **needed in all**, by the first copy | **3.4** | | **24.6** |

| Threads, on average | Of | Computing | Runnable, but waiting | On disk | Asleep |
|---|---|---|---|---|---|
| switches | 9 | 4.4 | 0.3 | 0 | 48% |
| desks' first lanes | 17 | 3.2 | 2.1 | 0 | 69% |
| other senders' | 141 | 3.1 | 34 | 0 | 74% |
| receivers' | 442 | 6.4 | 32 | 0 | 91% |
| standbys | 600 | 3.3 | 32 | 0 | 94% |
| control | 604 | 2.0 | 33 | 0 | 94% |
| nodes' logs, evidence and disks | 3,820 | 1.1 | 12 | 5 | 99% |
| the launcher, with the profiler | | 1.0 | | | |

Nothing sends but by copying, so that is in the computing. Real-time threads filled 33 to 67% of each switch's core, and 72 to 89% of each host's. 7% of all cores' tenths of a second were over 90% full.

| Gaps at | Who was late | Why |
|---|---|---|
| 1.8 s | routes began up to 120 ms late | booting takes 27 cores for 1.2 s, and the control threads then need 8 |
| 20.9 s | a blue switch, 10 ms, while red lost 2% | the host took its core |
| 85.7 s | a stage box and an amplifier, 25 ms | their core was 94% full, and busy for 51 ms on end |
| 103.7 to 105 s | all, by up to 125 ms | the host stopped most cores together |

**So the machines are busy.** Lanes wait for a core five to ten times as long as they compute, and a core that the host slows by a quarter is full.

## After

With [the tail's changes](installed-tail.md) and [cheaper turns](cheap-turns.md), on a like host. Each ran once, and all **broke**.

| | bad-night, 15 ms | bad-night, 10 ms | changeover, 12 ms | 26 s at 15 ms, each core taken in turn |
|---|---|---|---|---|
| seed | 1188431079 | 3743087073 | 339087891 | 1651618477 |
| the host withheld, s | 1.7 | 4.0 | 97 | 4.0 |
| broken | `play` | `play` | `play`, `election`, `status`, `ack` | `play` |
| gaps | 1,718, at 49.85 s | 57,131: late routes, and at 17.0, 29.4 and 48.8 s | 1.4 million | 8,200, in three bursts |
| started, s: half / 90% / last | 1.03 / 1.11 / 1.16 | 1.12 / 1.30 / 1.37 | | 0.94 / 1.04 / 1.10 |
| read a first packet | 1.41 / 1.42 / 1.45 | 1.64 / 1.70 / 2.43 | | 1.33 / 1.35 / 1.40 |
| locked | 1.69 / 1.89 / 3.29 | 1.87 / 2.03 / 4.31 | | 1.62 / 1.71 / 4.69 |
| checked, s | 10 | 7 | | 3 |
| sender late, ms: typical / 1% / 0.01% | 0.1 / 0.3 / 0.9 | 0.1 / 0.3 / 1.4 | | 0.1 / 0.3 / 27 |
| in the switches | 0.7 / 1.5 / 2.8 | 0.6 / 1.4 / 6.7 | 0.9 / 10 / 29 | 0.7 / 1.8 / 14 |
| until read | 1.7 / 5.1 / 6.7 | 1.3 / 3.1 / 21 | 2.0 / 13 / 53 | 1.8 / 6.1 / 33 |
| the receiver's turn | under 0.1 / 1.2 / 2.0 | under 0.1 / 0.7 / 1.8 | 0.1 / 1.5 / 9.2 | under 0.1 / 1.2 / 3.8 |
| **needed:** p50 / p99.99 / max | 3.2 / 9.3 / 19.9 | 2.8 / 12.7 / 25.9 | 3.2 / 22 / 76 | 4.3 / 16.5 / 22.8 |
| switches: computing / runnable | 3.7 / 0.2 | 4.3 / 0.5 | 5.8 / 1.2 | 3.5 / 0.2 |
| first lanes | 9.7 / 46 | 11.5 / 66 | 14.0 / 98 | 9.9 / 49 |
| standbys | 0.1 / 0.1 | 0.1 / 0.3 | 1.1 / 6.7 | 0.2 / 0.2 |
| control | 1.6 / 8.4 | 1.5 / 11 | 2.4 / 82 | 1.6 / 11 |
| logs, evidence and disks; and on disk | 0.6 / 17 / 0 | 0.6 / 23 / 0.2 | 1.5 / 204 / 53 | 0.6 / 15 / 0 |
| hosts' cores, % full | 47 to 64 | 54 to 74 | 75 to 92 | 50 to 67 |
| cores; GiB | 17.4; 3.8 | 19.7; 4.2 | 25.6; 7.1 | 18.4; 3.8 |

The last column's night has red alone and 2 ms late for 16 s. A typical packet takes 2.6 to 2.9 times its limit, and the plant about three times the cores of one that does nothing.
**It is now the tail:** on a calm host the cores are little over half full, and the gaps are in moments when many cores are slow together. [What stands in the way](installed-tail.md#what-stands-in-the-way) has those.
