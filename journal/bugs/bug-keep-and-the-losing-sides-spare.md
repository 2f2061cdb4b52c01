# `show keep` was refused if only the losing side had placed a spare

**Seen.** The refusal advised deleting a `box` line, though a keep has no file.

**Found by.** A reading of the code, during an independent test of forks.

**Cause.** The kept show was taken as it stood, which gave the place back to the dead box.

**Fix.** A spare that a losing side placed keeps its place, if it is in reach and the kept side's box is not.

**Cost.** None.

**Test.** `EndedFork.LeavesTheLosingSidesSpareOnlyWhereTheKeptSidesBoxIsAway`.
