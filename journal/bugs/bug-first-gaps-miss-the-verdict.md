# Gaps in a route's first second never reached the verdict

**Seen.** Both networks lost 100 ms just after a change of delay. The show log had the gap, and the verdict stayed `protected`.

**Found by.** A tester of time and sound, on real processes.

**Cause.** A route's first counters only became the baseline.

**Fix.** They count if the route is under 2.5 s old.

**Test.** `Alarms.GapsInARoutesFirstSecondFailTheShow`.

**Cost.** None.
