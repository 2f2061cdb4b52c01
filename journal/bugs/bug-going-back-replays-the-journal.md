# Going back to 0.1.0 failed after an unclean stop

**Seen.** The store's `.format-3` copy was put back, and 0.1.0 could not read it.

**Found by.** An independent test of upgrades.

**Cause.** The killed controller left `store.db-wal`, which SQLite replayed into the copy.

**Fix.** While the copy lies beside the store, the journal is folded in after each commit. A kill within a commit can still leave one, so the manual also says to move it aside. SQLite ties a journal to its database only by name, so no copy can be made that ignores it.

**Cost.** A checkpoint between commits, until the copy is removed.

**Test.** `Conversion.ACopyThatIsPutBackAfterAnUncleanStopIsTheOldStore`.
