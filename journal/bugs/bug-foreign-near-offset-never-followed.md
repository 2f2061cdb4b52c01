# A foreign sender that restarted with an offset under 1 s away was never followed

**Seen.** It announced an offset 0.5 s from its old one every second, and the output stayed silent.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** Any packet within 1 s of its time counted as in step, even if it could not be played, so the announcement was never tried.

**Fix.** The announced offset is taken once no packet has come between its stamp and its deadline for 200 ms, if the packets fit it. Without an announcement, so near an offset cannot be told from a delay.

**Test.** `ForeignRestart.IsFollowedByItsAnnouncementToAnOffsetUnderASecondAway`.

**Cost.** None.

**Open** (`near-offset-needs-an-announcement`). With no announcement it is still not followed: it is silent, or plays late if it now seems under 250 ms early. Its packets are just those of a sender that has kept
its offset and has become slow or early. Estimating the offset, as for a far one, would play such a sender out of step with the show for good.
