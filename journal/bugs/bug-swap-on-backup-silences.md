# A pending swap silenced an output that was on its backup

**Seen.** With the first source dead, a swap to another of its channels, or a new backup that was dead too, silenced the output while it was only `pending`.

**Found by.** An independent test of the control plane, on installed nodes.

**Cause.** Only the first sources were compared to see whether the old route must play on.

**Fix.** The selected backup counts too. Removing a backup still takes effect at once.

**Cost.** None known.

**Test.** `OneTable.ASelectedBackupPlaysOnUnderAnotherChannelOfTheFirstSourceOrAnotherBackup`.
