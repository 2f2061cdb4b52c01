# Two devices shared one disk file, and lost routes

**Seen.** Both were started with the same `--disk`, and each wrote over the other's records.

**Cause.** The file was not locked.

**Fix.** It is locked, and so is its successor before a compaction renames it. The second node runs without a disk, so
it raises the `disk` alarm and nothing is acknowledged there. It does not try again, or it would take the file while the
first restarts.

**Test.** `worlds.RealDisk.IsRefusedToASecondNodeAlsoAfterItHasBeenRewritten`.

**Cost.** A node that is refused waits a second for each of its files at start-up.

**Checked.** An independent reader read the change and ran the case again, but did not vary it; it held.
