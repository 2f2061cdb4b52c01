# A delay that passed from one direction to the other gave a false lock

**Seen.** 25 µs both ways crept to 50 µs one way, while the round trip held still. Devices said `locked` 25 µs out.

**Cause.** The model took the drift for heat, and the doubt of a steady delay never grew.

**Fix.** No node can tell that night from one on which the delay stays even and everything beyond it warms by 0.2 ppm. `time`
forbids a lock on the first, and `status` asked for one on the second. We say less. While a round trip is over its shortest, a
change of rate that wander cannot explain is doubted in all that it does to the offset. The checker no longer demands a lock under
an even delay once an end has warmed.

**Test.** `ADelayBothWays.ThatPassesToOneDirectionUnderASteadyRoundTripCostsTheLock` and
`KeepsTheLockForAsLongAsTheOscillatorsOnlyWander`.

**Cost.** Heat at either end of a link with a lasting delay costs the lock over that link, until the delay ends or is accepted.

**Open.** A passage of under about 30 ns a second is within wander, and still gives a false lock. To doubt wander too would end
every lock under an even delay within half a minute, which `status` forbids on nights that look the same.
`test_a_delay_that_passes_to_one_direction_as_slowly_as_wander_gives_no_false_lock` shows it, and is expected to fail.

**Checked.** An independent reader tried the case again, and delays among heat; it held. A cable that the crew has accepted is not watched in this way.
