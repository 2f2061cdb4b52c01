# A stream could not return to a card whose input was taken

**Seen.** A file with no `card_inputs` was refused, since one input would feed two streams.

**Found by.** An independent test of the last fixes.

**Cause.** [The fix for soundchecks](bug-soundcheck-moved-a-microphone.md) counted a remembered input as in use, if the stream was in use on the other card.

**Fix.** A stream that returns has its old input only if that is free.

**Cost.** None.

**Test.** `CardInputs.AStreamThatComesBackFromAnotherCardTakesAFreeInput*`.
