# A node said locked past the first Sync after a grandmaster stepped

**Seen.** Another maker's grandmaster stepped its time soon after a Sync had queued. The bound was false until the second Sync.

**Found by.** A review of the limits. It was a regression.

**Cause.** A Sync that contradicts the model is checked by an early Delay_Req, and those are rationed. With none to spare, it was taken for a queue until the next agreed.

**Fix.** A contradiction that cannot be checked enters the bound at once. The test then showed that a surprise of over 100 µs was dropped as a bad stamp, when the clock kept its course. Under another maker's leader it now stays in the bound.

**Test.** `AStockMaster.ThatStepsWhileNoDelayReqIsAllowedGivesNoFalseBoundFromItsNextSyncOn`. The test of queued Syncs had asked for a lock through every one. It now asks for that only where a check is allowed, and at every other Sync.

**Cost.** Under a grandmaster that allows fewer Delay_Reqs than it sends Syncs, one queued Sync in 32 request intervals is free. Each further one costs the lock for 125 ms, and holdover too if it is over 10 µs late. Asking after every Sync would break the rate that the grandmaster states.
