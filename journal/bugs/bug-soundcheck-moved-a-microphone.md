# A virtual soundcheck moved a microphone

**Seen.** Another box played a stream from a WAV file. When the evening's file was applied again, the stream came from another input of its card, with no word.

**Found by.** An independent test of the operator's tools.

**Cause.** A stream forgot its inputs when its sender changed, and took the lowest free ones on its return.

**Fix.** While another device plays it from a file, it remembers them, and whose card they are on. That is a new optional field of the stored show, which `f7a7247f` passes over.

**Cost.** None. A stream that moves to another card, and back, still takes the lowest inputs that are free.

**Test.** `CardInputs.AStreamThatAnotherBoxPlays*`.
