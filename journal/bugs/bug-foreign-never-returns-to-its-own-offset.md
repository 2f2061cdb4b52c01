# A receiver that had followed a near offset never went back to its route's own

**Seen.** The sender restarted with the offset in the route's SDP, and was silent until it announced that.

**Found by.** A reviewer of [an earlier fix](bug-foreign-near-offset-never-followed.md), on real processes.

**Cause.** Only the announced offset was tried.

**Fix.** Both are, as for a far offset. That also ends a forged offset that fitted a passing delay.

**Test.** `ForeignRestart.GoesBackToTheOffsetOfItsRouteWithNoAnnouncement` and `AForgedAnnouncementThatFitsALongDelayLastsNoLongerThanTheDelay`.

**Cost.** None.
