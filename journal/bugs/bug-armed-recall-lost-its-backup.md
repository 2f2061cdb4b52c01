# An armed recall whose backup was removed silenced the spare desk

**Seen.** A route played its backup. A recall was armed with another backup, which was then removed from the show. At its time the rack fell silent, and the recall stayed `pending`.

**Found by.** An independent test.

**Cause.** The cue's edit lost its backup with no mark, and so meant a route that has none.

**Fix.** The edit is marked as cut. An output that keeps its first source keeps its backup, and the change ends as `superseded`. One that gets another first source still switches, since the old one would be the wrong sound. An armed backup whose stream is narrowed likewise leaves the outputs that it no longer fits.

**Test.** `OneRack.AnArmedRecallWhoseBackupIsRemovedLeavesTheBackupThatPlays`.

**Cost.** None.
