# After a restore, the crew's own file exchanged two racks' sound

**Seen.** A file had swapped two names with `was`. After a restore across a rename, the same file swapped them again, or did not swap them when it should have.

**Found by.** An independent test of backups.

**Cause.** A `was` line counts as used if it is the thing's last name. A restore is a rename too, so it replaced that name.

**Fix.** A restore records the `was` that each node and stream had in the backup, and files are matched by that until the next rename. Backups carry it on.

**Cost.** One more field in the stored show.

**Test.** `ARestore.BringsBackWhichRenamesOfTheCrewsFileHaveBeenUsed`. We did not put the old `was` itself back, since boxes and retries are found by it.
