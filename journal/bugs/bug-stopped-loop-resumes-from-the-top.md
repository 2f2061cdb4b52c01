# Looping files that were stopped went on from their start

**Seen.** `playback stop` and then `playback play` began at 0 s.

**Found by.** An independent test of takes and the library.

**Cause.** A loop had no position, since each file is at a place of its own.

**Fix.** A stop keeps the loop's time, and `play` resumes the loop with that lag. Both fit in the existing `position`, so no format changes.

**Cost.** Such a `play` goes on looping. `play 0s` plays once from the start.

**Test.** `Playback.ALoopThatWasStoppedGoesOnFromThere`.
