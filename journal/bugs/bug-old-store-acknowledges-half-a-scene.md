# A save that named a removed stream was acknowledged without that route

**Seen.** A controller lost its store and started from an old file, with the racks off. A scene was saved with a stream that an earlier apply had removed. Once the show was fetched, the save was acknowledged, and the scene lacked that route.

**Found by.** A reviewer of the fix for [an apply that dropped a queued save](bug-apply-drops-a-queued-save.md).

**Cause.** Queued saves were cut to fit any new version of the show, even a fetched one whose apply came before them.

**Fix.** They are cut only by the controller's own apply, which lists the loss. A save that does not fit a fetched show is turned away at that receiver, as a patch is.

**Test.** `AReceiversQueue.ASaveThatDoesNotFitAFetchedShowIsRefusedWhole`.

**Cost.** A save that an old copy of the store had queued before the apply is turned away too, and its reply says so.
