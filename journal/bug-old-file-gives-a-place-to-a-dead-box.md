# An old file gave a spare's place to a box that had gone

**Seen.** After two replacements, an export from between them was applied. It was acknowledged, the working spare was thrown out, and the node was silent.
In `--edits --latency --armed` 56002081 a late apply did the same, and requests stayed pending.

**Found by.** A tester of the clients, and the swarm.

**Cause.** Any `box` key counted as an edit, and only `box replace` asked whether the box could be heard.

**Fix.** A file that names a box which has been replaced since leaves the place as it is. `box replace` can still bring that box back.
An apply is refused if it takes a node from a box that is heard, or gives it back to its first box, and the new box cannot be heard.

**Test.** `ShowEdits.AFileThatNamesABoxWhichHasGoneTakesNoPlaceFromTheSpareThatFollowed`.

**Cost.** A file cannot name a spare ahead of time while the old box still runs: plug the spare in, or switch the old box off, first.
