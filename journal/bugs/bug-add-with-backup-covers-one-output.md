# An add with a backup backed up only one output

**Seen.** One edit added a stereo stream with a backup, on outputs of different delays. Only the first failed over.

**Found by.** An independent test of the control plane, on installed nodes.

**Cause.** The backup's edit had no width, so it meant the route at that output, and outputs that differ in delay are different routes.

**Fix.** A backup with no width that follows an add at the same output takes the add's width.

**Cost.** None known.

**Test.** `Editing.ABackupThatFollowsAnAddCoversAllOfItThoughItsOutputsDifferInDelay`.
