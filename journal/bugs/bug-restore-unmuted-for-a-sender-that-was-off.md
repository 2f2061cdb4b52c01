# A sender that missed a restore played the later file at the saved level

**Seen.** A desk that was off during a restore came on with no controller. Its file was 26 dB louder than it had ever been set.

**Found by.** An independent test.

**Cause.** Another file did not change the SSRC, so the rack could not tell the two apart.

**Fix.** The restore gives that stream a new birth. [The design](../restore-without-a-mute.md).

**Test.** `ARestore.GivesAStreamANewSsrcOnlyForAnotherFileInputOrSender`, and `LoudBackup.*`.

**Cost.** The stream's armed changes end.
