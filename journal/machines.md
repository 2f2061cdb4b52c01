# One show on many machines

**The problem.** The paths between our machines carry 30 to 250 MB/s a pair, lose datagrams, and are too asymmetric to
align real clocks. Any machine may die. [docs/lab/machines.md](../docs/lab/machines.md) says what was built.

## Decisions

**One gateway on each machine, not a socket for each cable.** Red and blue must be on different machines, so one leg of
every device crosses: about 1.8 million frames a second at Stenholt, on paths that take 100,000 datagrams. The gateway
bundles them, and sends a switch's copies of one frame once. Only this form was built. Narrow Stenholt on 8 machines
crosses in 26,000 datagrams a second at an MTU of 60,000.

**Placement by search.** Full Stenholt on 8 machines, by the planner's count: dealing the nodes out in turn sends
40.8 Gb/s between machines, and the search 15.6. That is still over 3 Gb/s at one machine, so **every large run below is
narrow**: one channel and pictures 16 wide, at the same packet rates. Keeping only each *zone's* switches apart is not
enough, because a red core and a blue leaf on one machine take both copies. So a machine has one colour.

**Ask again, out of order, for as long as the latency.** A stream that keeps order would hold every frame behind one
loss. The first version repeated a datagram six times at most. At 6,000 devices a path stalled for 660 ms, within a
latency of 1 s, and 88 datagrams were still lost for good. Our reading is that the six went into the stall. Repeats are
now spread over the whole latency. The next run had no gap, though its paths still lost 163 for good.

**Rig time has no master.** A master needs an election and a change of source. Slewing to the median needs neither, and
a machine's death only removes a sample. The learnt rate leaks, since asymmetry round a loop would otherwise speed
everyone up for ever.

**No consensus for the scenario.** Every conductor computes the same events. Only "the present grandmaster" and live
faults need agreeing, and both merge in any order. In a partition the sides may choose differently, so the evidence of
each deed comes from the machine that did it.

**Seal the evidence as it goes.** Sealing every 0.7 s wrote 535 kB/s at Stenholt with no fault running, or 1.9 GB an
hour. It is now 1.4 s, and a real power cut took 0.7 to 1.9 s of evidence in nine cuts.

**The planner's cost of crossing** is 10 µs a datagram, 4 ns a byte and 0.15 µs a copy at each end. These are estimates,
checked only against `top`: at about 100 MB/s each way a launcher took 0.4 of a core, and the host's tunnel 0.4.

## Every run on real machines

Virtual machines of 8 cores, joined by tunnels; their speeds vary by up to a factor of two. `phy` stamps and an MTU of
60,000 unless stated. The scenarios that are not standard are in [bench/machines](../bench/machines). "Path" is the
worst one-way delay of a datagram.

