# A restore said "no change", and left the wrong microphone on the PA

**Seen.** An apply crossed two streams' `card_inputs`. The restore of an earlier backup was acknowledged, and they stayed crossed.

**Found by.** An independent test of backups.

**Cause.** An export leaves out inputs that are in order, and to an apply a stream that names none keeps those that it has.

**Fix.** `show_in()` gives every stream its inputs as it reads a backup, so earlier backups are mended too.

**Cost.** None.

**Test.** `RoundTrip.BringsBackTheSavedStateHereAndOnABlankPlant`, which compares the stored show field by field, and not its export.

The same reading added the allowance for kernel stamps to `uncalibrated` a second time, at each restore in a rehearsal. `ABackup.CanBeMadeOfEveryShowThatComesWithTheProduct` covers that.
