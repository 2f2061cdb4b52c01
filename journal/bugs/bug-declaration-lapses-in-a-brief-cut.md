# A `declare-off` lapsed in a cut of one second

**Seen.** Nights 720000495 and 900007748: the plant did not lock again until the voters came.

**Found by.** The swarm.

**Cause.** Meanwhile the voters had voted for an acting switch. The last pulse, the rejoining and that lease add over a second to the cut, and all clocks but grandmasters dropped their copies 2 s after the last quorum.

**Fix.** Every clock keeps its copy for 4 s. After 2 s, one that is no grandmaster neither counts by it nor renews it, and nobody takes it, as before. But its vote still counts for a leader whose own copy stands.

**Test.** `ADeclaration.OutlastsABriefCutOfTheOnlyGrandmaster`.

**Cost.** None known. A clock that has restarted still takes no old copy.
