# With one cable cut, a restore silenced the PA

**Seen.** The restore muted a rack that had one network or a full disk, and stopped. A rack that the leader had not heard was muted whole. After a lost store it stopped beside a dead rack, whatever was named as off.

**Found by.** An independent test.

**Cause.** Each step waited until the one before was acknowledged, though the mute had acted.

**Fix.** There is no mute, and the patch waits only until the version runs. Nor does it wait for an unheard rack that may have had an earlier try. [The design](../restore-without-a-mute.md).

**Test.** `LoudBackup.PlaysOnOneNetworkAndCompletesByItself`, `SilencesNoOtherRouteOfARackThatThisLeaderHasNotHeard`, `GoesOnToItsPatchBesideADeadRackThoughTheStoreIsLost`.

**Cost.** None.
