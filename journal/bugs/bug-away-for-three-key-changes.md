# A box that was away for three changes of keys had no time

**Seen** Two amplifiers were off while the keys were changed four times or more. They came back while no controller ran, and never played.

**Found by.** Reading the code. The test came with the fix.

**Cause** A box holds three generations, and dropped its oldest to make room, though that had not been retired.

**Fix** It drops the one after the oldest. No generation is retired while a box is waited for, so every such box has the oldest.

**Test** `KeyChange.NodesThatWereAwayForManyChangesLockAndPlayEvenWithNoController`.

**Cost** While a box stays away, its keys sign PTP until `corvane key retire`, however often the keys are changed. Meanwhile a box that never had that generation, as after a lost disk, can miss one change and not two.
