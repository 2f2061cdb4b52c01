# A retry after a lost store made the next restart give a removed receiver's room away

**Seen.** A removal was `pending`, another apply followed, and the store was lost. The client retried, and the controller restarted. A patch that overfilled the trunk was then acknowledged, and fell silent.

**Found by.** A tester of [the fix for removals](bug-removal-acknowledged-while-it-plays.md).

**Cause.** The retry of an earlier apply is logged with only the show's part. A log entry with no pending part for the receiver was taken to say that its removal had ended.

**Fix.** The log says so only if it has a part for that receiver which has ended. Otherwise it takes [a mark](bug-finished-removal-comes-back.md).

**Cost.** None.

**Test.** `TightTrunk.ARetryAfterALostStoreDoesNotEndARemovalThatIsPending`.
