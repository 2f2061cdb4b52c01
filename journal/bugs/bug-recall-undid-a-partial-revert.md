# A recall undid a revert of part of a route

**Seen.** One side of a stereo route was reverted. A recall put it back on the backup.

**Found by.** A review. It was listed as a limit.

**Cause.** Every output of a recalled route followed any that was on the backup.

**Fix.** Only an output that gets another pair of sources follows its neighbours.

**Test.** `OneTable.ARevertOutlastsARecallEvenIfItWasOfPartOfARoute`.

**Cost.** None.
