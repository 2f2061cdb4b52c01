# An emergency apply that was `unprotected` was `superseded` on a retry

**Seen.** After a later change and a lost store, on real processes.

**Found by.** The check of the promises.

**Cause.** Only an acknowledged apply left a mark on the devices. Without one, an apply that has been overwritten counts as superseded.

**Fix.** An `unprotected` apply leaves a mark of its own before its word is said, and a retry repeats that word.

**Test.** `ShowEdits.AnEmergencyApplyStaysUnprotectedThoughALaterChangeFollowsAndTheStoreIsLost`.

**Cost.** Its word comes one write of a table later, or up to 1 s if a keeper has just gone.
