# Meters and the clipping alarm missed what the standby played

**Seen.** With no fault, on kernel interfaces at 100 ms, no alarm came for 51 of 92 clips that the recording had.

**Found by** an independent test of the second lane at long latencies.

**Cause.** Only the first lane measured, and it passes over a packet that has been played. On a kernel interface the standby reads at every look, and so plays much of what a resting first lane has yet to read.
That is so by default under 30 ms.

**Fix.** The standby measures what it plays and sends. A peak is raised atomically.
It also waits longer to send at a long latency, where it had put 6% of a loaded host's packets on the cable twice. That share was not measured again.

**Test.** `AStandby.MetersWhatItPlaysAndSends`. The finder's case misses none of 90.

**Cost.** None measured.
