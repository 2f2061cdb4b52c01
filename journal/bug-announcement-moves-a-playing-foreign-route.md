# One SAP announcement moved a foreign route that was playing well

**Seen.** The sender was always some tens of milliseconds early. After a wrong announcement it played 150 ms out of step.

**Found by.** A reviewer of [an earlier fix](bug-foreign-near-offset-never-followed.md), on real processes.

**Cause.** An early packet counted as a failure of its offset, though it is kept and played.

**Fix.** It bears the offset out, unless the sender has leapt earlier than it has ever been, or the offset has been changed before.

**Test.** `ForeignRestart.AnAnnouncementDoesNotMoveASenderThatIsAlwaysEarly`, and `IsFollowedByALateAnnouncementThoughItsNewOffsetOnlyMakesItEarly` for the other side.

**Cost.** A sender is not followed to an announced offset while the old one plays it, if it leapt by under 20 ms and kept its SSRC, or by under 250 ms before it was first heard.
