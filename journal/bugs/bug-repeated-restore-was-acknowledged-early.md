# A repeated restore was acknowledged before its show was saved

**Seen.** A sender's disk was full. The first try stopped, the second was acknowledged, and a power cut brought back the later file.

**Found by.** An independent test.

**Cause.** The second try had no apply of its own, and took no account of the first.

**Fix.** The leader keeps a restore pending until the running show is saved. [The design](../restore-without-a-mute.md).

**Test.** `LoudBackup.PlaysButIsNotAcknowledgedOnAnyTryUntilTheSenderHasSavedTheShow`.

**Cost.** None.
