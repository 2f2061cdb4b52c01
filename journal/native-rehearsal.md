# Rehearsing the installed nodes

**The problem.** The native nodes are what a crew installs, and they had met only a few hand-made faults, with no verdict.
They share their protocol code with the rig, but not their sockets, joins, clocks or start-up. We wanted the same scenarios
and the same checker on them. [docs/lab/native-rehearsal.md](../docs/lab/native-rehearsal.md) says what was built.

## Who makes a link's faults

The checker excuses a gap only if a fault is recorded for that very packet. Without such records, any loss on a link excuses all of it.

| Option | Has | Lacks | |
|---|---|---|---|
| netem | delay, loss, duplicates | it is not in every kernel, nor in ours; no record of packets | not built |
| nftables | cuts, loss by count or at random, duplicates | delay, exact corruption; no record of packets | not built |
| eBPF at tc | nearly all, with records | an ordinary user may not load it | not built |
| a process that forwards every frame | all | the kernel's network would hardly be tested | not built |
| **divert a port's frames only while it has a fault** | all, by the rig's own `Transmitter` | a faulty link is slower by tens of microseconds | built |

These were weighed and not measured, since only the last two give the checker what it needs. Diverting is atomic: a packet
socket that is bound to one protocol sees a frame only after tc's ingress filter has declined it. So each frame goes one way or the other.

- **One fault thread was too few.** Sending a frame runs every bridge and receiver beyond it on the sender's core. With all six of the club's
  uplinks diverted, one thread lost 51,685 frames in 5 s. Five threads, sharing the ports, lost none in a night that had cost one thread 16,448.
- **`mirred redirect` keeps the sender's socket on the frame**, so ptp4l gets a transmit stamp from each veth. We mirror and drop instead.
- **The kernel can be seconds late.** With four cores full of real-time work, one change of filters took 7.1 s. The record said that a switch was frozen while it still
  forwarded, and the checker broke `ack` falsely, five times. The manifest now lists such spells, and a fault counts against `ack` only once it has been made.
  Lateness excuses no gap.
- **A user namespace has no say over the scheduler.** This machine also refused to raise the limit on real-time priority. For a while root stayed outside the user namespace to get that priority, and the first table's nights ran so. That path has been removed.

## What the checker asks

The first version described the bridges as unaware switches, which the checker takes for unsound paths. That excused a device from ever having a time,
any gap between clocks that were apart, and most of an election. In one such run the clocks had no source for 66 s and drifted 1.6 ms apart, and only a stall broke a promise.
Now a path with no fault on it is sound, and only two demands are dropped: to lock, and to align outputs that say unlocked. The report gives how far apart they were.

## What it found in the product

| Fault | How it showed | Mend |
|---|---|---|
| **An amplifier that was unplugged and plugged in again stayed silent**, until the next query, up to 125 s later. A bridge forgets a port's groups with its carrier, and Linux does not report them again. A lost join did the same. | `bad-night`: silent for the last 11.5 s. The earlier tests pulled one leg at a time, and our modelled host repeats its joins four times a second. | A node repeats its joins when a carrier returns, and for any group that is silent. It looks for a lost carrier every 5 ms, and not 50. |
| **Joins could block the media thread**, on the kernel's one lock for network configuration. | By reading, once we had seen that lock's users wait for seconds. | A thread of its own for each leg's memberships. |
| **A system clock that was stepped ten times a second cost all PTP**, since each step discarded 100 ms of stamps. | The machine's host did just that for six minutes, by 500 µs each time. Every node said `no-source`. | After a step forward, only stamps that may be older than the step are dropped. |
| Each thread's 8 MiB stack was touched at start-up. | The club took 2,072 MiB. | Stacks of 512 KiB: 1,056 MiB. |

To repeat a join we leave the group and join it again. A report through a raw socket would not touch the kernel's state, but needs `cap_net_raw`, and must know which version of IGMP the querier speaks.

**Wrong guesses.** The drifting clocks looked like the delay filter giving up on software stamps, and then like memberships running out. Both were innocent.
The first two tests of lost joins passed on the unmended build: a switch's restart later in the night sent a query, and a cut of `control` then missed Linux's IGMP, which is marked CS6.

## The runs

