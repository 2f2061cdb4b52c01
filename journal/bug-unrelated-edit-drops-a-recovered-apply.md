# After a lost store, any request at a receiver dropped the apply that it had missed

**Seen.** A receiver missed an apply, and the store was lost. While only that receiver was heard, the crew removed a route on another output, or saved a scene. The show came back, and the receiver kept the old file's routes for good.

**Found by.** A tester of the fix for [a store that is lost twice](bug-twice-lost-store-drops-an-apply.md).

**Cause.** The ledger knew only that the table had taken some later request, which might have been an edit of the same outputs.

**Fix.** The ledger lists the outputs that its last 32 different edits set. A part that comes back with the show is made on the other outputs.

**Open.** Only the store has that list. If it is lost too before the show is fetched, or the list overflows, the part is still dropped. Two ways were weighed, and neither was built:

- The show could carry the routes from before the apply, and the part be made wherever they still play. But an edit that confirms an old route, or a recall of it, leaves no trace, so an acknowledged request would be undone.
- The table could carry the list. Earlier builds refuse a table with a field that they do not know.

**Test.** `ARecoveredApply`, and `ShowEdits.AnApplyReachesTheReceiverThatWasAwayThoughAnEmptyStoreHasTakenAnotherRequestThere`. For what is open, `tests/bugs/edit-between-two-lost-stores-drops-an-apply`.

**Cost.** A ledger's record has two new fields, which earlier builds skip. They take about 30 bytes for each edit that is listed, so about 1 KiB for a busy receiver, and as much again for its folded cues.
