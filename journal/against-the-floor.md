# The festival against the floor

All of Stenholt on the installed nodes, with keys, on quiet 32-core AMD EPYC virtual machines whose hosts have other tenants.
*Withheld* is how long the host kept runnable cores waiting, summed over the cores. A run is *calm* if that was under 10 s.
*Before* is `9bf917a0`, and *after* is `578f8e62`. The mends that landed later, among them `f9911863` to the standby, were not timed.

## Declared beforehand

The changeover runs at 30 ms and the bad night at 20 ms, three times each on `9bf917a0` and on the new build, alternating with the floor.
Taken cores and edits run once, at 30 ms. Seeds are fresh, nothing is run again, and every run is reported.

## The result

| | Target | Before | After | |
|---|---|---|---|---|
| changeover at 30 ms | holds in three calm runs | one of two calm runs, and not the busy one | two of three | **missed** |
| bad night at 20 ms | the same | three of three | two of three | **missed** |
| p99.99 less 3 ms, against the floor's | 2×, or 3× on a busy host | 4.0 to 8.0× | 3.8 to 6.5× | **missed** |
| cores in the changeover, against the floor's | 2× | 3.2 to 3.6× | 2.8 to 2.9× | **missed** |
| a devices' core is taken for 500 ms | no gap, no lost lock | all of that time, and locks | nothing, on 22 cores; nor on the switches' 8 | met |
| half of every core is taken for 20 s | only reported gaps, 1.5× the memory, all play after 1 s | 4.6×, and `election` and `status` broke (`dc9667aa`) | only reported gaps, 1.22×, 0.02 s | met |
| 200 edits a second | no gap, p99 of 150 ms | not run here | no gap, 48 ms | met |
| an hour with edits | memory flat after ten minutes | | 0.1% a minute in minutes 11 and 12 (`a821fe18`) | **not shown**: only 12 minutes ran |

The p99.99 leaves out the first round, whose floor met a busier host than three of its four nights did.

**On a calm host the gain is 10 to 18% of the cores and a tenth of the memory. These runs show no gain in the latency that holds.** What changed most is the cost of a taken core, and of overload.
No declared run of the new build met a busy host, so they do not say whether it does better there.

## The declared runs, in order

`bench/floor --against PROGRAM --profile`. Each ratio is against that round's floor. The floor lost no packet.

| Run | Build | Seed | Broken | Avoidable gaps | ms: p50 / p99.99 / max | Cores | MiB | Withheld, s | p99.99 | Cores |
|---|---|---|---|---|---|---|---|---|---|---|
| floor | | | | | 0.81 / 11.0 / 27 | 5.12 | | 18.4 | | |
| changeover | before | 2687646701 | `play`, `election`, `status`, `keep`, the evidence | 17,436,458 | 4.98 / 258 / 586 | 18.61 | 6,436 | 259.9 | 23× | 3.64× |
| changeover | after | 1575097158 | | 0 | 3.21 / 12.04 / 17.6 | 14.45 | 3,745 | 3.2 | 0.8× | 2.82× |
| bad night | before | 464236911 | | 0 | 3.93 / 11.01 / 17.0 | 16.44 | 4,039 | 2.4 | 0.7× | 3.21× |
| bad night | after | 1982500235 | | 0 | 3.83 / 10.35 / 13.8 | 13.47 | 3,689 | 1.3 | 0.7× | 2.63× |
| floor | | | | | 0.81 / 1.95 / 14 | 5.13 | | 11.8 | | |
| changeover | before | 2178071783 | | 0 | 3.38 / 12.98 / 23.7 | 16.60 | 4,198 | 7.8 | 5.1× | 3.24× |
| changeover | after | 1835033342 | `play`, at the cold start | 2,442 | 3.24 / 12.58 / 30.0 | 15.00 | 3,782 | 7.9 | 4.9× | 2.92× |
| bad night | before | 3539236684 | | 0 | 3.90 / 10.88 / 15.9 | 15.28 | 4,011 | 1.8 | 4.0× | 2.98× |
| bad night | after | 1282801536 | | 0 | 3.83 / 10.35 / 16.9 | 13.73 | 3,664 | 6.5 | 3.8× | 2.68× |
| floor | | | | | 0.80 / 1.61 / 8.1 | 4.73 | | 1.4 | | |
| changeover | before | 2838762860 | `play`, at the cold start | 10,820 | 3.51 / 15.86 / 30.0 | 16.10 | 4,120 | 1.8 | 8.0× | 3.40× |
| changeover | after | 4289761431 | | 0 | 3.18 / 11.67 / 18.3 | 13.62 | 3,764 | 1.0 | 5.4× | 2.88× |
| bad night | before | 1353324716 | | 0 | 3.90 / 10.88 / 18.1 | 15.76 | 4,029 | 1.5 | 4.9× | 3.33× |
| bad night | after | 383058325 | `play`, at 27.8 s | 358 | 3.83 / 13.50 / 22.3 | 13.45 | 3,669 | 3.3 | 6.5× | 2.84× |

