# What the second lane skipped was never sent to a recorder

**Seen.** With the PA at 20 ms and a recorder at 1 s, about one sender's stall of 24 ms in 30 left a hole of 5 ms in the recording.

**Found by.** An independent test of installed nodes' media.

**Cause.** The standby woke first, and skipped what was too late for the PA. The first lane guessed at a skip from how far the standby had got, and missed any that ended within one latency.

**Fix.** The standby shares where its last skip ended, and the first lane fills in up to there. It no longer sends again what the standby has sent whole during a long stall.

**Cost.** One more atomic load for each packet of a device with two lanes, from the cache line that it already reads.

**Test.** `AStandby.LeavesWhatItSkipsToBeFilledInForARecorder`, for every stall from 1 to 79 ms. On installed nodes, 300 stalls then left no hole.
