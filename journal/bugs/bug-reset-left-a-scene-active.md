# OSC named a scene whose recall a reset had ended

**Seen.** From the time for which the recall had been armed, OSC, `/health` and the console named its scene.

**Found by.** An independent test.

**Cause.** Recalls are ordered by their times, and a reset has none. So it also lost to a timed recall that had fired before it.

**Fix.** A reset takes back every earlier recall, as an Undo takes back one.

**Test.** `ActiveScene.AResetEndsEveryEarlierRecallWheneverThatWasDue`.

**Cost.** None.
