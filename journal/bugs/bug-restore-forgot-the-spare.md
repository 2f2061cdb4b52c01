# A restore onto blank boxes waited for a dead box, and left its spare silent

**Seen.** `spare-1` had replaced `amp` when the backup was made. On a blank plant the restore stayed pending for good.

**Found by.** An independent test of backups.

**Cause.** A restore cleared every saved `box`, so that later spares would keep their places.

**Fix.** The saved box gets its place unless this plant has itself given that place to another. If only the first box can be heard, it stays, and the preview says so.

**Cost.** None.

**Test.** `ARestore.GivesASpareItsPlaceUnlessALaterOneHasItOrOnlyTheFirstBoxIsRunning`.
