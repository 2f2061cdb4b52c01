# A grandmaster took the lead back while its copy of show time was still noisy

**Seen.** In a stock election, the better grandmaster's jitter had just ended. It took the lead from a working one 2.0 s after the failure, and three devices lost their lock.

**Found by.** `TheSwarmFound.ANewLeaderIsNotReplacedForNoiseThatHasEnded`, whose night other fixes had shifted.

**Cause.** It succeeded as soon as its estimate was more than a guess.

**Fix.** A grandmaster that is unlearning noise as another is elected leaves that one alone. Waiting 3 s was tried first: that kept the lock, but `election` allows no second change of leader after a failure.

**Test.** That night, unchanged. It no longer reaches the bug that it is named for.

**Cost.** After such an election the best dataset leads again only on `order take-over`, on its restart, or when the winner fails.

The first form of this also held back a leader that had failed and recovered, which `AStockElection.GivesTheLeadBackToAFailedLeaderOnlyOnceItHasStayedWell` caught. Such a leader keeps its own rule.
