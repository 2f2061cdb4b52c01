# A refused save took effect

**Seen.** A save named a rack just before an apply gave that name, and was refused. The store was lost before its client heard. The retry was saved at four racks, and was then answered `refused`. A recall played it.

**Found by.** The swarm, seed 570000233.

**Cause.** Only the keepers had the refusal. The empty store fetched the show from a box, and ran the retry 230 ms before it had read them.

**Fix.** Such a retry is `unavailable` while the keepers are being read, or may yet be heard. Mutes and emergencies are not held.

We also tried holding it for as long as they are away. That broke `WithKeepersAway.ARetryAtAnEmptyStore*` and `.ThatWaitEnds*`. The console sends a new change with its last ticket, so its first patch after a lost store would not have played. We did not keep that: `refused-retry-runs-while-keepers-are-away`.

**Cost.** After a lost store, a request with an earlier ticket can start 1.2 s later. At an empty store that hears no box, it is queued after 5 s.

**Test.** `ARefusalThatOnlyTheKeepersHave.StopsItsRetry`.
