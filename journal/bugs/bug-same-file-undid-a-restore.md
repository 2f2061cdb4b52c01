# After a restore, the crew's unchanged file sounded a removed route and deleted labels

**Seen.** A stream was removed by mistake, and restored. An apply of the file that the show had started from then patched its route, which the crew had removed.

**Found by.** An independent test of backups.

**Cause.** A restore kept the running show's file routes, so that its edit would patch nothing. Those had lost the stream's, which then counted as new.
Nor did a backup say which labels were the file's.

**Fix.** The file's routes come back. Each receiver whose routes change so is marked `restored`, and its table takes them as the last file's without patching them.
A blank table still begins with them, unless the restore added that receiver. `as_written` has the file's labels.

**Cost.** A restore now edits the show, and so needs most keepers, when only the file's routes or labels differ. A receiver on an earlier build does not take a version that is so marked.

**Test.** `ARestore.NeverSoundsARouteOfTheFileThatTheCrewHadRemoved`, `ARestore.OfAnEarlierBackupLeavesLabelsThatTheCrewsFileDoesNotTakeAway`, and `RoundTrip.BringsBackTheSavedStateHereAndOnABlankPlant`.

Considered, and not built: an ordinary apply of the saved routes, which would sound a removed route until the patch came; and the stored document in the backup,
which would have needed a second way to restore beside the one for earlier files.
