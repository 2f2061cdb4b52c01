# Added voters lost their votes with the clocks' disks

**Seen** An apply added two voters to a show with one. That one died, every other clock restarted on an empty disk, and nothing locked again.

**Found by.** A reviewer of the fix for [added voters](bug-added-voters-ignored.md).

**Cause** An added seat is admitted once the earlier voters know of it, and only the clocks' disks said that they did. The show alone cannot say so, as the first voter may have missed the apply, and be a quorum by itself beyond a cut.

**Fix** Each host reports the holders of the added seats that have been admitted. The controller keeps them in its store, and gives them to a host that lacks them.

**Test** `AddedVoters.KeepTheirVotesByTheControllersStoreWhenTheFirstVoterIsGoneAndEveryClockLosesItsDisk`, and `AddedVoters.GetNoVotesFromTheControllerWhileTheFirstVoterHasNotHeardOfThem` for the reverse.

**Cost** A new field in two messages, and a new record in the store, which earlier builds skip. If the store is lost too, the lock still needs a `declare-off`.
