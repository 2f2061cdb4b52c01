# A switch kept the latency that it started with

**Seen.** After an apply from 4 ms to 500, a boundary switch refused a sender's backlog, and a transparent one dropped what had waited over 4 ms. A machine's switch repaired for the old latency, and kept its tick, its `dscp` and its `ptp_domain`. A new domain silenced a deployed plant.

**Found by.** An independent test, and a review.

**Cause.** The latency was copied to five places at the start. Only a boundary clock of the show took settings at all, and it updated one of them.

**Fix.** Every kind of switch reports and takes settings, and has one copy of them. See [a switch's settings](../switch-settings.md).

**Test.** `EachKindOfSwitch.BehavesAfterAnApplyAsIfItHadStartedWithThatShow`, and `Trunk.TakesALongerLatencyWithoutALossAndThenRepairsForThatLong`.

**Cost.** An apply waits for every switch in reach that it concerns. A trunk that needs more room allocates it in a turn, and cannot repeat what it sent just before.
