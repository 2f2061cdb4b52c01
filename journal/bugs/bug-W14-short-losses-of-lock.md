# Locks were lost for a moment at a handover, after jitter and behind a transparent switch

**Seen.** An ordered handover in heat cost the lock for up to 18 ms. A recovering lock flickered. A device behind a transparent
switch took no time from a locked neighbour.

**Cause.** The new leader carried its inherited error until the old leases ended. The lock had no hysteresis. No follower served
while a master was heard.

**Fix.** The old leader releases its voters. A lock returns only once its bound is clear of the limit. A follower relays while the
master fails.

**Test.** `Takeover.OrderedInHeatCostsNoLock`, `TheSwarmFound.ALockThatReturnsAfterJitterStays` and
`TheSwarmFound.BehindTransparentSwitchesANeighbourRelaysTimeWhileThePathToTheMasterFails`.

**Cost.** A lock that was lost for over a second may return up to 5 s later. The return from a relay to the master, 3 s after
jitter, still costs about 0.1 s of lock in one seed of eight. That is within `status`.