Then, on the new build at 30 ms. The host withheld under 2 s in each.

| Run | Seed | Result |
|---|---|---|
| `bench/disturbed devices` | 4174366904 | 22 cores, no avoidable gap and no lost lock. A taken core's lanes were up to 25 ms late, and no packet needed over 18.5 ms |
| the night before `half`, undisturbed and not profiled | 2273025498 | held. 2.88 / 11.27 / 16.3 ms, 11.74 cores, 3,555 MiB |
| `bench/disturbed half` | 3066876854 | 2,304,516 gaps, all reported. 4,349 MiB, no lost lock, and the last gap 0.02 s after |
| `bench/throughput` | 2007865402 | paced: p50 20.6 ms, p99 48.3, worst 66. Flat out: 1,304 a second, p99 65 ms. No gap and no wrong answer |
| `bench/disturbed switches` | 2417807416 | 8 cores, no avoidable gap and no lost lock |

**The cold start is not clean, in either build.** Many starts have gaps that are reported and that the checker does not count as avoidable: 22,128, 83,859 and 98,677 in three of the nights above, and up to 259,416 in starts of 4 s.
In each of the new build's four quiet nights, 1 to 22 clocks also lost their lock again before 2.6 s. `bench/disturbed` prints those apart, and counts only the locks that are lost once cores are taken.

## Where the time went

The third round's changeovers. The limit is the floor: 4.7 cores, of which about 0.6 are switches, and 0.8 / 1.6 ms after the packet is full.

| Phase, s: half / 90% / last | Before | After |
|---|---|---|
| started | 1.02 / 1.09 / 1.11 | 0.88 / 0.99 / 1.04 |
| read a first packet | 1.44 / 1.47 / 1.81 | 1.35 / 1.38 / 1.40 |
| locked | 1.65 / 1.69 / 3.80 | 1.59 / 1.66 / 2.03 |

In the new build's other two changeovers the last locked at 2.82 and 4.13 s, so that tail is no shorter.

| A packet, ms: typical / slowest 1% / slowest 0.01% | Before | After |
|---|---|---|
| its sender woke late | 0.1 / 0.3 / 2.3 | 0.1 / 0.3 / 1.9 |
| in the switches | 0.8 / 1.9 / 7.7 | 0.7 / 1.7 / 4.1 |
| until it was read, with the receiver's rest | 2.6 / 10.2 / 14.3 | 2.6 / 9.2 / 11.3 |
| its receiver woke late | 0.2 / 2.3 / 5.6 | 0.1 / 1.9 / 3.8 |

| Threads, on average: computing / waiting for a core / on disk | Before | After |
|---|---|---|
| 12 switch processes | 3.9 / 0.2 / 0 | 2.9 / 0.2 / 0 |
| 17 desks' lanes | 2.3 / 1.5 / 0 | 2.1 / 1.4 / 0 |
| 141 senders' | 2.3 / 11.4 / 0 | 2.2 / 10.6 / 0 |
| 448 receivers' | 3.5 / 15.3 / 0 | 2.9 / 12.4 / 0 |
| 606 standby lanes | none | 0.0 / 0.5 / 0 |
| 614 control threads | 1.7 / 11.6 / 0 | 1.6 / 8.4 / 0 |
| 3,900 writers | 0.8 / 30 / 11 | 0.4 / 10 / 3.9 |
| the launcher | 0.8 | 0.5 |
| tenths of a second in which a core was over 90% full | 64 | 8 |

The latest were lanes whose core had been busy for 11 to 54 ms on end, often beside a desk, and switches 7 to 11 ms behind.
In a changeover of `2f31a7ff`, four bursts of five came 0.3 s after a recall. Control then took 25 to 45% of every devices' core, while a switch's core was 99% full.

## What stands in the way

