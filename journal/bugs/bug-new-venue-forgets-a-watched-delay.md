# A new venue cost the lock under a delay both ways

**Seen.** A delay came both ways while both ends watched, and the lock held. Then a show with another `venue` was applied, and the lock was gone for good. The fix of T22 brought this.

**Cause.** The link forgot its shortest round trip, and the present one was too long for its cable.

**Fix.** A link that has been measured ever since such a delay came keeps its memory, unless the new length explains the delay.

**Test.** `ANewVenue.KeepsTheLockUnderADelayBothWaysThatBothEndsWatchedCome`.

**Cost.** None.
