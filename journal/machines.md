# One show on many machines

**The problem.** The paths between our machines carry 30 to 250 MB/s a pair, lose datagrams, and are too asymmetric to
align real clocks. Any machine may die. [docs/machines.md](../docs/machines.md) says what was built.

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

Runs 15 and 16 give the table one latency; they do not cancel run 10. `time`, `align`, `slew` and `gaps` broke in none.
The MTU of 1,500 was the product's: the network under it would have taken more.

**The outside faults** were, in 135 s of constant edits: power cut and restored on a machine of red switches, on the
grandmaster's, and on the controller's (the same machine in runs 8 and 9); one paused for 3 s; two parted from the rest
for 6 s; 2 ms added one way; and 2 ms one way as a cable fault. **No run of them held `play`.** In run 9 all else held:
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

## Not understood

- At 6,000 devices the scene's recall was still pending after 8 s, in all three runs. At 1,800 it was acknowledged.
- Runs 12 to 14 and 16 warned of full cables on up to ten machines. In runs 14 and 16 that cost no packet.
- Run 12 counted 277 datagrams without the key, and no other run any.
