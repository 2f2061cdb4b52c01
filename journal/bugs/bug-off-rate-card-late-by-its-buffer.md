# A card that was 0.8% slow played 17 samples late

**Seen.** With periods of 2,048 frames, for good, under PROTECTED.

**Found by.** An independent test of the fix that let such a card play.

**Cause.** The card's delay was turned from frames into samples at its nominal rate.

**Fix.** It is scaled by the measured rate. A change of a delay is heard, so that is done at a jump, and the card makes one if it is owed over 0.75 samples.

**Test.** `SeededCards.*`, whose card now has a delay.
