# A mute for want of lock blanked the meters

**Seen.** The `silence` alarm blamed a source that was at full scale.

**Found by.** An independent test.

**Cause.** No block was measured while that mute lasted.

**Fix.** Each is measured before it.

**Cost.** None.

**Test.** `AFirstLane.MetersOutputsThatAreMutedForWantOfLock`.
