# A recall ran at three more racks after it had been acknowledged

**Seen.** After an older store and a restart, a retried recall was acknowledged. Racks that had had no part in its first try switched 190 ms later.

**Found by.** The swarm, seed 903000042.

**Cause.** The older store queued the retry for every rack. A receipt of the first try then cancelled the extra entries, but only in memory. A further retry went by that receipt's list, and overlooked them.

**Fix.** A cancelled entry is saved. A retry cancels any entry outside the list, and waits for that receiver too.

**Cost.** One more write of each such entry.

**Test.** `ALostStore.RunsNoSecondTryAfterARestartAtARackThatTheFirstLeftOut`.
