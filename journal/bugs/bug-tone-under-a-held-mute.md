# A tone was acknowledged and not heard

**Seen.** An output was muted, swapped to a desk that was off, and unmuted. A tone was then acknowledged, and the output gave nothing.

**Found by.** An independent test.

**Cause.** The check of tones did not know the mute that [an outgoing route holds](../what-is-heard.md).

**Fix.** Such an output refuses a tone, and says why.

**Test.** `OneRack.AToneIsRefusedWhileAnUnmuteWaitsForTheNewSource`.

**Cost.** None.