| # | Show, scenario | Machines | Latency | Verdict | Avoidable gaps | Needed: p50 / worst | Path |
|---|---|---|---|---|---|---|---|
| 1 | Stenholt, short-night | 4 | 200 ms | **play broken** | on 496 counts | 7.9 ms / over | 242 ms |
| 2 | Stenholt, short-night | 8 | 200 ms | held | 0 | 9.7 / 55 ms | 113 ms |
| 3 | Stenholt, bad-night | 8 | 200 ms | held | 0 | 9.4 / 101 ms | 96 ms |
| 4 | Stenholt, short-night, MTU 1,500 | 24 | 200 ms | held | 0 | 10.5 / 133 ms | 214 ms |
| 5 | club at full width, bad-night, MTU 1,500 | 3 | 200 ms | held | 0 | 6.0 / 29 ms | 20 ms |
| 6 | club at full width, quiet, `kernel` stamps, MTU 1,500 | 3 | 200 ms | held; no two devices locked | 0 | 6.0 / 19 ms | 13 ms |
| 7 | Stenholt, outside faults | 8 | 200 ms | **play and ack broken** | 77,100 | 9.6 ms / over | 613 ms, pause aside |
| 8 | the same, on others | 8 | 200 ms | **play and election broken** | 449,759 | 9.7 ms / over | 3.7 s |
| 9 | the same, after the fix to repeats | 16 | 200 ms | **play broken** | 712 | 9.6 ms / over | 419 ms |
| 10 | 600 devices, headliner | 8 | 500 ms | **play broken** | 915 | 9.8 / 546 ms | 543 ms |
| 11 | 1,800 devices | 24 | 500 ms | held | 0 | 9.4 / 53 ms | 87 ms |
| 12 | 6,000 devices | 80 | 1 s | **play, election and status broken** | 179,694 | 9.8 ms / over | 1.24 s |
| 13 | the same, with 6 GiB touched first on each | 80 | 1 s | **play and election broken** | 260 | 9.7 ms / over | 841 ms |
| 14 | the same, after the fix to repeats | 80 | 1 s | held | 0 | 10.4 / 871 ms | 863 ms |
| 15 | 600 devices | 8 | 1 s | held | 0 | 9.8 / 229 ms | 229 ms |
| 16 | 1,800 devices | 24 | 1 s | held | 0 | 9.7 / 201 ms | 345 ms |
| 17 | Stenholt, outside faults, the probe beside it | 8 | 200 ms | **play broken** | 15,142 | 9.4 ms / over | one choked for 170 ms and more |
| 18 | the same, with [detours](detours.md) | 8 | 200 ms | **status broken** | 0 | 9.6 ms | |
| 19 | the same, a silence ended by any letter | 8 | 200 ms | held | 0 | 9.3 ms | |
| 20 | 6,000 devices | 80 | 1 s | **gaps all through**; no verdict, as we lost one folder in copying | | over | 1.6 s |
| 21 | Stenholt, quiet, one machine capped below its load on purpose | 8 | 1 s | **play broken** | 18,944 | 10.0 ms / over | 1.03 s |
| 22 | 600 devices, 6 ms added to one machine on purpose | 8 | 1 s | held, but **the scene stayed pending** | 0 | 10.0 / 46 ms | 48 ms |
| 23 | the same, after the fix to the proof | 8 | 1 s | held | 0 | 10.9 / 111 ms | 145 ms |
| 24 | Stenholt, outside faults | 8 | 200 ms | **play and gaps broken** | 74,702 | 11.4 ms / over | 253 ms |
| 25 | 600 devices | 8 | 1 s | held | 0 | 12.2 / 676 ms | 666 ms |
| 26 | 6,000 devices | 80 | 1 s | **play, election and status broken** | 5,718 | 12.5 ms / over | 1.02 s |
| 27 | the same, detours at any time | 80 | 1 s | **four machines a second behind**; `check` was stopped unfinished | | over | 1.7 s |
| 28, 29, 30 | Stenholt, outside faults, three plants at once | 8 each | 200 ms | held; **play broken**; held | 0; 22,193; 0 | 10.5 to 11.3 ms | 29: one too narrow for 30 s |
| 31 | 1,800 devices | 24 | 1 s | held | 0 | 11.0 / 121 ms | 123 ms |
| 32 | 600 devices | 8 | 1 s | held | 0 | 11.8 / 66 ms | 118 ms |
| 33, 34, 35 | as 28 to 30, with a narrow path left to rest | 8 each | 200 ms | held; held; **play broken** | 0; 0; 1,681 | 10.4 to 11.0 ms | 35: about 210 ms into one machine |
| 36 | 1,800 devices | 24 | 1 s | held | 0 | 11.5 / 298 ms | 320 ms |
| 37 | 600 devices | 8 | 1 s | held | 0 | 11.0 / 189 ms | 432 ms |
| 38 | 6,000 devices | 80 | 1 s | **play, gaps, election and status broken** | 31 million | 14.9 ms / over | 1.6 s |
| 39 | 600 devices, detours that send | 8 | 2 s | held | 0 | 10.1 / 125 ms | 122 ms |
| 40 | the same, at slower turns | 8 | 2 s | **play broken** | 5,265 | 17.0 ms / over | 2.1 s |
| 41 | the same again | 8 | 2 s | **election and status broken** | 0 | 16.1 / 982 ms | 1.1 s |
| 42 | Stenholt, outside faults | 8 | 200 ms | held | 0 | 10.2 ms | |
| 43, 44 | Stenholt, bad-night and outside faults, nodes unpinned | 8 | 200 ms | held; held | 0 | 10.2 / 142 ms; 9.7 ms | 238 ms |
| 45 | 600 devices, paths capped and delayed on purpose, run 38's tie lines | 8 | 2 s | **play, election and status broken** | 1,045,301 | 10.0 ms / over | 2.4 s |
| 46, 47 | the same, with grace, and detours 6 and 7 | 8 | 2 s | **play broken** in both | 308,152; 11,377 | 10.1, 10.6 ms / over | 2.3 s |
| 48 | 6,000 devices | 80 | 2 s | held | 0 | 10.5 / 351 ms | 504 ms |
| 49 | the same, seed 2 | 80 | 2 s | **status broken** | 0 | 10.5 / 1,016 ms | 2.1 s |
| 50, 51 | 1,800 and 600 devices | 24, 8 | 2 s | held | 0 | 9.8 / 295; 8.8 / 66 ms | 367; 52 ms |
| 52, 53, 54 | Stenholt, outside faults | 8 each | 200 ms | held; **play broken**; held | 0; 16,244; 0 | 9.2 to 9.6 ms | 53: one gateway's cables overflowed |
| 55 | Stenholt, bad-night | 8 | 200 ms | held | 0 | 9.4 / 125 ms | 92 ms |
| 56 | 6,000 devices, seed 3, gateways that empty their cables | 80 | 2 s | **play, election and status broken** | 176,255 | 10.4 ms / over | 1.9 s |
| 57 | the same, seed 4 | 80 | 2 s | held | 0 | 9.8 / 155 ms | 167 ms |
| 58, 59 | 1,800 devices | 24 each | 2 s | held | 0 | 9.6 / 127 ms | 147 ms |
| 60 to 63 | 600 devices | 8 each | 2 s | held | 0 | 9.4 / 141 ms | 265 ms |
| 64, 65, 66 | Stenholt, outside faults | 8 each | 200 ms | held | 0 | 9.0 to 9.3 ms | |
| 67 | Stenholt, bad-night | 8 | 200 ms | held | 0 | 9.6 / 131 ms | 139 ms |
| 68, 69 | 600 devices, one launcher starved on purpose, before and after its socket grew | 8 | 2 s | **election and status broken** in both | 0 | 8.8 / 1,060; 8.7 / 963 ms | 1.3 s |

