# The show log was never synced

**Seen.** A controller's power cut could lose all the entries that the kernel still held, as a rule half a minute's.

**Found by.** Our own manual, which warned of it.

**Cause.** The writer only called `write()`.

**Fix.** The thread that syncs takes, `FileSyncer`, now serves the show log and its folder too. A slow sync holds up no entry.

**Cost.** One more thread in a controller, and up to six syncs a second while entries come. What came after the last sync is still lost. No real power cut was tried.

**Test.** `test_the_show_log_is_synced_as_a_take_is`.
