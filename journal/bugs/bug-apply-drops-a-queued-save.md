# An apply made a receiver drop the whole of an earlier save

**Seen.** A scene was saved while a receiver was off, and an apply then removed one of its streams. The receiver kept the scene from before, and an acknowledged recall played that.

**Found by.** The check of the promises.

**Cause.** An apply fitted the table to the new show, but not the queue. When its turn came, the save was turned away for the one route that no longer fitted.

**Fix.** A queued save loses only what the apply takes away.

**Left.** A queued patch of several edits is still turned away whole at that receiver, and its reply says so.

**Test.** `ShowEdits.AQueuedSaveLosesOnlyTheRoutesThatALaterApplyRemoves`.

**Cost.** None.