From run 46 on, all at 2 s had 750 ms of grace. Runs 48 to 55 are of one build, and 56 to 68 of the next. Eight short runs that
compared seatings, and two for profiles, were not judged. [crowded-hosts.md](crowded-hosts.md) explains these.

Runs 33 to 38 are of one build. In the outside faults the worst latency, about 280 ms, is always that of packets which
the pause or the partition had held, and which outputs with a delay of their own could still play.

Runs 15 and 16 gave the first table one latency; they do not cancel run 10. `time`, `align`, `slew` and `gaps` broke in none.
The MTU of 1,500 was the product's: the network under it would have taken more.

**The outside faults** were, in 135 s of constant edits: power cut and restored on a machine of red switches, on the
grandmaster's, and on the controller's (the same machine in runs 8 and 9); one paused for 3 s; two parted from the rest
for 6 s; 2 ms added one way; and 2 ms one way as a cable fault. **None of runs 7 to 9 held `play`.** In run 9 all else held:
elections took 393 ms, and `keep` held for 135 acknowledged changes that met a restart, as it did in runs 7 and 8. Its
712 gaps begin at 48.8 s, 4 s after a machine had come back, on paths that lost datagrams and took up to 419 ms.

## What failed, and our wrong guesses

- **We took the paths' worst delay to be 300 ms.** They stall for over a second, with no core stolen and at 30 MB/s.
  A plain sender and receiver, with none of our code, saw silences of 1.4 and 0.9 s on one machine in eight, in 30 s.
  Nothing plays through a stall of both legs that is longer than the latency. Two machines that had stalled were left
  out of later runs of the outside faults, and one of them out of the large runs.
