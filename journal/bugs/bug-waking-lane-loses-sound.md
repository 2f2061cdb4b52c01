# A lane that woke from a long stall lost what its standby had

**Seen.** At the end of a stall that had filled the first lane's ring, up to a fifth of the latency was lost.

**Found by.** An independent test.

**Cause.** The standby skips what is older than the first lane's last packet. That lane's ring had dropped some of those. Memory ports had the same fault.

**Fix.** A standby that has lately covered for the first lane skips nothing, and does not sleep until an alarm.

**Test.** `ALongStall.OfTheFirstLaneAloneLosesNothingAndReportsNothing`.

**Cost.** After a takeover the standby reads every packet for two more looks and 50 ms.
