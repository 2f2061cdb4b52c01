# A delay that passed from one direction to the other gave a false lock

**Seen.** 25 µs both ways crept to 50 µs one way, while the round trip held still. Devices said `locked` 25 µs out.

**Cause.** The model took the drift for heat, and the doubt of a steady delay never grew.

**Fix.** No node can tell that night from one on which the delay stays even and everything beyond it warms by 0.2 ppm. `time`
forbids a lock on the first, and `status` asked for one on the second. We say less. While a round trip is over its shortest, a
change of rate that wander cannot explain is doubted in all that it does to the offset. The checker no longer demands a lock under
an even delay once an end has warmed.

**Test.** `ADelayBothWays.ThatPassesToOneDirectionUnderASteadyRoundTripCostsTheLock`.

**Cost.** Heat at either end of a link with a lasting delay costs the lock over that link, until the delay ends or is accepted.

## The slow form

**Seen.** A passage of 10 ns a second is within wander, and devices still said `locked` over 1 µs apart.

**No design keeps both promises.** In one night the delay stays even, and the far oscillator wanders by 10 ppb, as it does within a minute or two. In the other
the oscillator holds still, and the delay passes at 10 ns a second. Every stamp is the same. `status` asked for a lock in the first, and `time` forbids one in the second.

**Fix.** We say less. After a longer round trip has held still for 25 s, or sooner if the offset has strayed by 500 ns, the bound takes in how far it has strayed and
five deviations of wander, up to half the excess. The `round-trip` alarm then names `accept-cable`. The checker demands a lock for those 25 s, and again after an acceptance.

**Test.** `ADelayBothWays.ThatPassesToOneDirectionAsSlowlyAsWanderGivesNoFalseLock` and `KeepsTheLockForAWhileAndForGoodOnceItIsAccepted`.

**Cost.** A clock whose every path has a lasting delay goes to `holdover` after 25 s, and to `unlocked` after two or three minutes, until the crew accepts it.

**Checked.** An independent reader tried the case again, and delays among heat; it held. A cable that the crew has accepted is not watched in this way.

## Several links of one path

**Seen.** Within those 25 s, two chains of five links that each passed at 10 ns a second said `locked` 2.6 µs apart, on 10 seeds of 10.

**Cause.** Each link was allowed its own 500 ns of straying.

**Fix.** An Announce carries the sum of its path's straying, with signs, so that the wander of the switches between cancels. A sum beyond what one link's wander could reach in 18 s enters the bound.
A claim that comes in a Delay_Req has no room for the sum, so a host that passes time to the other network may start it afresh.

**Test.** `ADelayBothWays.ThatPassesSlowlyOnEveryLinkOfAChainGivesNoFalseLock`. **Cost.** Two bytes in an optional TLV. Twelve seeds of K20's night lost no lock by it.

Two paths that pass in opposite directions [have a page of their own](bug-opposite-delays-pass-as-wander.md).

**Checked.** An independent reader looked for a way to keep the lock beyond 25 s, and found none. The other network cannot tell the two nights apart, since both legs may pass alike, as in the case's own script.
A delay on one leg alone costs no lock, however long it lasts (`ADelayBothWays.OnOneLegCostsNoLockHoweverLongItLasts`). What the sound leg confirmed meanwhile is not remembered, so the lock goes if that leg then fails.