- **The changeover: the cold start.** In the broken run, 74 routes began late at 1.59 s, the first by 33 packets. No packet missed its deadline in any of the three. The old build broke in the same way. [The start's margin](cheap-recalls.md) is about 0.3 s.
- **The bad night: a lone network.** At 27.8 s red's media is cut and blue's is 2 ms late. A blue switch then ran 9 ms late and a receiver 10, with nothing stolen, so packets needed 22.3 ms. At 20 ms a receiver's rest takes about 6 of them.
- **p99.99: the rests.** Twice the floor's would be 6 to 7 ms in all, but the slowest 1% wait 9.2 ms to be read at 30 ms, and 6.7 at 20, by readers that are under 2 ms late. [Shorter rests cost cores](one-slow-core.md#how-long-a-receiver-rests), so this row and the next pull against each other.
- **Cores: three parts.** Twice the floor is 9.5 to 10.3 cores, and a quiet night takes 11.7. In the changeover, lanes take 7.2 where the floor's nodes take about 4.2, and switches 2.9 against 0.6. Control, writers and the launcher take 2.5, and the floor has none.
- **The hour** did not fit in the 15 minutes that a run could have on that machine. Memory by minute was 3,641, 3,701, 3,722, 3,739, 3,751, 3,760, 3,765, 3,779, 3,787, 3,792, 3,797 and 3,800 MiB. The controller's part grew by 1 to 2 MiB a minute, and its log of requests fills only after half an hour.

## The runs on the way

Every one, on five other machines. `a821fe18` has most of the new work, and *part* is `ec5042e3` with the switches' first changes.

| Build | Run | Avoidable gaps | ms: p99.99 / max | Cores | GiB | Withheld, s | Also |
|---|---|---|---|---|---|---|---|
| `2f31a7ff` | changeover at 30 ms | 49,200 | 35.7 / 51.0 | 18.1 | 4.4 | 35 | |
| | bad night at 20 | 1,574 | 16.7 / 30.7 | 17.6 | 4.7 | 18 | standbys woke together, and filled every core |
| | changeover at 30 | 0 | 19.1 / 31.9 | 17.0 | 4.1 | 3 | |
| | bad night at 30 | 0 | 13.9 / 25.6 | 15.5 | 3.9 | 8 | |
| `dc9667aa` | devices' cores taken | 18 | 17.0 / 31.7 | 16.1 | 3.9 | 3 | |
| | undisturbed | 0 | 12.7 / 15.4 | 16.6 | 3.9 | 7 | |
| | half taken | 19.2 million | 260 / 568 | 17.5 | 18.0 | 17 | `election` and `status` broke: 2,493 locks were lost |
| | switches' cores taken | 0 | 18.6 / 28.8 | 18.2 | 3.9 | 24 | |
| | edits | 0 | | | | 2 | p99 60 ms; 940 a second flat out |
| | 13 minutes of the hour | 2.8 million | 96 / 281 | 16.8 | 9.3 | 606 | `election` and `status` broke. Each stall raised the memory for good |
| part | changeover at 30 | 23.7 million | 1,778 / 1,995 | 23.4 | 9.4 | 413 | `gaps`, `election`, `status`, `ack`, `keep` and the evidence broke: see [the trace](cheap-recalls.md) |
| | bad night at 20 | 9,874 | 11.5 / 21.6 | 15.0 | 6.3 | 12 | routes began late at the cold start, and one burst of 3 ms |
| | devices' cores taken | 0 | 11.9 / 17.4 | 13.4 | 6.2 | 1 | |
| | undisturbed | 0 | 11.9 / 17.4 | 14.1 | 6.3 | 10 | |
| | half taken | 3.5 million | 145 / 371 | 14.2 | 7.0 | 1 | `election` and `status` broke: 32 locks were lost at one instant |
| | six starts of 4 s, at 30, 20 and 12 ms | 0 | | | | | |
| `a821fe18` | 12 minutes of the hour | 0 | 11.8 / 29.6 | 13.0 | 3.7 | 34 | all held, with 3,543 requests |

## The floor

`bench/floor_plant` shares no code with the product, so that it does not move when the product does. Its shape comes from `corvane plan`, and for Stenholt is the same, byte for byte, as that of the probe by which the targets were set.

**It takes about a tenth fewer cores than that probe, so the ratios here are stricter.** Against the probe's 5.4 to 5.8 cores, the changeover takes 2.3 to 2.8 times as many.
The probe reads its thread's processor time twice in each send, which is two system calls. The host's changes hide how much of the difference that explains.

| Side by side, for 10 to 15 s | Cores | ms: p50 / p99.99 / max | Withheld, s |
|---|---|---|---|
| the probe, then ours | 5.82, 5.42 | 0.81 / 6.6 / 23, and 0.81 / 9.2 / 16 | 34, 38 |
| the same | 5.42, 4.93 | 0.81 / 1.5 / 2.5, and 0.81 / 1.8 / 4.5 | 0.5, 0.5 |
| the probe; without those calls; ours | 6.34, 5.51, 5.04 | 0.81 / 3.3 / 5.6, 0.81 / 2.8 / 5.8, and 0.81 / 1.3 / 4.4 | 6, 4, 0.3 |

Beside `2f31a7ff` the probe took 5.42 and 5.57 cores, with a p99.99 of 1.8 and 1.4 ms. Beside *part*, ours took 5.43, with 6.4 ms.