The club at 100 ms, pinned to four cores of a virtual machine whose 32 cores had a load of 30 to 140 from other work. `heat` is skipped in `bad-night`.
`every-fault` is `tests/blackbox/every-native-fault.toml`. These are all the whole nights since joins were mended. In none was a sample wrong,
and in each the gaps reported were the true gaps. Every violation of `play` or `rejoin` was a gap.

| Night | Seed | Switches | Gaps | Avoidable | `ack`, `keep` | Outputs apart, µs | Worst latency, ms | Note |
|---|---|---|---|---|---|---|---|---|
| bad-night | 3 | unaware | 5,124 | 0 | | | 94 | |
| changeover | 3 | unaware | 7,688 | **2** | held | 51 | 100 | |
| bad-night | 4 | boundary | 6,282 | **161** | | 4 | 123 | election in 1.99 s |
| bad-night | 4 | transparent | 4,353 | 0 | | 24 | 83 | |
| every-fault | 6 | unaware | 128,373 | **85,756** | held | 813 | 106 | one fault thread, overloaded; broke `election` too |
| every-fault | 6 | unaware | 50,762 | **12,563** | **`ack` broke**, falsely | 99 | 178 | the kernel 7.1 s late: see above |
| bad-night | 11 | unaware | 4,997 | **319** | | 73 | 128 | |
| changeover | 11 | unaware | 15,292 | 0 | held | 64 | 67 | |
| bad-night | 12 | unaware | 4,978 | **504** | | 68 | 145 | |
| changeover | 12 | unaware | 386 | **386** | held | 61 | 119 | |
| changeover | 13 | transparent | 16,965 | 0 | held | 4 | 39 | |
| changeover | 14 | boundary | 1,936 | **18** | held | 3 | 102 | |
| bad-night | 21 | unaware | 5,457 | **334** | | 89 | 124 | |
| changeover | 21 | unaware | 0 | 0 | held | 57 | 97 | |
| every-fault | 6 | unaware | 45,013 | **5,573** | held | 77 | 171 | the kernel 2.9 s late |
| bad-night | 22 | unaware | 5,580 | **578** | | 83 | 135 | |
| changeover | 22 | unaware | 0 | 0 | held | 50 | 54 | |
| every-fault | 23 | transparent | 43,608 | **366** | held | 38 | over 300 | at 300 ms; the kernel 6.4 s late |
| bad-night | 24 | boundary | 7,929 | 0 | | 3 | 25 | **`election` broke**, at 2.17 s |
| bad-night | 31 | unaware | 5,113 | 0 | | 76 | 32 | at 200 ms |
| changeover | 31 | unaware | 0 | 0 | held | 88 | 162 | at 200 ms |

Before joins were mended there were five nights, and all broke `play`. Two met the stepped clock, and one of those lost evidence in a stall of 2.7 s.
One had no real-time priority, and broke `slew` at 1.00 µs: a fault thread had held PTP back by milliseconds, and a device renumbered.

## Without real-time priority

Every run now stays in a user namespace. These nights were not pinned, and the machine had other work. In none was a sample wrong, and in each the gaps reported
were the true gaps. By `for_gaps` in each report, every violation of `play` or `rejoin` was a gap. The last four are all the nights that were run for the next section.

| Night | Seed | Switches | Gaps | Avoidable | `ack`, `keep` | `align`, µs | Outputs apart, µs | Worst latency, ms | Note |
|---|---|---|---|---|---|---|---|---|---|
| bad-night | 41 | unaware | 27,086 | **21,849** | | | 279 | 182 | |
| changeover | 41 | unaware | 7,246 | **7,246** | held | | 152 | 201 | |
| bad-night | 42 | transparent | 5,757 | **577** | | **33.18, broken** | 86 | 161 | |
| changeover | 42 | boundary | 996 | **16** | held | 4.43 | under a sample | 104 | |
| bad-night | 42 | transparent | 5,332 | **72** | | **39.03, broken** | 43 | 110 | not mended, and logging each course |
| bad-night | 42 | transparent | 5,228 | 0 | | 6.75 | 37 | 62 | mended |
| bad-night | 43 | transparent | 5,252 | 0 | | 7.39 | under a sample | 22 | mended |
| bad-night | 41 | unaware | 6,628 | **1,419** | | | 128 | 134 | mended; gaps at the front-of-house desk broke `rejoin` too |

The mend has nothing to do with gaps. The two nights that had none to avoid met shorter stalls.

## Three software stamps that agreed were taken for an accurate link

