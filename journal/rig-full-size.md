# The rig at full size

## The problem

Stenholt is 666 processes and 3.6 M deliveries a second, and must fit 22 cores and 8 GiB. The first rig took 26 cores
and broke `play` from its second second.

Unless it says otherwise, a figure is from a 32-core AMD EPYC virtual machine whose host has other tenants. It is a hard
place: a plant that only moves frames over sockets, which took 13 cores on the design's machine, took 23 to 24 there and
delivered 87% at best. One run a figure; the same build varied by up to 4 cores from hour to hour.

## Starting

Each process first parsed the show, written out in full: 30 ms and 9 MB apiece, and 2.3 s to launch and end a run
(20 Intel cores). A snapshot of the parsed structs made that 0.8 s, and follows new fields without being told.

## Cores over sockets

| Tried | Result | Kept |
|---|---|---|
| first version, switches ticking at 250 µs | 26.0 cores | |
| reuse the latest frame buffer; take a backlog in batches | 25.5 | yes |
| one bundle for each of a host's turns, not each of the switch's | 27.1 → 26.0 | yes |
| no address randomisation, so that processes share branch predictions | an amplifier's turn 15 → 12 µs (Intel) | yes |
| huge pages for the heap | 15 → 17 µs | no |
| link-time optimisation, without PIE | 15 → 12 µs, and two minutes to build | not yet |
| bundles of 60,000 bytes for 16,000 | within the noise | no |
| ticks of 1 and 2 ms for 250 µs and 1 ms | 27.5 → 25.2; club 1.2 → 0.6 (Intel) | from 50 ms of latency |

The wrong guess was that waking is the cost. An empty sleeper takes 3.5 µs a wake, and halving the hosts' wakes saved
them 0.4 of 12.7 cores. The profile was flat, with over half of it in the kernel, and each process's cost followed its
bytes. That points at memory traffic: a frame is copied four times at each hop, two of them through cold kernel buffers.

With all of that, bad-night over sockets took 20.0 cores and still broke `play` (219 ms at worst, host stall 64 ms).

## Rings instead

Eleven quiet seconds, one after another on one machine:

| Cables | Ticks, switch and host | Cores | Latency needed: p50 / p99.99 / max | Host stall |
|---|---|---|---|---|
| sockets | 1 ms, 2 ms | 20.9 | 7.0 / 19.4 / 30.8 ms | 8.2 ms |
| rings | 1 ms, 2 ms | 11.2 | 5.8 / 10.6 / 14.0 ms | 9.2 ms |
| rings | 500 µs, 1 ms | 12.6 | 3.6 / 7.7 / 11.6 ms | 4.4 ms |
| rings | 250 µs, 1 ms | 13.9 | 2.9 / 6.9 / 10.3 ms | 5.5 ms |

So a big plant gets rings, which cost 2.5 GiB, and a small one keeps sockets, which are closer to real cables.
[cables.md](cables.md) later took up long bundles and link-time optimisation again, and [latency.md](latency.md) gave rings to any plant under 50 ms.

## Bad-night over rings, at 100 ms

`bench/festival`, every run. All had a cold start within 2.9 s, an election within 0.42 s and a settled spread within 57 ns.

| Ticks | Seed | Verdict | Latency needed: p50 / p99.99 / max | Host stall | Cores | MiB |
|---|---|---|---|---|---|---|
| fast | 493273767 | held | 2.9 / 43.5 / 86.6 ms | 47.1 ms | 16.0 | 6,839 |
| fast | 3530247232 | **`play` broken** | 2.7 / 100.7 / 150.6 ms | 49.9 ms | 14.2 | 7,395 |
| fast | 193538796 | **`play` broken** | 2.9 / 78.6 / 142.4 ms | 50.0 ms | 14.4 | 6,365 |

The hosts' cores were half full and the switches' a third, and a core that fills is taken away for 50 ms
(rig-stalls.md). So the hosts were given more of the cores, and rings the slow ticks too when there is latency to spare.

| Scenario | Seed | Verdict | Latency needed: p50 / p99.99 / max | Host stall | Cores | MiB |
|---|---|---|---|---|---|---|
| bad-night | 242082803 | held | 5.8 / 11.3 / 12.8 ms | 2.7 ms | 9.6 | 6,919 |
| changeover | 4273971136 | **`play` and `ack` broken** | 5.6 / 100.0 / 100.0 ms | 5.7 ms | 10.3 | 8,244 |

That is one run of each, and the host was quieter than before, so it does not yet prove the cure. The changeover's failure
was not lateness: five acknowledged routes never ran, the first at broadcast-radio. It also passed 8 GiB, and its
slowest reboot took 6.6 s to play.

## Before the baseline

