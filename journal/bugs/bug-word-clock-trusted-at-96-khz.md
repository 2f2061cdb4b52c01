# `--word-clock` on a 96 kHz card put it half a period out of step

**Seen.** One rack fired 21 ms after another, with no mark.

**Found by.** An independent test.

**Cause.** The word clock was trusted at any rate for the first period. Samples less frames of another rate were then slid, though nothing was owed.

**Fix.** It is trusted only at 48 kHz. The period in which a card loses that trust is no longer counted twice.

**Test.** `SeededCards.WithinOnePerCentOfTheirRateAreFollowedThroughXruns`, which draws the option at every rate.
