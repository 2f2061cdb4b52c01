# A feed whose sender dropped to 44.1 kHz played on, 8.8% sharp

**Seen.** It was listed at 0 ppm. One that became 0.8% slow had a gap every 8 s.

**Found by.** An independent test.

**Cause.** Late windows were kept from the fit, and each was taken for a slip.

**Fix.** See [the design](../timers-and-rounded-timestamps.md), which has the cost.

**Test.** `SeededSenders.WhoseClockChangesAreFollowedWithinOnePerCentAndSilentBeyond`.
