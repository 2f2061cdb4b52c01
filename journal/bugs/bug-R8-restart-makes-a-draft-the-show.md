# One more restart made an unapplied file the show

**Seen.** As in [R1](bug-R1-unapplied-file-repatches-plant.md), but the controller restarted before it heard a node. The
draft replaced the show, and acknowledged routes were deleted.

**Cause.** That the show came from a file was known only in memory.

**Fix.** The store marks such a show as provisional until most nodes run it. Until then it gives way to any version that
a node has.

**Test.** `plant.ShowEdits.AFileThatNoNodeHasTakenDoesNotBecomeTheShowByARestartOfTheController`.

**Cost.** One more key in the store.

**Checked.** An independent reader ran the case again, and 270 fresh swarm nights with `--edits --stores`; it held.
