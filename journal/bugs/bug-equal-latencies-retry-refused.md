# The retry of an apply was refused across an upgrade, if the file's two latencies were equal

**Seen.** An earlier build acknowledged an apply of a file with a `wav`, and with `latency` equal to `rehearsal_latency`. After an upgrade its retry got "another request had that id".

**Found by.** A reviewer of the fix for [an old rehearsal's latency](bug-old-rehearsal-store-keeps-its-latency.md), which made it.

**Cause.** That fix derives one more value from such a file. A retry was compared only with this build's reading of the file and with the oldest.

**Fix.** It is compared with the reading in between as well.

**Cost.** None.

**Test.** `AnUpgrade.LeavesItToTheRetryOfAFileWithEqualLatenciesToo`.
