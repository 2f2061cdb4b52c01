# Real gear took `rehearsal_latency`

**Seen.** While the two latencies were equal, a file that changed `latency` was acknowledged as no change.

**Cause.** The API guessed from the show whether it was in a rehearsal.

**Fix.** The show records that it was loaded for a rehearsal on the wall clock. It records kernel stamps likewise, so that a sent
file gets the same filter as the first.

**Test.** `test_real_gear_takes_an_applied_latency_though_its_old_one_was_the_rehearsal_latency`.

**Cost.** Two new fields in the stored show.
