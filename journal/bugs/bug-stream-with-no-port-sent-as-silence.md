# A stream that had no port yet was sent as silence, so a swap to it was acknowledged

**Seen.** A card was unplugged, a stream was added from it, and an output was swapped to that. The PA lost its music, and a second of silence was in no gap.

**Found by.** An independent test.

**Cause.** For three seconds after each apply, a packet that the card had not given was made up of zeros, so that a new port should cause no gap.

**Fix.** It is not sent. Those seconds now only put off the alarm.

**Test.** `ASoundCard.SendsNothingThatItsCardHasNotGiven`.
