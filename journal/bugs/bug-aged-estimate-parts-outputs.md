# A clock went back to an estimate that was 13 s old, and outputs echoed

**Seen.** Night 641000404: 21 µs, as a delay of 19 µs ended.

**Found by.** The swarm.

**Cause.** For one pulse the path seemed to hide 112 µs. Holdover kept only the last *good* estimate, which had drifted by 22 µs, and preferred that to the path. The estimate of the pulse before was poor, but three times better.

**Fix.** A clock that keeps an estimate takes the better of its last good one and its best since.

**Test.** `Holdover.GoesBackToARecentPoorEstimate*`, `TheSwarmFound.AnAgedGoodEstimateDoesNotDisplaceABetterPoorOne`.

**Cost.** None known.
