# A file's routes never reached a receiver that was away while the store was lost

**Seen.** An apply waited for a receiver that was off, and the store was lost. The receiver came back and played the old file's routes for good. Applying the file again was acknowledged, and changed nothing.

**Found by.** The check of the promises.

**Cause.** The show came back from the nodes with the apply in it, but only a retry under the same id queued the receiver's part, and only until the next apply.
And a part that was found in the store was dropped as out of date if the store had lacked the receiver's table.

**Fix.** The show keeps each part that its receiver has not saved, through later applies. A controller that fetches the show queues them, ahead of its own requests.
Such a part is carried out if the receiver's table is older than the apply and has not taken it.

**Left.** A table that took a request after the apply [needed another fix](bug-unrelated-edit-drops-a-recovered-apply.md). See also [a cue that fell due](bug-fired-cue-drops-a-recovered-apply.md).
Parts that an earlier build stored are not queued.

**Test.** `ShowEdits.AnApplyReachesTheReceiverThatWasAwayThoughAnotherFollowedItAndTheStoreWasLost`, and the two after it.

**Cost.** The stored show has a new field, `earlier_parts`.
