# One glitch of a narrow line started an endless storm of repairs

**Seen.** After 150 ms of loss, a remote site on a line of 40 Mb/s lost most of its sound until its switches were restarted. A line of just the bandwidth that `deploy` advises did the same.

**Found by.** An independent test.

**Cause.** Requests for repeats were paced by the declared bandwidth, and made again while the first repeat stood in the line's queue. The repeats crowded out new data, which was then asked for too.

**Fix.** `RepairPace` and `TunnelReceiver`: see [the design](../pacing-repairs.md). On real processes the 150 ms now cost no sound.

**Test.** `Repair/Glitches.LeaveNoGapASecondAfterTheirEnd`, and the `Repair` tests beside it.

**Cost.** None on the wire. A backlog on a wide line starts more slowly.
