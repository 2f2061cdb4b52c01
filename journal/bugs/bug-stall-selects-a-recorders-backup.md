# A short stall put a recorder on its backup source, though it lost nothing

**Seen.** A desk stalled for 30 ms. A recorder with a latency of 100 ms failed over, and stayed there.

**Found by.** The swarm. The checker then excused it.

**Cause.** After a stall a sender sends new packets before those that it skipped, so that the PA does not wait. The recorder saw the first source resume beyond a hole of 20 ms, which is the rule for a failover.

**Fix.** One skipped packet goes first, from either lane: the last of those 20 ms. A receiver that can play it does not fail over, and one that cannot has truly lost 20 ms. The checker's excuse is gone.
To wait at the receiver for the hole's deadline would have cost two more cuts in every true failover.

**Cost.** One packet of each stream goes ahead of the PA's.

**Test.** `AFailover.IsNotMadeForAStallThatTheReceiversOwnLatencyCovers`. No test stalls both lanes.
