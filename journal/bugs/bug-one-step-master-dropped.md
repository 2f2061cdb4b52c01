# A transparent switch dropped a one-step master's Syncs

**Seen.** The master won the election, and the plant never had time.

**Found by.** An independent test.

**Cause.** Such a Sync has no Follow_Up to carry its residence, so it was dropped.

**Fix.** The switch sets the two-step flag and makes the Follow_Up, as IEEE 1588-2008 says in 11.5.2.2.

**Test.** `Transparent.AOneStepSyncLeavesAsATwoStepOneAndIsFollowedByItsTimeAndResidence`.

**Cost.** None.
