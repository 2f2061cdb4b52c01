# Runs before release 0.1.0

The runs behind the summaries in [docs/benchmarks.md](../docs/lab/benchmarks.md), which describes the machines, and older runs of the swarm and the fuzzers.
[earlier-benchmarks.md](earlier-benchmarks.md) has those before them.

## Against the baseline

Commit `f39a815faa30`, alternating three times with the baseline on one machine.

| Run | Seed | Verdict | Latency needed, ms: p50 / p99.99 / max | Host stall, ms | Withheld, s | Cores |
|---|---|---|---|---|---|---|
| Stenholt, 20 ms | 3640061339 | held | 3.11 / 8.00 / 11.4 | 9.1 | 85 | 9.3 |
| | 2161042079 | held | 3.15 / 9.17 / 16.1 | 13.5 | 31 | 10.0 |
| | 695887717 | held | 3.18 / 8.91 / 13.0 | 11.1 | 60 | 10.1 |
| Stenholt, 30 ms | 1276410652 | held | 3.11 / 8.91 / 13.2 | 15.8 | 54 | 9.5 |
| | 2230089678 | held | 3.08 / 8.13 / 12.9 | 3.5 | 5 | 9.1 |
| | 2814660467 | held | 2.98 / 7.01 / 13.1 | 18.5 | 4 | 8.6 |
| the baseline, 30 ms | 142665129 | **`play` broken** | 2.98 / 29.1 / 58.2 | 18.7 | 127 | 14.2 |
| | 3998071017 | held | 2.85 / 8.78 / 14.9 | 6.6 | 12 | 13.5 |
| | 35788633 | held | 2.82 / 6.62 / 16.9 | 6.8 | 6 | 13.0 |
| Stenholt, sockets, 100 ms | 743749192 | held | 8.52 / 15.9 / 19.7 | 14.9 | 11 | 13.3 |
| | 3292298947 | held | 8.52 / 15.5 / 17.4 | 9.8 | 0 | 12.1 |
| | 4259343028 | held | 8.39 / 15.5 / 19.5 | 3.0 | 0 | 12.5 |
| the same as the test in `make soak` | | passed | 8.52 / 15.9 / 19.0 | 11.5 | 4 | 12.9 |
| the baseline, sockets, 100 ms | 638193654 | **`play`, `rejoin` broken** | 7.67 / 73.4 / 129.3 | 38.6 | 48 | 22.1 |
| | 3282881616 | held | 6.68 / 13.9 / 36.9 | 21.6 | 1 | 18.3 |
| | 3549670924 | held | 6.55 / 54.5 / 69.7 | 48.3 | 2 | 20.3 |

The clubs ran three side by side, on five cores each, and today's had `bench/receivers` on 16 other cores. The host withheld a second at most.

| Club | Most latency needed, ms (host stall), with broken runs in bold | p50 | p99.99 | Cores |
|---|---|---|---|---|
| 15 ms | 6.0 (14.7), 6.6 (2.9), 5.1 (0.9) | 1.6 | 4.7 | 0.6 |
| 10 ms | 6.1 (2.5), 6.6 (15.2), 5.6 (3.2) | 1.6 | 4.7 | 0.6 |
| 7 ms | **8.6** (3.6), 5.2 (1.5), 6.0 (17.9) | 1.6 | 4.7 | 0.6 |
| the baseline, 15 ms | **28.5** (3.6), 9.6 (2.5), 9.3 (2.1) | 2.2 to 2.8 | 5.2 to 15.1 | 1.1 to 1.2 |
| the baseline, 10 ms | **26.5** (2.1), 7.5 (5.5), 6.0 (3.1) | 2.2 to 2.8 | 5.2 to 12.7 | 1.1 to 1.2 |
| the baseline, 7 ms | **31.0** (3.0), **10.8** (1.3), 7.0 (0.9) | 2.5 to 3.0 | 5.9 to 10.9 | 1.1 to 1.2 |

