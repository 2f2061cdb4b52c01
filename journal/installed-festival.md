# The installed festival, run by run

These are the runs of all of Stenholt on the installed nodes that had a 32-core AMD EPYC virtual machine to themselves, with
`bench/festival --installed` and fresh seeds. Several changes lie between the builds, so no row is the gain of one change.
[cheap-nodes](cheap-nodes.md), [switch-process](switch-process.md) and [cold-start](cold-start.md) have the changes, and
[installed-rehearsal](installed-rehearsal.md) has seven more runs, which compared plans for the cores.

| Build | Night | Result | Cores: nodes + switches |
|---|---|---|---|
| `eb41a53e`, the first that ran | quiet, 100 ms, three times | **Collapse.** A tenth of the packets played. Two runs broke `time` | 23 + 6.4 |
| `0a91343d`: lanes rest by timers, and rings copy by words | bad-night, 30 ms | The start took 29.9 s. No gap after it | 20.8 + 4.3 |
| | changeover, 30 ms | The start took 18 s. Gaps at each scene. `election`, `status` and `keep` broke | 20.6 + 4.6 |
| | quiet: 30, 15 and 10 ms | None started. `time` broke at 15 ms, and `slew` at 10 | all |
| `415473d4`, with the controller's first changes | bad-night, 30 ms | Routes began late. Late packets as red's core returned | 11.9 + 3.7 |
| | changeover, 30 ms | Late packets at scenes. `ack` broke | 13.2 + 4.3 |
| | eight starts, 30 ms | Five held | |
| | quiet: 20 ms, and 15 ms twice | Routes began late. In two no packet was late, and in the one under `perf` the latest needed 16.3 ms | 16.5 + 3.9; 18 + 4.2 |
| | quiet, 10 ms | Gaps throughout, and starved control threads | 21.4 + 5.0 |
| `88ded3c4`: a new plan for the cores | bad-night, 15 ms | 3.9 million gaps. `election` and `status` broke. The host withheld 184 s | 21.1 + 4.7 |
| | changeover, 30 ms | Routes began late, and nothing else broke | 11.5 + 3.9 |
| | seven starts, 30 ms | Two held | |
| | quiet, 10 ms | No late packet after 3.1 s | 20.2 + 4.5 |
| `f5a1b87a`: sessions before founding | ten starts, 30 ms | **All held.** All played 1.5 to 1.9 s after the last process started | |
| | four starts at 15 ms; at 10 ms | Three held; two held | |
| `381c59cc` | bad-night, 30 ms | [Two of three held](#at-381c59cc) | 11 + 3.6 |
| `4dee23fa` | bad-night, 30 ms | [**All three held**](../docs/lab/benchmarks.md#the-installed-festival) | 9.9 + 3.7 |
| | bad-night, 15 ms | [Two of three held](#at-4dee23fa) | 11.3 to 14.1 + 3.9 to 4.4 |

The club held one bad night at 6 ms, at `0a91343d`.

## What we got wrong

- **The ring copied byte by byte.** `std::ranges::copy` did not become a `memmove`, and took 43% of a switch. Its tests could not show that, and the first profile did.
- **We expected the frames to be the limit, and it was the wake-ups.** On this host they were 17% of all time, and 6% once lanes rested and were pinned.
- **A slow start fed itself.** Devices that had no table yet asked the keepers, and all 600 decoded each answer.
- **A core that real-time threads fill stops for 45 to 50 ms,** when the kernel serves the ordinary threads that wait there. So an overload of one core is a gap even at 30 ms.

## At `381c59cc`

These bad nights at 30 ms alternated with the rig of `a2dd138d`, with keys.

| Nodes | Seed | Verdict | Latency needed, ms: p50 / p99.99 / max | Host stall, ms | Withheld, s | Cores | GiB |
|---|---|---|---|---|---|---|---|
| installed | 1794063898 | held | 4.19 / 13.9 / 26.0 | 5.4 | 24 | 16.2 | 4.4 |
| | 1137118984 | **`play` broken:** 320,893 gaps, from 46.5 to 49.6 s | 4.16 / 30.9 / 40.8 | 4.0 | 1 | 14.8 | 4.4 |
| | 749782084 | held | 4.16 / 13.9 / 23.4 | 4.8 | 2 | 15.1 | 4.4 |
| the rig | 3351021959 | held | 5.64 / 13.9 / 16.0 | 15.3 | 3 | 11.1 | 7.7 |
| | 1522235002 | held | 5.51 / 13.9 / 18.0 | 2.0 | 2 | 10.6 | 7.7 |
| | 3465370416 | held | 5.51 / 13.5 / 16.4 | 5.2 | 2 | 10.7 | 7.7 |

In the night that broke, each gap was reported. Its late packets fell at 46.5, 48.5 to 48.8 and 49.6 s, while blue's media was cut, so that red alone carried the show. The host was calm.
193,776 frames went round a queue, against 3,197 and 9,275 in the runs that held. So a red switch was probably held up, or short of time. That is not shown, and the run's files were not kept.

## At `5100d24a`

These runs were not alternated with another build.

| Night | Seed | Result | Withheld, s |
|---|---|---|---|
| bad-night, 15 ms | 2371270742 | 1,570 gaps | 34 |
| | 2278627165 | 3,765 gaps. `election` and `status` broke | 9 |
| | a third | cut off by a timeout | 285 |
| the club, bad-night, 6 ms | 1513806630, 1999569202, 2790613685 | **All held.** The worst packet needed 4.98 ms, on 1.5 cores | |

Stenholt took about 24 cores and 5.1 GiB. Both finished runs had stalls of 48 ms, the mark of a core that real-time threads have filled.

## At `4dee23fa`

[The benchmarks](../docs/lab/benchmarks.md#the-installed-festival) have the nine runs. Each round ran the rig, then the installed nodes at 30 ms, then at 15.

- **The night that broke at 15 ms** lost 5.6% of its packets, at 39.4 to 40.5, 42.5, 43.3 to 51.8 and 56.0 to 58.9 s. It had 3,707 violations of `play`,
  one of `election` and 24 of `status`. The first of both the latter was `tower-2-amp-17`, at 45.3 s. Memory more than doubled.
  The host withheld most in this run, but we do not know when, so that is not shown to be the cause. The run's files were not kept.
- **Every installed run warned that frames went round a queue:** 2,050, 340,284 and 1,731,528 at 30 ms, and 800, 6,151,486 and 271 at 15 ms.
  So two of the nights that held 30 ms had more than the one that broke at `381c59cc`. The rig gave no warning.
- Three of three, against two of three on another machine, is too few runs to show that 30 ms has become safe.
