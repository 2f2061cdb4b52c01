# A removal that had ended took its room again after a lost store

**Seen.** A receiver was removed, that was acknowledged, and its box was packed away. After a loss of the store, patches across the empty trunk were refused, and a retry of the removal was `pending` for ever.

**Found by.** A tester of [the fix for removals](bug-removal-acknowledged-while-it-plays.md).

**Cause.** The stored show lists a removal until the next apply. Only the log knew that it had ended.

**Fix.** When the last of an apply's removals ends, the five keepers get a mark of that, before the apply's word is said. A store that hears a mark ends those removals. The leader gives the mark again to a keeper that lacks it, for as long as the show lists them.
While a removal is pending and a keeper is about to be heard, a request that would overload a link is `unavailable`, and not refused.

**Cost.** One mark on five devices. If the store is lost while an apply still waits for one receiver, it waits again for its others that have since been switched off, and its reason names them.

**Test.** `TightTrunk.ARemovalThatHasEndedTakesNoRoomAgainWhenTheStoreIsLost`.
