# A card with a poor crystal clicked for ever, or played out of step unmarked

**Seen.** At 146 ppm fast and periods of 4,096 there was a click every 2.5 s. At 1,000 ppm slow a rack played a millisecond late, under PROTECTED.

**Found by.** An independent test.

**Cause.** The drift loop learnt nothing while it watched for a slip, and each slip began that watch again. Its pace was held within 1,000 ppm. Outputs were marked only after an xrun.

**Fix.** A meter that no jump resets gives the rate, and marks go by the measured lag. See [the design](../counting-a-cards-frames.md), which has the cost.

**Test.** `SeededCards.WithinOnePerCentOfTheirRateAreFollowedThroughXruns` and `AreFollowedToANewRate`.
