# A restore silences a later stream before its routes switch

**Seen.** An output played a stream that the backup lacked. It was silent for 236 ms before the restore gave it its old source.

**Found by.** An independent test of sheets and backups, on installed nodes.

**Cause.** The edit of the show removes the stream, and every rack cuts its routes at once. The patch follows.

**Fix.** The saved patch now goes first too, [under the running show's names](../restore-without-a-mute.md#a-stream-that-the-restore-removes). Before that, we tried sending the patch first, and the edit once that was acknowledged. The gap went, but four other tests failed before a fifth stopped the run.
A restore across a rename failed, since its patch uses the saved names. One that removes an unreachable rack no longer waited as it should.
Keeping the stream through the edit and removing it in a third step was not built: that step must outlive a restart, and so needs a new stored record.

**Cost.** One more switch. An output whose saved stream the restore must first bring back is still silent between the steps.

**Test.** `ARestore.PlaysALaterStreamUntilItsRoutesSwitch`.
