# An overload that fed itself

## The problem

One bad night in three at 15 ms had 10.3 million gaps over 20 s, and took 9 GiB. The guess was that a device with gaps saves and logs them, and so costs twice as much.
**That was true, and was not the cause.** A sixth of Stenholt on eight cores of a busy machine collapsed in the same way with no fault at all, and its profile showed both switch processes on the launcher's core.

*Quiet* runs had a 32-core EPYC virtual machine to themselves. Each figure is from one run.

## Causes, and what each change gained

| Cause | Change | By itself |
|---|---|---|
| **The mover took a long turn for a stall.** A switch that was clearing a backlog went to the spare core, and so did the next. Two did not fit there, so both stayed behind and were moved again | A switch shows that it runs every 64 frames. The spare takes one core's switches | A sixth, with all cores stopped once for 30 ms: 2.9 million gaps over 12 s became 7,778, and 1.9 GiB became 1.0 |
| Each gap was an incident and a line of the show log, and woke control. Desks told theirs as fast as the controller answered | In a storm a device joins each output's gaps, tells them five times a second, and is not woken for them. The show log is written in batches | A sixth, with 30% loss on both networks and then silence: 122,475 lines and 25 reports of lost incidents became 16,085 lines that count all 1,271,491 packets. Devices' control took 0.5 cores for 0.84, and 0.32 with no gaps. The API and the log's writer took 0.15 for 0.55 |
| The core of the desk with 125 µs packets was 85% full beside others at 55. When it filled, its ordinary threads starved, and the kernel stopped its lanes for 50 ms | The plan counts a timer interrupt for each such turn | Quiet, at 10 ms: that core is 53% full, and the others 57 to 67 |
| The same stop could come on any full core | Ordinary threads had two cores of their own, and the launcher's. This was taken out again: see the cold start below | Not measured apart. The watcher still sees a stop of 50 ms in most runs, which was not traced |
| A standby took time from other first lanes, to read what its own must read again | It is below every first lane, unless it only sends | A sixth, overloaded: standbys took 0.2 cores for 0.6. Gaps were no fewer |
| A starved control thread lets its lock lapse, and its node's records pile up | After 100 ms it takes a turn among the lanes | Not measured apart |
| When a switch stalled, all its lanes watched for packets, so it had to wake them and their standbys | They looked each millisecond for 50 ms. This is [taken out again](../experiments/polling-lanes/), since it lost sound in two tests: after a stop that the latency had room for, and at two racks with sound cards | **Not shown.** At 10 ms the old way collapsed once and the new did not, but with stalls of 4 ms p99.99 was 12.0 ms for the old and 12.5 for the new |
| `up` gave each of 62 switches a process. They took 7.4 of their 8 cores | A big plant at a short latency groups all but its roots | With edits at 15 ms: 5.7 cores, and every request was answered |

With 40% of every core taken for 4 s, quiet Stenholt now plays again as soon as the cores return, and takes 5.4 GiB. With only the mover, the storms and the standbys mended it took 6.8. Memory still grows for as long as a core is too full for its lanes.

A machine that has never touched its memory makes that worse: the host then steals time for each new page. The first night on one took 17 s to start, had 85 million gaps and 31 GiB, and the host withheld 955 s. Later machines had 32 GiB touched first.

## Tried, and not taken

