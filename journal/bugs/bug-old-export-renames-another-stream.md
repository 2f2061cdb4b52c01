# Going back to an export moved a route to another stream

**Seen.** `vox` was renamed `support`, and a new `vox` was added and patched. `support` was renamed again, and the crew then applied an export from before that.
It was acknowledged, and the patched output played the support act's microphone.

**Found by.** A tester of the operator's tools.

**Cause.** The export's `was = "vox"` counted as used only while a stream was still called `support`. So it renamed the new `vox`.

**Fix.** `check_renames` refuses a `was` that has made a thing of that very name once before, unless the file still has that thing. The same file is written by a crew
that means to rename the new `vox`, so no guess is safe. The refusal says what to write for each meaning. The stored show now keeps a stream's earlier names, as it did a node's.

**Cost.** A new field in stored shows, which earlier builds skip. Of the renames that an earlier build stored, only each stream's last is known. To use a rename a second time, the file needs an `id`.

**Tests.** `Revision.DoesNotUseAnOldFilesWasOnTheStreamThatHasThatNameNow`, and `RenamesTheStreamThatHasAReusedNameIfTheFileGivesItsIdOrANewName`.
