# A cue that fell due made a receiver miss an apply, after a lost store

**Seen.** A receiver was armed for a change, and was away during an apply. The cue's time passed, and the store was lost. The receiver played the old file's routes for good, and applying the file again changed nothing.

**Found by.** A reviewer of the fix for [an apply that lacked its routes](bug-apply-lacks-its-routes.md).

**Cause.** The new controller folded the cue before it had fetched the show. That table was later than the apply, so it passed for one with a later edit, and the part was dropped. A table that was issued only for receipts did the same.

**Fix.** The ledger keeps the version since which the table has taken no request, and compares the apply with that. It also keeps the outputs of the cues that it has folded since, and the part leaves those of later cues alone.

Only the store has that version, so [a second loss](bug-twice-lost-store-drops-an-apply.md) needed another fix.

**Test.** `ShowEdits.AnApplyReachesTheReceiverThatWasAwayThoughItsCueIsFoldedBeforeTheShowComesBack` and `ARecoveredApply`.

**Cost.** A ledger's record has two new fields, `unedited_since` and `folded`, which earlier builds skip.
