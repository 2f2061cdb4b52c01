# A receiver that was away missed an apply for good, if the store was lost twice

**Seen.** A receiver missed an apply, and the store was lost. The next controller heard only that receiver, folded its cue, and lost its store too. The receiver kept the old file's routes.

**Found by.** A reviewer of the fix for [a cue that fell due](bug-fired-cue-drops-a-recovered-apply.md).

**Cause.** A table with a later number than the apply passed for one with a later edit. Only the lost store knew better.

**Fix.** The apply's part, which travels with the show, has a `Prelude`: the last request that had ended at that receiver, those that were pending, and the armed cues.
A table lists its requests in order, so one that ends with those has had no later edit, whatever its number. A cue that switched after the apply keeps its outputs.

**Not chosen.** A field in the table, which earlier builds would refuse. No tables until most nodes are heard, which would stop a load-in.

**Test.** `ShowEdits.AnApplyReachesTheReceiverThatWasAwayThoughTheStoreThatFoldedItsCueIsLostToo`, and the one after it for what must not be undone.

**Cost.** A stored show and a ledger's record each have a new field, which earlier builds skip. A show grows by about 20 bytes for each receiver whose routes the apply changes, and 8 for each pending request there.
