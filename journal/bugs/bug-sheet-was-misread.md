# A sheet was misread with no word, in five ways

**Seen.** `1,250` ms between semicolons became 1.25 ms. A unit in a second heading row, or `delay (')`, was read as samples. The row between two ditto marks was lost.
The labels of renumbered inputs stayed where they were. An unchanged sheet split a stereo route that had one side locked.

**Found by.** An independent test of patch sheets.

**Cause.** The separator decided which mark could part thousands. Punctuation was dropped from headings, and a row with no output was skipped unread. A quote may run over rows.
A label that the output's last source had was always passed over. Every row that was not locked was patched again.

**Fix.** The first three are refused, with their row. A label that is passed over has its row named.

**Tried and undone.** Moving labels where one took the place that another left also renamed channels when two outputs were merely repatched.
Leaving out a row that seemed to change nothing lost that row at an unheard rack, and the request that stood in for it took a lock off. The split was [mended at the receiver](bug-sheet-split-a-half-locked-route.md) instead.

**Cost.** `12.500` is refused between commas too. Reading it as decimals wherever thousands would be out of range was considered, but would take `7,000` ms for 7 ms.

**Test.** `Sheet.ThatCannotBeReadIsToldTheRowAndTheCause`, `Importing.LosesNoLabelWhenOutputsAreCrossed`, `Importing.NamesTheRowOfALabelThatItPassesOver`, `Importing.PatchesARowThatSeemsToBeSoAlreadyAndTouchesNoLock`.
