# A mute for want of a lock silenced the wrong samples, and a take

**Seen.** A rack with `mute_when_unlocked` that stalled for 600 ms at 1.5 s lost all of that, a latency later, when it was locked again. One that recorded while unlocked made a silent take.

**Found by.** An independent test.

**Cause.** The engine threw away each packet that it read while unlocked, whenever that was to sound, and before a recorder saw it.

**Fix.** It withholds packets only once the mute has lasted for a latency, and never if it records. The outputs already muted as they fired, and a program's displays now do too. A recorder's ports are not muted.

**Test.** `ALapsedLock.IsMarkedButMutesNothingThatFiresAfterItIsBack` and `ProgramPorts.OfARecorderIgnoreAMuteForWantOfLock`.

**Cost.** What came in a short loss of lock sounds afterwards, marked unlocked.