- Five of Stenholt's six runs over rings warned that 24 to 314 frames had found a ring full, most on the way to a stand's screen.
  No gap came of it. Those runs were not traced, but one of `an-hour` was, and there the warning was true. Its 38 frames are exactly those that
  a blue switch sent and one amplifier never took, and no fault had touched that amplifier. A ring is sized for the show's own routes, and the crew had
  given it a stream of 64 channels, of which its ring holds about 35 ms. It fell 71 ms behind while it had that stream. The evidence does not date the
  loss, so that this is when it came is an inference. Had red lost the same frames, that would have been a gap within the latency.

- `bench/receivers` takes the better of two tries. We played 1,185 streams, once only at the second try, and above that its feeders could
  not keep up. GStreamer played 57 and 52. The crash was the script's: it failed on GStreamer's output when that was not whole packets. That has been mended, and [three runs since](earlier-benchmarks.md#the-latest-runs) finished.

## Stenholt at 100 ms

Every run of `3085183cf27c`, in order: `bench/festival --scenario scenarios/NAME.toml [--timestamps kernel]`.
Between them the scenarios leave no promise untested.

| Scenario | Seed | Verdict | Latency needed, ms: p50 / p99.99 / max | Host stall, ms | Withheld, s | Cores | MiB | Cold start, s | Reboot, s | Election, s | Settled spread, ns |
|---|---|---|---|---|---|---|---|---|---|---|---|
| bad-night | 3758048556 | held | 6.0 / 13.0 / 15.8 | 10.6 | 1 | 6.3 | 6,820 | 2.85 | | 0.425 | 60 |
| changeover | 1193153972 | held | 5.9 / 11.8 / 20.0 | 3.2 | 2 | 7.6 | 6,845 | 2.76 | 1.21 | | |
| clock-wars | 1674158018 | held | 5.6 / 12.6 / 19.9 | 12.2 | 6 | 6.7 | 6,820 | 2.81 | 0.25 | 0.420 | 34 |
| bad-night | 1157185933 | held | 6.2 / 12.8 / 19.2 | 4.7 | 3 | 6.7 | 6,820 | 2.80 | | 0.360 | 49 |
| changeover | 3330712298 | held | 6.0 / 11.9 / 20.0 | 9.7 | 1 | 7.4 | 6,843 | 2.82 | 1.19 | | |
| clock-wars | 999724884 | held | 5.8 / 11.5 / 16.3 | 5.2 | 7 | 6.6 | 6,820 | 2.80 | 0.20 | 0.440 | 42 |
| bad-night | 2553176436 | held | 6.1 / 13.0 / 17.6 | 3.3 | 3 | 6.6 | 6,820 | 2.81 | | 0.385 | 54 |
| changeover | 862143039 | held | 6.2 / 12.1 / 16.7 | 4.1 | 1 | 7.5 | 6,846 | 2.81 | 1.26 | | |
| clock-wars | 2498583001 | held | 5.8 / 12.5 / 22.4 | 9.9 | 74 | 7.2 | 6,820 | 2.85 | 0.27 | 0.437 | 38 |
| bad-night, `kernel` | 2738254848 | held | 7.3 / 41.9 / 61.1 | 14.0 | 36 | 10.7 | 6,825 | 2.97 | | 0.346 | 101 |

**All ten held, on a calm host.** Two warned of full rings (2,620 and 327 frames), and the last that one switch's buffers went untested
for 12% of the run. Counting the wait for an absent controller, two of the reboots took 6.6 s.

Nodes have become cheaper since the set before, at `650dac46d1aa`, but nothing was mended that would carry them through its host:

| Scenario | Seed | Verdict | Latency needed, ms: p50 / p99.99 / max | Host stall, ms | Withheld, s | Cores | MiB | Cold start, s | Reboot, s | Election, s | Settled spread, ns |
|---|---|---|---|---|---|---|---|---|---|---|---|
| changeover | 861295357 | held | 6.0 / 13.9 / 21.0 | 13.1 | 42 | 8.8 | 6,892 | 2.82 | 1.17 | | |
| clock-wars | 1688172651 | **`play` broken** | 9.3 / 112.2 / 193.6 | 62.6 | 3,939 | 9.5 | 6,869 | 2.86 | 0.20 | 0.415 | 44 |
| bad-night | 2650476322 | **`play` broken** | 8.7 / 81.8 / 134.4 | 57.1 | 1,177 | 9.0 | 6,869 | 2.94 | | 0.426 | 55 |
| changeover | 2949063441 | held | 7.2 / 36.2 / 85.1 | 36.0 | 705 | 10.0 | 6,893 | 2.82 | 1.28 | | |
| clock-wars | 1363273615 | held | 6.0 / 22.8 / 48.2 | 28.5 | 338 | 8.4 | 6,869 | 2.85 | 0.22 | 0.432 | 42 |
| bad-night | 2379843967 | held | 6.4 / 13.1 / 16.7 | 3.1 | 20 | 8.4 | 6,868 | 2.81 | | 0.420 | 58 |
| changeover | 3353021194 | held | 6.0 / 11.8 / 19.1 | 3.2 | 1 | 7.6 | 6,896 | 2.83 | 1.18 | | |
| clock-wars | 2921453920 | held | 5.8 / 15.3 / 44.8 | 18.9 | 60 | 8.0 | 6,874 | 2.82 | 0.19 | 0.441 | 34 |
| bad-night | 201549767 | held | 6.3 / 12.7 / 18.4 | 15.9 | 7 | 8.4 | 6,868 | 2.81 | | 0.409 | 53 |
| bad-night, `kernel` | 1649513081 | held | 7.5 / 33.0 / 40.9 | 3.3 | 3 | 11.1 | 6,882 | 2.99 | | 0.318 | 92 |

- **Clock-wars and bad-night each held in two runs of three, where three were aimed at.** In the two that broke (1,655 and 185 violations)
  the host withheld ten or eleven cores on average, which is more than it gave. No other promise broke. The changeover after them
  held with eight withheld.
- Reboot leaves out the wait for a route that only an absent controller knew. With it, changeover takes 6.6 s.
- With `kernel` stamps only PTP's timed messages crossed as datagrams.
- All three clock-wars and the last changeover warned of 546 to 4,610 frames that found a ring full.

On a 32-core Xeon with 13 other tasks running, 20 s of reboots, freezes and a flood held with `phy` stamps (28 ms needed, host stall 10).
**With `kernel` stamps it broke `play` during the flood** (121 ms, host stall 14), and that has not been traced.

## An hour

`bench/hour` at `3085183`, seed 317965269, at 100 ms: the whole of Stenholt, with faults, 17,860 requests and a recall each minute.
It had 26 cores of the Xeon and used 10.1. Builds and tests ran on the other six, and for the first 33 minutes an early
[witness](stopped-machine.md) ran beside it, which deepens the host's stalls.

| Most in each quarter, MiB | Memory | The controller's | Devices' disks | Store | Show log | Evidence |
|---|---|---|---|---|---|---|
| 1 | 6,853 | 41 | 6.9 | 2.1 | 7 | 96 |
| 2 | 6,867 | 46 | 17.2 | 3.9 | 11 | 186 |
| 3 | 6,898 | 48 | 23.7 | 4.1 | 17 | 279 |
| 4 | 6,919 | 49 | 19.0 | 4.3 | 24 | 378 |

Memory rose by 1.3%, and stayed within 1 MiB for the last ten minutes. The devices' disks fill and are rewritten. The store's log filled at
30 minutes, after which the store still crept up by 0.3 MiB. The show log stops at 64 MiB. `check` read the 381 MiB of evidence in 120 s and 182 MiB.

**`play` broke, with 1,149,372 avoidable gaps in 6.5 billion packets**, all reported. The other nine promises held. The gaps came in 27 bursts
of 10 to 142 ms. Of those, 23 fell in the host's [spell of every 120 s](rig-stalls.md#the-pause-is-a-spell-of-dear-timers), which came 30 times.
The other four, in minutes 43 to 49, had no witness and are not explained. The worst packet needed 173 ms, and 238 frames found a ring full.

A first start, on all 32 cores, was ended after seven minutes to free six of them. It had met four spells, and missed 19,908 packets in two.
[Two earlier hours](earlier-benchmarks.md#an-hour) broke more.

## Three nights in the simulator

`corvane rehearse shows/club.toml scenarios/three-nights.toml --sim --latency-ms 3.5`, on one core of a busy machine, with
the check. No run broke a promise. The first two had gap totals that differed by about 3,400 in 1.4 billion; the later
ones, after the checker was reworked, are equal.

| Run | Wall | Processor | |
|---|---|---|---|
| 1 | 22 min 51 s | 22 min | no changeovers |
| 2 | 29 min 21 s | 24 min | no changeovers |
| 3 | 26 min 10 s | 24 min | no changeovers |
| 4, at `3664f05` | **31 min 48 s** | 28 min | all ten promises held, with the machine's load at 60 to 290 |
| 5, at `73d1513` | 26 min 1 s | 24 min | all ten held, with the load at 40 to 120 on 32 cores; 526 MiB of evidence |
| 6, at `033ccfc` | 21 min, and about 3 for the check | 21 min | all ten held. Its slowest start from power to playing took 6.0 s |
| 7, at `3085183` | 16 min 55 s | | all ten held, on an idle AMD EPYC |

[The journal](simulator.md) says where the time goes.

## Stenholt in the simulator

`corvane rehearse shows/stenholt.toml scenarios/bad-night.toml --sim --latency-ms 3.5 --threads 4`, seed 1492316838: the eight
promises that it exercises held, needing 3.11 ms. It took 177 s for its 105, on the same busy machine.

## `make test`

Every run since the tests moved to [lockstep](lockstep.md#results). The machines of two and eight cores ran nothing else.

| Commit | Machine | Time | Verdict |
|---|---|---|---|
| `d528117` | 8 cores, an ordinary user, with the build | 15:07 | **failed** on a link to a page not yet written |
| `6467a52` | 32 cores at a load of 70 to 146, a clean clone | 11:45 | **failed**: a starved native sender fell behind. That was the product's fault, and is mended |
| `6467a52` | 2 cores, with about half of the build | 32:34 | passed |
| `20c9d2b` | 8 cores, an ordinary user, with the build | 17:07 | **failed**: the etcd store's unit test did not retry a commit that had timed out. It does now |
| `20c9d2b` | 32 cores at a load of 170 | | stopped after nine minutes, to take in a change |
| `bdc2ad4` | 8 cores, an ordinary user, three times running | 9:11, 8:39, 8:49 | passed |
| `bdc2ad4` | 8 cores beside 4 busy loops, on two machines | 20:13, 22:11 | passed |
| `f1a9980` | 2 cores of eight, after a build on all eight | 38:58 | passed |
| `ac87763` | 8 cores, with most of the build, on two machines | 16:52 | passed on one. The other stopped answering, for no known reason |
| `ac87763` | 32 cores, nearly idle, a clean clone | **7:27** | passed |
| `2ac5e56` | the same, already built | 4:45 | passed |
| `7a74a93` | 32 idle cores, a clean clone | **7:21** | passed |

Some runs in between left out Stenholt, and were made while show edits and few voters were being merged. They found faults, and are not listed.
Stenholt's night is the longest test: 348 s of the 7:27.

## `make realtime`

The same tests on the wall clock at 100 ms, with nothing excused. They are not part of CI. There were two runs, on virtual machines of eight cores that
ran nothing else. At `6467a52` **148 passed and 2 failed**, and at `f1a9980` **179 passed and 2 failed**. Stenholt was skipped, since it needs 24 cores.

| Commit | Failed | Avoidable gaps | Slowest packet | Host stall |
|---|---|---|---|---|
| `6467a52` | `kernel` stamps between three machines | 33 | 110 ms | 29 ms |
| | the grandmaster's machine is killed | 24 | 111 ms | 36 ms |
| `f1a9980` | `kernel` stamps between three machines | 15 | 113 ms | 56 ms |
| | the crew applies a show | 492 | 100 ms | 5 ms |

The last is not the host's fault. Its file says 4 ms, so on the wall clock the apply also changes the latency, and that [is not done on one sample](../docs/design/live-show.md#limits).
It broke `gaps`, `align` and `keep` too.

## The swarm

**The swarm** (`build/swarm --first 4200001 --seeds 2000`, and `--harsh --first 7001 --seeds 300`). No promise broke, and
the true error exceeded none of 494,286 bounds. Devices were locked for 78% and 75% of their waking time. The worst spread among
the locked was 532 ns, and the slowest election 1.39 s. In the 8,000 seeds before those, two broke `status`, and are
[mended](founding.md). In seed 4003534, 38 bounds count as exceeded: after two foundings, a grandmaster whose own
clock was still 15 s out served the right time, and the checker measures against that clock. The devices were 46 ns apart.

At `aad4e39`, `--first 6100001 --seeds 10000` and `--harsh --first 9001 --seeds 300` broke no promise. None of 2,194,318 bounds
was exceeded, and devices were locked for 78% and 73% of their waking time. One of those 10,000 had failed on the commit before
([journal](founding.md#a-flap-in-step-with-the-pulses)).

## Fuzzers and sanitizers

On 4 January 2027, by `tools/fuzz`, at `bcb5557`, starting from the inputs of earlier runs. None had a finding. `frame` ran at
`0272037`, in two halves. `ptp`, `igmp`, `sdp` and `sap` ran earlier, and their parsers had not changed since. Edges are libFuzzer's,
and include the harness and inlined libraries.

| Target | Processor minutes | Runs | Edges | | Target | Processor minutes | Runs | Edges |
|---|---:|---:|---:|---|---|---:|---:|---:|
| `frame` | 10.2 | 28,521,031 | 243 | | `machines` | 10.2 | 356,478 | 21,373 |
| `ptp` | 10.1 | 21,568,761 | 295 | | `faults` | 10.0 | 777,064 | 10,398 |
| `rtp` | 10.1 | 1,293,844 | 1,040 | | `evidence` | 10.0 | 59,115 | 11,020 |
| `igmp` | 10.0 | 23,311,840 | 169 | | `stored` | 10.2 | 17,606 | 16,901 |
| `sdp` | 10.1 | 6,602,736 | 1,570 | | `api` | 10.4 | 27,668 | 15,037 |
| `sap` | 10.0 | 2,102,133 | 1,610 | | `nmos` | 10.6 | 27,485 | 13,978 |
| `control` | 10.1 | 1,861,577 | 2,549 | | `device` | 10.3 | 122,693 | 7,960 |
| `bundle` | 10.1 | 7,123,674 | 202 | | `switch` | 10.2 | 149,841 | 3,958 |
| `tie_line` | 10.1 | 474,811 | 2,412 | | `grandmaster` | 10.1 | 281,412 | 3,012 |
| `show` | 10.3 | 706,679 | 4,455 | | `controller` | 10.5 | 18,523 | 13,103 |
| `scenario` | 10.1 | 545,215 | 2,370 | | | | | |

The targets that run a controller or the checker manage only 30 to 50 inputs a second, so they are the least explored.
`evidence` once gave four findings in a row, and may well have more. The count of edges for `machines` takes in the recording of the plant.

| Under | Ran, with no report left | Did not run |
|---|---|---|
| ASan and UBSan | all the C++ tests, 767; and 116 black-box tests: `bad_input`, `plan`, `pcap`, `check`, `listen`, `api_access` | the other black-box tests, which are long simulations or real-time |
| TSan | 181 C++ tests: `physics`, `worlds` (rings, cables, tie lines, the sound card's bridge), `api`, `store`, and the sim on several threads. In real time, with the launcher and its scribes: `api`, `nmos`, `up` and `monitoring`, 58 tests; and JACK's tone | the single-threaded layers, and the other real-time tests |

That was `make sanitize` at `bcb5557`, taken up again after each of two reports. One was an overflow in the checker, on forged evidence, which is
mended. The other was within libjack, and is [passed over](../tools/sanitize.supp); JACK's tone then had a gap in one run of two.
At `0272037`, 260 of the C++ tests, those of the media path and the checker, passed again under ASan and UBSan.

One night of a fleet ran under TSan too, for the gateway. It made no report, but it broke `play` and lost evidence, so
`make sanitize` heeds only the sanitizer there. TSan sees one process at a time, and so not the rings in memory that processes share.
