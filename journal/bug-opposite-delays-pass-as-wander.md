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

**Cost** (`even-delay-costs-the-lock-early`). Under a lasting delay on all its paths, a device may give up its lock a few seconds before the 25 s.

**Open** (`opposite-delays-pass-as-wander`). The worst is now 1.05 µs. No rule can mend both cases. In one night the delay stays even, and in 25 s a device's oscillator wanders
by 260 ns, which is 2.2 deviations. In the other the delay passes by 520 ns, and the oscillator wanders as far the other way. Every stamp at every node is the same. `status` asks for a lock in the
first, and `time` forbids one in the second. By calculation the two would be far enough apart if a lock were promised for only 15 s, which would weaken `status`.
