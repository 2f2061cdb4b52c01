# The checker: strict without crying wolf

**The problem.** Every result rests on `check`. If it excuses too much, a broken plant passes. If it blames the plant
for what a fault did, people learn to ignore it.

## What is owed

The easy rule excuses a network for as long as any fault is on it. Then bad-night's six seconds of light loss on each
network would excuse everything in their overlap. So the cable records each packet that a fault harms, and the checker
walks the packet's own path. Stretches of time are excused only where no such record can exist: a node that is off or
frozen, a lost carrier, a flood, and a path that is relearning.

To see how loose that is, a scratch build counted the packets that were excused and yet played. Any of those could
have been lost unnoticed:

| Run | Played | Excused, yet played |
|---|---|---|
| club, bad-night, rig at 100 ms | 3,182,552 | 150 |
| club, clock-wars, sim | 7,267,570 | 430 |
| Stenholt, bad-night, sim | 186,327,662 | 436 |

An allowance for relearning after every healed cut was planned, and dropped: our switches keep a membership through
silence, so the first packet after a cut is owed.

## The spread of the clocks

| | Checking Stenholt's bad night | Finds |
|---|---|---|
| sample every 20 ms, as the page of Python does | | misses whatever lasts less |
| compare every corner of every clock with all the others | 21.6 s | 84 ns |
| **the same, but only corners far enough from the envelope to beat the worst so far** | 1.2 s | 84 ns |

The last is exact too, and a test holds it to brute force. The drift that all clocks share is taken out first, since at
20 ppm it would make the envelope 20 µs wide and prune nothing.

## Half-broken links

A link that is cut one way, or loses half its frames, neither joins nor parts two nodes. Picking either view makes some
lawful behaviour a violation. So there are three views, and each demand uses the one that makes it certain: at least
one leader where anything may pass, at most one where everything does, and a lock where little is lost.

## What random faults found

The standard scenarios held on the first run, which proved little. A hundred random schedules of overlapping link and
node faults on the club then gave eight failures, of two kinds.

- **Six were the product's.** A thawed switch sent on its whole backlog of dead audio, which held up live streams that
  had never crossed it, and cost them a packet or two at 3.5 ms. It was tempting to excuse that as part of the freeze.
  Instead a switch now drops audio that has waited for longer than the latency, and the worst latency needed in the
  test for it fell from over 3.5 ms to 1.05 ms.
- **Two were the checker's.** A receiver that reboots with no controller in reach waits a second before it plays its own
  table, as `keep` demands. That second is now an allowance, for beginning a route only.

The forged evidence found two more faults in the checker: a gap that crossed a second was told as two, and gaps too near
the end to have been reported were excused and yet counted, so that `gaps` held beside unequal totals.
Reading the code again found a third: a receiver set to mute could excuse any gap by calling it `muted`. It must now
have said unlocked at the time.

After those fixes, 500 fresh schedules on the club and 35 on the towers gave one failure, and the checker was right
about it: a device with 9 ms of one-way delay on both legs forgot its old round trip when its switches restarted, and
slewed out of the merge window.
