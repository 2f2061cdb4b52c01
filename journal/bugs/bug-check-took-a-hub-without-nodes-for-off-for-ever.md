# `check` took a hub without nodes to be off for ever

**Seen.** After a recorded power cut of a hub that leaves no evidence, any later fault of the other hub excused every route between the other machines.

**Found by.** A review.

**Cause.** A hub counts as off until one of its nodes starts again, and this one has none.

**Fix.** With no evidence from that machine, its power cut counts only for the 2 s before its recorded time.

**Test.** `ARecordedFault.OfAHubThatLeavesNoEvidenceDoesNotLastForEver`.

**Cost.** If such a hub really is still off, the gaps are called avoidable, as they were before the checker knew of hubs.
