# An old file gave a spare's place to a box that had gone

**Seen.** After two replacements, an export from between them was applied. It was acknowledged, the working spare was thrown out, and the node was silent.

**Found by.** A tester of the clients.

**Cause.** Any `box` key counted as an edit, and only `box replace` asked whether the box could be heard.

**Fix.** A file that names a box which has been replaced since leaves the place as it is. `box replace` can still bring that box back.

**Left.** A file can still name a box that has never had the place, and is not heard. That apply is `pending`. Refusing it was tried, and left spares without a place in 3 nights of 40. [It is now refused](bug-ignored-box-line-undoes-a-replacement.md) if the old box is running.

**Test.** `ShowEdits.AFileThatNamesABoxWhichHasGoneTakesNoPlaceFromTheSpareThatFollowed`.

**Cost.** Only `box replace` can give a place back to an earlier spare.
