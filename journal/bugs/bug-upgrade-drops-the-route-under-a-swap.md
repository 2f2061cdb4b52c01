# An upgrade dropped the old route under a waiting swap

**Seen.** A swap waited for its sender under an earlier build. The plant restarted on this one with all its disks, and the old route was silent.

**Found by.** A reviewer of the fix for [the old route's single copy](bug-outgoing-route-has-one-copy.md), which made it.

**Cause.** A ledger that had been read from the store was taken to list all the old routes, and so overruled the receiver's disk. An earlier build had listed none.

**Fix.** The record says whether its list is whole. An earlier build's does not, so the disk's copy stands until the receiver has reported.

**Test.** `AReceiversQueue.FromAnEarlierBuildDoesNotOverruleTheOldRoutesOnTheReceiversDisk`.

**Cost.** One more field in a ledger's record, which earlier builds skip.
