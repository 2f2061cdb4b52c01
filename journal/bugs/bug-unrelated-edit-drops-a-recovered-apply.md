# After a lost store, any request at a receiver dropped the apply that it had missed

**Seen.** A receiver missed an apply, and the store was lost. While only that receiver was heard, the crew removed a route on another output, or saved a scene. The show came back, and the receiver kept the old file's routes for good.

**Found by.** A tester of the fix for [a store that is lost twice](bug-twice-lost-store-drops-an-apply.md).

**Cause.** The ledger knew only that the table had taken some later request, which might have been an edit of the same outputs.

**Fix.** The ledger lists the outputs that its edits set. A part that comes back with the show is made on the other outputs.

At first only the store had that list, and it had 32 places, so a second lost store or a 33rd edit still dropped the part. Now:

- A long list drops each edit whose outputs have all been set again, so it needs at most one place for each output.
- While a leader may have missed an apply, it sends the list beside the table (`EditsMade`). The receiver saves both in one write, and hands both over to the next store.

**Not chosen.**

- The show could carry the routes from before the apply, and the part be made wherever they still play. But an edit that confirms an old route, or a recall of it, leaves no trace, so an acknowledged request would be undone.
- The table could carry the list. Earlier builds refuse a table with a field that they do not know.

**Test.** `ARecoveredApply`, `ShowEdits.AnApplyReachesTheReceiverThatWasAway*` and `ShowEdits.SuchAnEditIsKnownAfterTheReceiverHasRestartedToo`.

**Cost.** A ledger's record has two new fields, a directive and a handover one each, and a device's disk one more record. Earlier builds skip them all, so a device of an earlier build keeps no list.
They take about 30 bytes for each edit that is listed, so 1 to 2 KiB for a busy receiver, and as much again for its folded cues. Directives carry that only until most nodes have been heard.
