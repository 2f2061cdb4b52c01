# One SAP announcement moved a foreign route that was playing well

**Seen.** The sender was always some tens of milliseconds early. After a wrong announcement it played 150 ms out of step.

**Found by.** A reviewer of [an earlier fix](bug-foreign-near-offset-never-followed.md), on real processes.

**Cause.** An early packet counted as a failure of its offset, though it is kept and played.

**Fix.** It bears out the route's own offset. An exception for a sender that had leapt earlier [parted the receivers](bug-late-receiver-keeps-a-near-offset.md), and is gone.

**Test.** `ForeignRestart.AnAnnouncementDoesNotMoveASenderThatIsAlwaysEarly`.

**Cost.** A sender is not followed to an announced offset while the route's own plays it.
