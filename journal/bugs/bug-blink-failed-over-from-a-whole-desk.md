# One network's blink failed over from a whole desk

**Seen.** Red was cut for 40 ms, and blue, a longer path, brought every packet in time. The rack went to its backup for good.

**Found by.** An independent test.

**Cause.** Any hole of 20 ms behind the first source's newest packet was a failure, and had 5 ms to fill. That came with [the fix for a late desk](bug-late-desk-never-fails-over.md), though the release did the same if red was no later than the backup.

**Fix.** The pair waits while a leg that is alive has yet to come to the hole. We did not always wait for the deadline: the first source plays meanwhile, so every true failover would have one more cut. Nor can the backup lead meanwhile, since it would be heard for a fault of one network.

**Test.** `ABackupSource.IsNotHeardWhileTheFirstsSlowerLegBringsWhatTheOtherLoses` and `StaysOnceNeitherLegCanFillAHoleOfTwentyMilliseconds`.

**Cost.** If the legs are over 5 ms apart and both have the hole, the first source may play again until that is known. Each copy costs a comparison and a store. A hole that both legs have passed is still a failure, even if a trunk repairs it later.
