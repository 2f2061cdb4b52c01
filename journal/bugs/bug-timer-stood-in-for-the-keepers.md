# An old store ran an edit that another had refused, once 1.2 s had passed

**Seen.** A new leader held the edits that it found in its store until it had read the keepers, but for 1.2 s at most.

**Found by.** A review of the limits.

**Cause.** A timer stood in for the keepers' answer.

**Fix.** Those edits and their outcomes wait until most keepers are read, or are named as off. Mutes do not wait, and nor do other racks.

**Test.** `WithKeepersAway.AnOldStoreDoesNotGiveABlankRack*`, `WithKeepersAway.AnEditThatALeaderHasInherited*`.

**Cost.** If a controller restarts with an edit pending while most keepers are off, that rack takes no edit until they are on or named. The reply says so.
