# A thawed receiver played out of place, and then dropped packets

**Seen.** Its sender was renumbered while it was frozen.

**Cause.** Blocks that were handed over too late counted as sound, so the output kept their place.

**Fix.** Only a block that played counts, in `Playout::hand_over`. It was mended with the work on meeting times.

**Test.** `TwoTimes.ABacklogThatCameTooLateToPlayGivesAnOutputNoPlaceToKeep`.

**Cost.** None.

**Checked.** An independent reader took the fix out, and saw its test fail.
