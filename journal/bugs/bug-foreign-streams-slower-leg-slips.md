# The slower leg of a foreign stream slipped

**Seen.** Red stopped, and blue, 250 ms behind at a latency of 400 ms, left a gap.

**Found by.** An independent test.

**Cause.** Both legs had the limits of the quicker, so lag looked like drift.

**Fix.** A leg may drift by half of the latency that its measured lag leaves. A late packet ends that allowance.

**Cost.** None known. By reading, a far quicker leg can still slip if the offset was taken from the slower.

**Test.** `ForeignSenders.ASlowerLegThatIsInTimePlaysOnAloneWithNoSlip`.