In seed 42, `field-sub-1` fired 33.18 µs before `wedge-2`, 0.8 s after red's core switch had died. Neither was marked.

**Two wrong guesses** were a bound that fell short, and a one-way delay that the lab had not recorded. But none of 2,770 bounds fell short, and both *clocks* stayed
where they were, 3 and 5 µs from the grandmaster's. It was `wedge-2`'s *sample clock* that left its own clock, by 34 µs in 125 ms. Most devices' did the like, until the switch came back.

**The cause** was in the product. With the core gone, the devices under each red switch began to measure each other, and to share a [common course](neighbours-in-line.md).
A course may cross only links that are good to 5 µs, and a link counted as good to 200 ns once three exchanges agreed. But they had to agree only within four times the stamps' error, here over 60 µs.
A night with logging showed it: a link claimed 200 ns while its main model said 44 µs, and their rates were 95 ppm apart. The device followed a course that was 38 µs from its own estimate.
It marked its output at once, but at 100 ms of latency the blocks that were about to fire had been handed over unmarked.

**The mend.** Where stamps are coarser than those 200 ns, only the main model speaks for a link. We did not build the other option, a wider error for the line through three exchanges:
on software stamps it would never be under 5 µs either. The checker and the lab are unchanged.

The simulator shows the same with no lab at all: the club with `stamp_noise = "10us"` and transparent switches, and red's core off for 6 s. (It also asks for a lock, so `status` breaks in all of these.)

| Seed | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| `align` before, µs | **51.60** | **37.58** | **58.33** | **59.08** |
| After | 4.72 | 5.94 | 4.09 | 6.46 |

With 5 µs of noise, two seeds held even before. `link_test.cpp` and `common_course_test.cpp` each have a test that failed first. After the mend 200 plain swarm seeds passed, and 199 of 200 harsh ones.
`--harsh` 780057 breaks `play`, `align` and `rejoin` with or without it, and has not been traced.

## On idle machines

At `66d70f2`, on two otherwise idle virtual machines of 8 cores, without real-time priority, at 100 ms. No night had a wrong sample, and each reported every gap. `ack` and `keep` held wherever there was an edit.

| Night | Seed | Switches | Gaps | Avoidable | Election, s | Outputs apart at worst, µs | Host stall, ms |
|---|---|---|---|---|---|---|---|
| bad-night | 51 | unaware | 5,243 | 0 | 0.46 | 80 | 111 |
| bad-night | 52 | transparent | 5,214 | 0 | 0.77 | 55 | 116 |
| bad-night | 54 | boundary | 5,474 | 0 | 1.95 | under a sample | 74 |
| changeover | 51 | unaware | 0 | 0 | | 52 | 13 |
| changeover | 52 | transparent | 16 | **16** | | under a sample | 24 |
| changeover | 53 | boundary | 5,104 | 0 | | under a sample | 20 |
| every-fault | 51 | unaware | 37,860 | **353** | 0.82 | 198 | 35 |
| every-fault | 53 | transparent | 43,523 | **255** | 0.49 | 956 | 48 |

The three with avoidable gaps broke `play`. Their stalls are shorter than the latency, so those gaps are not shown to be the host's. In the last, the first came while a trunk's carrier flapped.

## Open

- **A sample clock that leaves its own estimate marks only the blocks that it has yet to hand over.** Those already with the converter fire unmarked, for up to one latency.
- On software stamps, neighbours seldom have a link that is accurate enough for a common course. Behind a faulty path each follows its own estimate, and says `unlocked`.
- **Where we looked, a night's avoidable gaps came in one or two bursts**, in which all nodes were 100 to 145 ms late at once, even while the top-priority watchers saw only 10 ms.
  We did not find the cause. It looks like the [spells of dear timers](rig-stalls.md), on cores that are two thirds busy. Giving real-time priority to every thread of a node, or only to its main one, made no difference.
- **A trunk that loses its carrier for a moment** makes the bridge above it forget the groups. They come back with the querier's next query, or with our repeat after 250 to 500 ms.
  The checker allows nothing for that, since modelled switches remember. That is the likely cause of 249 packets lost in seed 23, while blue was flapping too.
- **Behind ptp4l boundary clocks the two takeovers took 1.99 and 2.17 s**, against a promise of 2.
- Behind unaware bridges, outputs are over a sample apart for most of a night. They say so.
