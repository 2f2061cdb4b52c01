# A retry after a lost store had another outcome than its first try

**Seen.** A patch was `superseded` at a removed rack, and then `acknowledged` by an empty store that heard only that rack. Another was `refused`, though its first try had run and was in the other controller's store, which later said `superseded`.

**Found by.** The swarm, seeds 560004872 and 560001801.

**Cause.** The first outcome was only with the keepers, and no patch waits for those. In the second night the rack's disk was lost too, so the retry looked new.

**Fix.** A request that came with an earlier ticket, at a store that has gone back or has never met the keepers, takes effect at once but ends only when the keepers have been read. So does one that an old store had pending.
If no receiver had a trace of such a retry, it is never `refused`. It is `superseded`, and the keepers save that for every other store. The log keeps both doubts through a restart.

We first made every stale ticket wait. That broke three tests of patching with no keepers, since the sim's crew began new requests with its last ticket. It now begins with none, as the command line does.

**Cost.** A new request with a stale ticket cannot be told from a retry. After a lost store it waits for most keepers, and a mistake in it is `superseded`, with the same reason. A request that a new leader inherits waits up to 1.2 s for the keepers.

**Test.** `WithKeepersAway.ARetry*` and `.ThatWaitEnds*`.
