# The manual understated the gap that a feed's lost packet leaves

**Seen.** One lost packet of 1 ms left a gap of 3 ms. The manual said 2.

**Found by.** An independent test.

**Cause.** The filter needs 47 samples beside a packet's own 48, so the hole spoils 95 places, and those touch three of our packets unless they are aligned to the sample. The gap was reported truly.

**Fix.** The manual gives that sum. To fill the hole with zeros would send spoilt sound as whole.

**Test.** `AFeed.ThatLosesAPacketHasAGapThatIsAtMostTwoMillisecondsLonger`.
