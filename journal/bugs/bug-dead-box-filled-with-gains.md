# A dead box's waiting gains stopped every request that included it

**Seen.** After 1,000 gains for a rack that was off, a gain for all racks was turned away.

**Found by.** A review.

**Cause.** A full queue dropped only the recalls and mutes that later ones had made needless.

**Fix.** It also drops a gain when a later request sets the gain of just the same outputs, with only gains in between. Anything else may rest on the earlier gain: an unmute, a patch or a lock.

**Test.** `BesideADeadRack.AGainForAllReachesTheOthersThoughItsMailboxIsFull`, `BesideADeadRack.ThousandsOfGainsLeaveItWithTheLastOfEachOutput`.

**Cost.** 1,000 patches for one dead box still fill its queue. That is [a stated limit](../../docs/reference/api.md), and the reply names the remedies.
