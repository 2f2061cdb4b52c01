# One show's retirement of a key shut out a rack of another

**Seen.** Two shows shared a key file. The small one retired the old key, and the big one then did too, though one of its racks had never had the new one.

**Found by.** An independent test of the note that outlives a store.

**Cause.** The note named a key, and no show.

**Fix.** It has a line for each show. Rereading the fix found that a standby, which gives its key server a show of its own making, left the uid out. No test has a standby with such a note.

**Test.** `SwitchKeys.AnotherShowWithTheSameKeysWaitsForItsOwnNodes` and `DeployedKeys.ARetirementIsKeptWhereverItCanBeWritten`.

**Cost.** None.
