# Two delays that pass in opposite directions give a false lock

**Seen.** Two chains of five links, whose delays both ways passed slowly to opposite directions, were `locked` up to 1.39 µs apart.

**Found by.** A reviewer of the fix for slow passages.

**Causes.** A path could stray as far as wander might take its last link in 18 s, which depends on that link's luck, and was 380 ns at the least. A link that had seen
its rate change stopped adding to the sum. And the path's doubt had its own 500 ns, beside the sum's.

**Fix.** The sum enters the bound once it is over 300 ns and more than wander explains by then. It also does once it, the doubt and 1.75 deviations of wander
reach 500 ns. Nights of 100 that broke `time`:

| Each path passes at | Before | Now | With 1 deviation | With 2.2 |
|---|---|---|---|---|
| 50 ns a second | 10 of 24 | 0 | | |
| 37 | 20 | 0 | 0 | 0 |
| 30 | 18 | 2 | 2 | 0 |
| 23 | 14 | 1 | 11 | 0 |
| Not at all, on every link: nights that broke `status` | 1 | 7 | 2 | 22 |

**Test.** `ADelayBothWays.ThatPassesToOppositeDirectionsOnTwoChainsGivesNoFalseLock`.

**Cost.** Under a lasting delay on all its paths, a device could give up its lock a few seconds before the 25 s. And the worst false lock was still 1.05 µs.

## A clock need not follow what it doubts

**Found by.** The measurements above, which left both faults open.

**Cause.** No limit on the sum mends both. In one night the delay stays even, and an oscillator wanders by 260 ns. In the other the delay passes by 520 ns, and the oscillator wanders as far
the other way. Every stamp is the same. But the lock in the second is false only because the clock follows the whole sum.

**Fix.** A clock follows 180 ns of the sum at most, and the rest enters its bound. A passage then moves it little, and wander leaves it only the rest away. Paths are chosen and averaged by that wider bound,
and a new leader goes on with the course that its clock had. A path that is too doubtful for a lock is followed as before.

**A second fault** showed at once, as false locks of 1.5 µs. A follower's claim is a path too, and it travelled without the sum. That path now looked the best, and nothing was held back on it. The sum now goes with every claim that has room.

| Nights that broke a promise | Before | Now |
|---|---|---|
| Each path passes at 30 ns a second: `time` | 3 of 400, by up to 1.05 µs | 0 of 250, and at worst 891 ns |
| At 23 | 1 of 100 | 0 of 250, and 898 ns |
| Not at all, on every link of the two chains: `status` | 7 of 100 | 0 of 250 |
| A ramp of 10 s to 2 ms on every link of the towers: `status` | 31 of 40 | 22 of 40 |

Following 250 ns left false locks. Following 130 cost the towers more.

**Test.** `ADelayBothWays.ThatPassesToOppositeDirectionsAsSlowlyAsWanderGivesNoFalseLock` and `OnEveryLinkKeepsTheLockFor25SecondsThoughOscillatorsWander`.

**Cost.** Under a lasting delay both ways, locked clocks were up to 290 ns apart in the two chains, where they had been 130. A follower's messages are 28 bytes longer meanwhile.

**Open** (`even-delay-costs-the-lock-early`). The last row. After such a ramp the far bounds probably have little room left for what is held back. Only other values than 180 were tried.
