# "Wrong time" behind a trunk, while all played

**Seen.** On crowded virtual machines `status` said FAILING for up to 20 s, with bounds of about 2 ms at a latency of 400.

**Found by.** [Runs on real machines](../real-machines.md).

**Cause.** A clock with over half of its bound left to slew had the wrong time. Behind a trunk every queue that drains does that.

**Fix.** Behind a trunk only the bound counts, against a quarter of the latency, as the manual says. It includes what is left to slew.

**Test.** `AClockBehindATrunk.IsWellUntilItsBoundTakesAQuarterOfTheLatency`.

**Cost.** None known. It has not run on such machines again.