- **A stall of over 440 ms does reach the clocks**, since they take their source for dead. They stay within 1 µs, but
  `election` counts each such lapse (runs 12 and 13). Run 14 had stalls as long and held, so that is partly luck.
- **We guessed that our own `syncfs` caused the stalls.** It took 17 ms at most, and three of four machines that synced
  had no silence. Touching memory beforehand may have helped (runs 12 and 13), but one pair of runs does not show that.
- In run 8 the network did not heal towards one machine for 35 s, which no record of faults covered.
- **Run 7's `ack` was the checker's mistake.** It wanted the record of a route's start from the second of evidence that
  a power cut had taken. It now leaves that one claim unjudged.
- The disagreement is the worst single estimate, so a choked path inflates it: 101 ms ± 102 in run 16, and 0.2 to 3.6 ms
  in most.

- **Run 18's `status` was the evidence's mistake.** A silence ended with the first *note*, up to 50 ms after frames had begun
  to flow, so devices seemed to lock 30 ms before the partition healed. Any datagram now ends it.
- **In run 24 a power cut took the record of three requests, and left their effect**: the store was synced at once, and the
  evidence twice a second. The checker saw routes that nobody had asked for, which is 63,172 of those gaps. Excusing that would
  have blinded it, so a commit now waits for its controller's evidence. The rest were a stall of all paths into one machine.
- **The scene that stayed pending at 6,000 had nothing to do with size.** We guessed at the controller, but 6,000 thin devices on 8
  machines, at slow turns, acknowledged it in 2.0 s. A device proved both legs only from their *latest* arrivals, so it never could
  while one leg was steadily read more than a turn later than the other, and among 80 machines some path is always that
  slow. Adding 6 ms to one machine of 8 showed it (run 22). The proof now waits for the later leg, and run 26 acknowledged all 102 requests.
- **Full cables** are, at their fullest, those to cameras and to a grandmaster, and the controller's. We think that the first are the flood of
  reports at a cold start, before a switch has learned those ports.
- **On 80 machines nearly all joined 0.6 to 1.8 s after the start** (runs 20 and 38), which would prolong that flood. The gateway
  touched its rings only once the start was agreed, inside a countdown of 1.5 s. It now does so first, and none was late in runs 48, 49, 56 or 57.

## Not understood

- In runs 26, 27 and 38 the host stole over 9% of the time of about 9, 25 and 20 machines. We did not record that for run 14, which held.
  The detours of that time did [make things worse](detours.md#sending-round-instead-of-fetching), but how the blame divides is not known.
- In run 35 everything into one machine was about 210 ms late for a moment. That fits a [crowded host](crowded-hosts.md), but nothing was logged then.
- In run 38 the cold start took 29 s, and 150 routes began so late that their silence went unreported, which broke `gaps`.
  Two requests were not acknowledged. We looked at one of those receivers: its route began 1.2 s late, on choked paths.
- Run 12 counted 277 datagrams without the key, and no other run any.
- On one host at a load average over 50, three of the seven tests of `test_machines.py` once broke `play`. One met a stall of 257 ms. One had 6 packets
  5 ms late at a paused machine's thaw, while 5,000 pieces went round. One, with `kernel` stamps, needed 248 ms with no stall seen. The last two were then run three times each with
  and without the gateway's last fix, and one run of each build failed: one in a stall of 90 ms, the other at the host's regular pause.