Commit `20820fa115b6` on a quiet EPYC machine, every run. The reboot of 6.59 s was the figure's fault (last-words.md).

| Scenario | Seed | Verdict | Latency needed, ms: p50 / p99.99 / max | Host stall, ms | Cores | MiB | Cold start, s | Reboot, s | Election, s | Settled spread, ns |
|---|---|---|---|---|---|---|---|---|---|---|
| bad-night | 3575639994 | held | 6.0 / 11.4 / 25.0 | 3.9 | 11.2 | 5,682 | 2.76 | | 0.336 | 52 |
| bad-night | 2167237103 | held | 5.8 / 11.5 / 20.3 | 11.1 | 9.3 | 5,674 | 2.81 | | 0.377 | 49 |
| bad-night | 768525677 | held | 6.0 / 11.1 / 22.7 | 6.1 | 9.5 | 5,686 | 2.73 | | 0.412 | 67 |
| bad-night, `kernel` | 930019369 | held | 6.5 / 29.1 / 38.7 | 7.1 | 15.0 | 5,959 | 2.84 | | 0.387 | 100 |
| changeover | 1829204464 | held | 5.7 / 14.0 / 25.5 | 10.8 | 13.6 | 5,658 | 2.84 | **6.59** | | |
| changeover | 3601584257 | held | 5.8 / 13.6 / 36.8 | 12.5 | 11.7 | 5,665 | 2.75 | 1.20 | | |
| changeover | 2226291906 | held | 5.6 / 10.9 / 24.4 | 5.5 | 11.8 | 5,665 | 2.81 | 1.26 | | |
| clock-wars | 1363307056 | **broken** | 5.6 / 100.7 / 104.2 | 49.9 | 11.0 | 5,724 | 2.87 | 0.24 | 0.408 | 38 |
| clock-wars | 4226199501 | **broken** | 5.6 / 100.6 / 105.9 | 49.7 | 10.8 | 5,708 | 2.90 | 0.18 | 0.438 | 39 |

## The flood

Clock-wars broke from 134 s, when every uplink is flooded, and five million frames found their cable full. The guess was
that junk was copied across the cables. It never was: it was only queued, but one frame at a time, and the core switch's six
100G uplinks make that 58 M pushes a second.

| Option | Why, or why not |
|---|---|
| a formula for the wait behind a flood | cheapest, but a second model of the queue, which could drift from the first |
| **junk waits as counted runs** | chosen, and the only one built: a test shows that every real frame leaves or drops as it did before |

The cost is now by the burst, and bursts under 1 µs apart are joined, which clock-wars' are not. On the Xeon a core switch
took 36 to 74% of a core under the flood, and 24 to 55% without. Clock-wars at full size is in docs/benchmarks.md.

## A slower machine

On a 32-core Xeon, short-night took 20.1 cores, and 39 receivers were behind throughout. Each process's time and `perf` showed
that nearly all of it is waiting for memory: a frame costs a switch about 1 µs, and an amplifier's turn 24 µs for four frames.
**Equal loads on two cores cost up to 2.5 times as much on one as on the other**, and the whole machine's costs swing by half
within a second. Other programs ran beside all of these trials, so only large differences count. Eight quiet seconds, in this order:

| Build | Cores: hosts, switches | A console's share of a core | Packets missed |
|---|---|---|---|
| as it was | 12.5, 7.6 | 30% | 1,619,059 |
| a ring starts afresh when it empties | 11.8, 7.7 | 28% | 960,144 |
| and is read 4 KiB ahead | 11.5, 6.2 | 22% | 515,646 |
| and a device takes 12 KiB at a time | 10.0, 6.3 | 17% | 54,165 |
| and one that only listens wakes every 4 ms | 8.4, 6.8 | 17% | 50,883 |
| as it was, again | 10.0, 7.3 | 25% | 109,356 |

All four were kept, though the last row shows how much of that may be the machine. Fetching the pool's next buffer ahead
only moved the wait, and was dropped. Seats now follow the measured costs, with packets counted twice, since a stall
leaves a backlog of packets but not of turns. That was not enough, because no plan knows which core will be slow. So a
busy node that is 5 ms behind may roam to an idle core of its group. Sixteen seconds with four of flood, in this order:

| Seats | Latency needed: p99 / max | Packets missed | Broken |
|---|---|---|---|
| pinned | 110 / 196 ms | 1,779,890 | `play`, `election`, `status` |
| roaming | 50 / 86 ms | 0 | |
| pinned | 101 / 199 ms | 525,708 | `play`, `election`, `status` |
| roaming | 25 / 234 ms | 56,007 | `play` |

A later 17 s with roaming broke `play` too (136 ms). What remained was the core switches, at up to 74% of a core each, mostly in copying.
