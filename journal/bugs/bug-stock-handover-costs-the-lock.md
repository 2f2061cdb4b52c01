# In a stock election, the best grandmaster took over just as the plant locked

**Seen.** `swarm --stock --replay 55200015` broke `rejoin`. After a blackout the plant locked for 2 ms, and then was in holdover for half a second.

**Found by.** The swarm.

**Cause.** Three grandmasters learned a switch's time together. The first to be ready led, and the best began its apprenticeship again under that one. It ended as the leader shed its error,
when every device had just pledged to the leader. Other nights showed that the best one also took over with a copy of show time that was hundreds of microseconds out.

**Fix.** An apprenticeship goes on when a grandmaster succeeds the acting leader, so the best one leads before anything locks. Later, it displaces a grandmaster of ours only as an ordered takeover would:
with a good copy, and once the pledges have run out.

**Test.** `TheSwarmFound.TheBestGrandmasterTakesOverBeforeThePlantLocksAndNotJustAfter` and `AStockElection.DoesNotGiveTheLeadToTheBestGrandmasterWhileItsStampsAreBad`.

**Cost.** The best dataset leads up to a second later, and not at all while its links are too poor for a lock that they could give. Other makers' leaders are displaced as before.
In a deep plant the handover can still pass through holdover, as an ordered one can: seed 31420662 in `rare-nights-lose-sound-or-lock`, which passed before.
