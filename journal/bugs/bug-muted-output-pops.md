# A muted output sounded for 10 ms when its card returned

**Seen.** It was muted while the card was unplugged, and then faded from full level.

**Found by.** An independent test of sound cards.

**Cause.** A ramp is counted in the samples that the card takes, so it began when the card was back.

**Fix.** A channel that starts or jumps takes its level with no ramp. The mute of an unlocked device now also comes after the tone is added to the card's samples.

**Cost.** None.

**Test.** `ASoundCard.ThatReturnsPlaysNoSampleOfAnOutputThatWasMutedMeanwhile` and `ThatIsMutedBecauseItIsUnlockedSoundsNoTone`.
