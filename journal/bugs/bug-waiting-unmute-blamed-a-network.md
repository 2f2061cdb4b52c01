# An unmute that waited for an old source blamed the red network

**Seen.** After a mute and a swap on a delayed output, the unmute said "waiting to hear from it on red", with no fault.

**Found by.** An independent test of the core. It came with the fix that makes an unmute wait.

**Cause.** That is the reason of last resort, and the leader is not told of the wait.

**Fix.** A request that may raise a level names both things that it can be waiting for. One that a later, unsaved mute holds up says so, and what to do.

**Cost.** None.

**Test.** `Settings.AnUnmuteSaysThatItWaitsForTheOldSource`, `Leaderless.AnEarlierUnmuteStillActsOnTheOtherOutputs`.