| | |
|---|---|
| A backlog in steps ([taken later](switch-work.md#a-backlog)), so that the three processes on a packet's way overlap | With the switches' cores stopped for 4 ms, p99.99 was 10.1 ms against 12.5. With all cores stopped it was 21.0 against 19.1, on a less calm host. Twice a switch stayed busy for 30 ms or more. It deserves more runs |
| No mover | That run's gaps had another cause, so it says nothing |
| No prefetch in the lanes | By halves, an amplifier's lane took 6.5% more, and a stage box's the same. It stays |

A switch that stays awake, and a core for red's root alone, were not tried.

## The last runs

These were quiet, each declared beforehand and run once. **All broke.** The build had all the changes above, and neither mend of the cold start below.

| | changeover, 12 ms | clock-wars, 12 ms | bad-night, 15 ms, each core taken in turn | twelve minutes, 15 ms |
|---|---|---|---|---|
| seed | 588357861 | 2094769527 | 2758802607 | 477164166 |
| broken | `play`, `ack` | `play` | `play` | `play` |
| avoidable gaps; bursts | 350,045; 25 | 318,790; 24 | 62,269; 10 | 14,144; 8 and the start |
| needed, ms: p50 / p99.99 / max | 2.9 / 19.7 / 74 | 2.4 / 14.7 / 35 | 3.4 / 18.1 / 41 | 2.7 / 7.0 / 20 |
| the host withheld, s | 69 | 74 | 55 | about 8 |
| cores; GiB | 22.1; 4.4 | 20.1; 4.4 | 18.0; 4.1 | 17.0; 4.2 |

- **The host stole from most cores together** in the first three. We read their first 8, 10 and 7 bursts, and each had stolen time on 18 to 32 cores: 0.2 to 14 s in all. Switches were then up to 18 ms late. The later bursts were not read.
  In changeover, `ack` broke 51 times, first as a receiver missed a scene's sample at 12.6 s. That was not traced.
- **A plant that does nothing** read its packets after 0.8 / 1.8 / 3.2 ms, on 5.4 cores of the same host. It ran just after the host had calmed, so compare it only with the twelve minutes: we need 3.8 times its p99.99, on 3.1 times its cores.
- **The twelve minutes lost 118 packets after the start,** of 1.3 billion, and the host was not the cause. Five bursts came 0.1 s after a scene's recall, on one core that was then 85 to 96% full.
  In the other three a blue switch was 11 to 23 ms late and a receiver 4 to 15. Why those cost a packet was not traced ([a likely cause](switch-work.md#a-late-blue-switch)).
- Memory rose from 3,984 to 4,308 MiB, by 61 in the first 90 s and 26 in the last. The controller had 18 of the 324 and the launcher 53. So it is not shown to be flat, and the hour was not run.
- **The cold start had become worse.** In all four, the last devices began their routes late, by 56 to 503 packets in the first violation of each. The last process started after 1.4 to 1.5 s, where it had been 1.2. The likely cause is the two cores that were set aside.
  Letting hosts and their ordinary threads use those while they boot did not mend it: three starts of three at 15 ms then began routes late (3,088, 5 and 268 violations).
  So the two cores are no longer set aside, and that design is in [experiments](../experiments/cores-for-writers/). The runs in this part had it.

An earlier bad night at 12 ms, with the backlog in steps, had 38,137 gaps: late routes, and one burst at 53.6 s.

## Edits

| Stenholt, quiet, 15 ms | Paced: p50, p99 in ms | Flat out, a second | Packets of gaps, in each | The host |
|---|---|---|---|---|
| traced, with the backlog in steps | 38, 149 | 596 | 441 and 13,566 | stole 4 to 5% |
| the declared run | 60, 2,039 | 55 | 198,704 and 204,791 | stole 9% |

No answer was wrong. Edits had seemed to cause gaps because they ran under `up`, whose switches had no time left, and the API had then queued behind a line of the log for each gap.
The edits also add streams: the lanes take 13 to 14 cores and the switches 6, and the median core is 80 to 85% busy. The declared run was not traced.

Flat out, the median edit took 78 ms: 24 in the store's two commits, 9 on the receiver's disk, 13 to join, take hold and prove, 5 on the cables, and 8 in HTTP and the client. For 1,500 a second it must take 33.
The store shares one disk with 900 syncs a second of the devices'. The controller's thread was 59% busy, and its profile is flat, so it would be the next limit at about 1,000 a second.
A journal that SQLite reuses, in place of one that grows, was not tried. Nor was [history in pieces](../experiments/history-in-pieces/).
