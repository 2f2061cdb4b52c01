# An armed change that had switched overwrote a later patch

**Seen.** The controller was paused, and an armed change switched meanwhile. A patch of the same output came a second later. It never played, and was `superseded`.
A receiver whose reports took 800 ms did the same with no pause, and a scene saved then held the patch from before the change.

**Found by.** The check of the promises.

**Cause.** A cue is folded into the table by the receiver's time, which the controller knows from its last report. That was seconds old, so the patch went in under the cue.

**Fix.** A request that was accepted after a cue's time waits in the queue until the receiver's time has passed that cue (`with_request_behind_cue` in `term.cpp`).
Folding the cue at once would switch a receiver early if its time really is behind.

**Test.** `Words.AnEditComesAfterAnArmedChangeThatHasSwitchedThoughItsRacksReportsAreSlow`.

**Cost.** Such a request waits for as long as the receiver's reports are late, and for at most 10 s.
