# A virtual soundcheck moved a microphone

**Seen.** Another box played a stream for a while. When the evening's file was applied again, the stream came from another input of its card, with no word.

**Found by.** An independent test of the operator's tools. A second showed that our first fix held only if that box played a WAV file.

**Cause.** A stream forgot its inputs when its sender changed, and took the lowest free ones on its return.

**Fix.** It remembers the last card that it left, and its inputs there. Those are two new optional fields of the stored show.

**Cost.** None. It remembers one such card, and a backup does not hold it.

**Test.** `CardInputs.AStreamThatAnotherBoxPlays*` and `.AStreamThatComesBackFromAnotherCard*`.
