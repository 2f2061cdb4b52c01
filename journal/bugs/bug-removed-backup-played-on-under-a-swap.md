# A backup source played on after its removal was acknowledged

**Seen.** A route was on its backup, and a swap waited for a sender that was off. `route backup --remove` was acknowledged, and the backup played on.

**Found by.** A check of the promises.

**Cause.** Edits of backups changed only the route that was to come.

**Fix.** A removal or a revert acts on the outgoing route too. Such a revert stays `pending` with the swap, since nothing else would prove it.

**Test.** `OneRack.ABackupThatIsRemovedStopsPlayingUnderASwapThatWaits`, `AFailover.EndsWithTheRemovalOfItsBackupThoughASwapIsWaiting`.

**Cost.** None.
