# A leg that was proved wrong was trusted once it was alone

**Seen.** Devices proved red 25 µs wrong, and followed blue. When blue died they moved onto red, and said `locked`.

**Cause.** A conviction was worked out afresh at each choice, and needed a second path.

**Fix.** That night is now caught by the trunk's length. For a delay that the declared length allows, a conviction that has lasted
a second is kept with the link, and on the disk, with the path's whole delay at the time. Its error stays in that path's doubt. It
ends when the path's delay falls by as much, when a good path agrees, or at `accept-cable`. A change to a nearer leader also
shortens the path, and may end it too soon.

**Test.** `ALegThatWasProvedWrong.GivesNoLockWhenItIsAloneNorAfterARestart` and `GivesALockAgainWhenItsDelayEnds`.

**Cost.** No lock over such a leg. The stored round trips have one more field.

**Checked.** An independent reader tried about 1,500 random nights of delays, restarts with old and empty disks and files, new venues, heat and bad stamps; it held. The lengths caught those nights first, so a kept conviction was not tried.
