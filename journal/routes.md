# The route protocol

## The problem

An acknowledged change must outlive the loss of either copy, and either copy can come back empty or old, at any time
and more than once. The acknowledgement must come within 50 ms, also when the show's latency is 100 ms.

The judge was written with the protocol: `tests/routing/swarm_test.cpp` runs one or two controllers and two racks for
nine seconds under random edits, retries, power cuts, pauses, cuts, full disks, loss, reordering and replay. A disk
can come back as *any* copy ever taken of it. It looks only at what the racks truly play and what the disks hold.

## What each rule is worth

Each was taken out in turn, and seeds 1 to 1,000 run (`CORVANE_SEEDS=1000 build/tests/routing_test`).

| Without | Seeds that fail | How |
|---|---|---|
| nothing | 0 | |
| waiting for the receiver's sync | 986 | acknowledged unsaved |
| reconciling before a version is issued | 709 | an acknowledged change undone |
| recent request ids in the table | 430 | a retry ran twice |
| dropping an old store's queue | 94 | undone |
| **versions from show time** (a count instead) | 38 | undone |
| a fresh challenge for each power-up | 14 | undone |
| a commit before confirming a device | 0 | only a scripted test sees it |

**A count or a time.** The starting design counts versions. A count is right while one current copy always survives.
But once both have been lost, the count starts again from a low number, and any forgotten disk with a higher one undoes
what has been acknowledged since. A parent's hash shows that two histories differ, but not which is later. Show time
does. The price is that an edit waits until its receiver has show time, without which it could not be proved anyway.

**Who numbers.** The receiver could number its own versions, and forks could then not begin at the controller. That puts
three syncs in a row (intent, receiver, store) where we have two, and a deposed leader could still send an operation.
With the store first, it has nothing to send. This was decided on paper. (A third sync came later, for [the answer](last-words.md).)

**Where scenes keep their second copy.** A few keeper devices with a majority would have been a second protocol. Each
receiver keeps its own share in its table instead, and the rules above cover it. The price is bigger tables, and that
a restarted controller must ask every receiver before it can be sure who is in a scene.

## What "in force" needs

A sample goes into the converter's ring when it arrives, a whole latency before it is heard, and nothing can take it
back. So the proof is taken at arrival, and the latency drops out. In the sim, with modelled disks, club, 400 edits a
run (`build/tests/plant_test --gtest_filter='*Patching*'`, seeds 301 to 310 at 100 ms; seed 1 gives the same at both latencies):

| | p50 | p99 | Worst |
|---|---|---|---|
| one edit | 8 to 9 ms | 12 to 22 ms | 31 ms |

The tail is the modelled disk's slow sync. A scene of 400 edits on 100 racks took 241 ms, nearly all of it the lead that
lets every rack be armed despite loss. On Stenholt (one run, before fix 3 below added about 10 ms), 403 swaps on 403 receivers took 292 ms, saving a scene on
560 receivers 26 ms, and recalling it 321 ms. Two rounds (arm, then fire) would make the lead follow the slowest rack,
but a controller that died between them would leave a scene half armed. We did not build that.

The reports cost 5 to 12% of the sim's time on a nearly idle club (20 minutes: 6.3 to 6.8 s against 6.05 s, three runs each).

## What was wrong at first

1. **"Both legs lately" is not "both at once".** Arrivals within 3 ms counted as proof, and so did any two reports
   within 20 ms. In 30 seeds of 5,600, red died just as blue came back and the edit was acknowledged. Now it takes the
   same packet on both legs or an interleaving, and for a removal the same report.
2. **Arrivals from before the switch counted.** A stream that had been joined for a cue, and then cut off, proved the
   route that began later. One seed in 5,600.
3. **A scene depended on the clock for ever.** Its cue stayed in the table until the next edit. After a power cut with
   show time founded an hour earlier, the cue was in the future again, and the racks played the scene before. Found by
   reading, then shown by a test. A cue is now folded in before it is acknowledged, which costs two more syncs.
4. **The unconfirmed mark came off too soon**: when the right table arrived, up to 100 ms before the outputs left the stale
   one. The swarm had allowed 250 ms for that. Without the allowance 6 seeds in 1,000 failed; the allowance is gone.
5. **An old version was acknowledged late.** A returning store still had a request pending, and it was acknowledged with
   the version that it had been given long before; then a newer abandoned disk returned. One seed in 12,000. A leader
   now issues a version of its own first. That made an earlier rule, about synced versions from other histories, worth
   nothing in any test, and it was removed.
6. **Large statuses never got through.** Tables were repeated byte for byte, so that their pieces add up, but every
   status was new. With 2,048 routes and half the datagrams lost, all 20 pieces of one hardly ever came.
7. **An overwritten removal borrowed a later one's silence.** An old store still awaited it, and by the time that the
   controller looked, another request had cleared the same output, with blue down. One seed in 40,000.

The swarm was wrong too, in 11 seeds, each time by demanding that a request be remembered after *both* its copies had
been lost: a rack's part that was lost before the last rack answered, a loss that destroyed nothing acknowledged, a
retry that was queued at the moment of the loss, and a copy from an earlier history that happened to hold the same
requests. To see that correcting it had not blunted it, the table above was made before and after; no count fell. Once it
also left a cable cut while it waited for the plant to settle.

After those fixes, seeds 300,001 to 332,000 were clean, with 1,039,612 acknowledged requests.
