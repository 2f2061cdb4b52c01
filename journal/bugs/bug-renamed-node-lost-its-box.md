# A file that gave a renamed node's name as its `box` silenced it

**Seen** `wedge` was renamed `left`, and the next file said `box = "left"`. That was acknowledged, and the box, still called wedge, was thrown out. With a second rename the checker passed the night.

**Found by.** A reviewer of the fix for a replaced box.

**Cause** The line was read as a spare's name. The checker took any such line for a replacement, though no such box existed.

**Fix** The line is ignored if it gives a renamed node's present name, and the node has no spare. A box of either name keeps the place. The checker excuses a first box only for a spare that the run has.

**Test** `ShowEdits.ARenamedNodeKeepsItsBoxIfAFileGivesItsPresentNameAsTheBoxs` and `TheCheckerExcusesNoSilenceForABoxThatDoesNotExist`.

**Cost** Such a line cannot shut out a box of the earlier name.

[A later fix](bug-ignored-box-line-undoes-a-replacement.md) deals with other wrong `box` lines.
