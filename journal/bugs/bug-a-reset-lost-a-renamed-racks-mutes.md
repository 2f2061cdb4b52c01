# A reset lost a renamed rack's mutes, and moved card inputs

**Seen.** After a reset with new `groups`, a muted rack that had once been renamed or left out sounded. Two racks that had swapped names got each other's mutes. Card inputs went back to the order of the file.

**Found by.** An independent test of the operator's tools. The card inputs were its lead, and a unit test showed them.

**Cause.** For a file that no apply takes, `begin_from()` matched boxes as an apply does, but took uids and card inputs from the file. A rack's table goes by its uid.

**Fix.** Each matched device keeps its uid, and each stream its inputs. If the file names inputs that clash with the kept ones, the file's order decides them all, as before.

**Cost.** A reset no longer gives a device the `id` that the file writes, or clears the doubt about swapped names. An apply of such a file is still refused afterwards, and says which `id` to write.

**Test.** `Ids.AResetWithOtherGroupsKeepsTheUidOfARackThatWasPutBack`, the two after it, and `CardInputs.AResetWithOtherGroupsMovesNone`.
