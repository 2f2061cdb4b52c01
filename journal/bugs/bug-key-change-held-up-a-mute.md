# A change of keys on a slow disk held up a mute

**Seen.** With syncs of 2 s, a mute took 4 s.

**Found by.** An independent test.

**Cause.** The controller wrote and synced `used.key` on its control thread.

**Fix.** Another thread writes it.

**Test.** `DeployedKeys.TheCopyIsNotWrittenByTheThreadThatTakesMutes`.

**Cost.** None.
