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

## A second reader

Authors changed the checker and some tests after seeing them fail. A second reader, who wrote none of it, held each
change to the promise's own words.

| In the checker | Verdict |
|---|---|
| A second's wait for a controller, even when one is there | **Too loose.** It now ends once a controller has been in touch for 0.5 s, and a show with none gets no wait. |
| Joins that a fault hinders | **Too loose, and too tight.** Duplicates and a 50 ns delay earned 3 s, even after the acknowledgement; that is gone. But two joins that overlapped were counted from the first, so the second had no excuse (swarm 105632). |
| Floods | The cable blames a flood only while its frames, of that class or a higher one, are in the queue, which is right. But any flood also excused its whole stretch, however light. **Now only one that fills the link does.** |
| Stamps skipped when a delay shortens | Right for the output that had the delay, but it covered the route's other outputs too, and so hid 6 s of silence. **Now output by output**, and the receiver was mended. |
| A dispute must last 2 s while a link half fails | Sound, as each burst is "the next fault". But after an election such a dispute had 10 s, not 2. **Now 2.** |
| A delay both ways is not sound | **Laxer than the words, and kept.** A slow one cannot be told from a delay one way, so `time` and `status` cannot both be had. A test holds a sudden one to its lock. |
| The last 110 ms of gaps | Kept. Nothing can report after a kill, and those packets are still owed. |
| Wall sockets are skipped | Kept. They have no clock and no output. |
| A handover, a founding order or fast heat restarts the settling | Kept. `election` names the first, the others are events too, and `time` and `slew` are judged throughout. |
| Rejoin's 2 s | Kept. The promise gives no time, and 2 s is what `status` gives for the same admission. |
| Status's 10 s when the lead moves | Kept. The sound path to the grandmaster begins then. |
| A retry in doubt; both copies lost | Kept. Either order is lawful, and `keep` asks for one current copy. |
| In the rig, a frame 5 ms late goes round the queue | Kept, as its lateness is judged in full. But a stalled rig does not show queueing: only the sim does. |

Two of those that were kept have since been [tightened](even-delays.md): the delay both ways, and the handover.

| In the tests | Verdict |
|---|---|
| The deadline probed at ±15 µs in a plant | Kept. A unit test probes it at ±1 ns. |
| A larger picture under the video flood | Kept. It is stricter, since the flood must now cost pictures. |
| No switch restart in the comparison of red's bytes with blue's | Kept. A restart takes packets from one leg, and equality has no meaning then. |
| The route swarm's four corrections | Three kept. "Both copies were lost before the last rack answered" also covered requests with one rack, and **no longer does**. |
| The swap test's delay fault, cut to 2 s | Kept. It still spans the swap. Run to the end, it makes no gap either, but cuts off a late copy that never fell due. |
| `--pre-vote` for etcd | Kept: the rig's own etcd has it, so it is the system that changed. A stock etcd 3.4 still misses the 5 s now and then. |
| A store damaged at a known record, not at a fixed offset | Stricter about the complaint, but blind damage went untested. **It is back**, and asks only that nothing is lost. |

Two holes had no allowance to blame. An output that was given a dead stream fell silent with no route running, so
neither side counted a gap. And nothing noticed `superseded` turning into `acknowledged`. Both are now violations.

## Bounds that seemed to fail

In 10,000 seeds the true error exceeded 18 of 2.13 million bounds, in four seeds. Each time the devices were right and
the yardstick was wrong: a grandmaster serves its estimate of show time, and one that has just taken over may still be
slewing its own clock onto that, which is what the checker measured from. Adding the leader's slew to every bound would
have made the figure true, and unlocked a whole plant for as long as a backup slews. Trusting the leader's own bound
would have judged by opinion. So when its readings show it slewing, the course that it arrives on will also do.

## Ten thousand seeds that nothing had been tuned on

Seeds 400,001 to 410,000 then failed twice, and exceeded one bound in 2.14 million.

- **400473 was the checker's.** With both copies of a table lost, an old store ran its queue on its old table, which made
  a patch that had never been. `keep` promises nothing there, so that is now allowed.
- **408858 was the product's.** The only grandmaster came back behind 438 ms of delay one way, lost that source too, and
  led with a time 0.2 s out, to which the plant would have slewed for minutes. A clock now forgets such a guess.
- **401165 is not explained.** A device that had rebooted amid changing delays on both legs claimed holdover within
  1.7 µs, and was 2.5 µs out. No promise broke.

## Three last alarms

The [outside audit](../tests/audit/README.md) left these as probably false. Each was traced before anything was changed.

**A packet in a flooded switch that lost power (F25).** Red delayed it by 3.8 ms. On blue the packets around it waited 4.25 ms
behind two floods, and it had waited 3 ms when the power went. A flood's delay was recorded as a frame left, and this one never did.

| Option | Excuses |
|---|---|
| add up floods, and excuse the stretch once they fill the link, as the outside checker does | every packet on that link for those seconds. It would still miss a lighter flood in long bursts |
| record the whole queue as dropped | our own backlog too |
| **record what a flood still holds as delayed, by as long as it has waited** | that packet, by the rule that there was |

A kill in the rig can write nothing. The latency before it is excused, which at 100 ms outlasts any queue; at 4 ms the alarm could return.

**Locked just after a thaw (F26).** The two devices said locked for at most 0.55 s after their source went, and the promise gives 2.
The outside checker had counted their own freezes as time without a source. It now asks whether a grandmaster's messages
could come to the device, running or not. One that thaws 2.1 s after its source went, and says locked, is still caught.

**A lock lost 8.7 s after another device's return (F26).** Its own red cable had 6 ms of jitter, and blue's uplinks flapped.
Our first test of the cause was to run the night without the return, and the lock held. That proved nothing, since any change
moves every later draw of noise. So each form of the night ran on 40 seeds:

| The night | Lost that lock |
|---|---|
| as it was | 3 |
| with no return | 3 |
| with no jitter | 0 |
| with no flap | 0 |

The counts are small, but the lock goes as often without the return, and never without both faults. The first guess at a correction was to count each edge of a flap as a fault, which
would have excused every device for as long as any uplink flapped. Now a lost lock is excused only while both of that device's own
ways to the core lose or delay timing. That was first written to end with the fault, and the night still failed, 3 µs after the jitter
ended. So it lasts for one pulse more, 125 ms, which is how long a fresh Sync can take to come. A fault on one network excuses nothing.
