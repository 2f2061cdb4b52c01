# After `stream remove`, no backup could be restored

**Seen.** The stream had backed up a foreign route of the file. `backup` and `route export` succeeded, and neither file could be read.

**Found by.** An independent test of backups.

**Cause.** `without_stream()` cleared the backups of the show's own routes only. Nothing tried a backup before it was given out.

**Fix.** It clears those of foreign routes too, and an export leaves out such a backup in a show that was stored earlier.
The controller reads each backup back and plans its restore, and fails unless that would change nothing.

**Cost.** A backup takes about as long again as a restore's preview, off the controller's thread. It was not timed.

**Test.** `ABackup.ThatCouldNotBeRestoredIsNotGivenOut`, `ABackup.CanBeRestoredAfterTheBackupSourceOfAForeignRouteIsRemoved`.
