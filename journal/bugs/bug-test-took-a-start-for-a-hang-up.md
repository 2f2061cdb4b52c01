# A test took the gap of a start for the gap of a hang-up

**Seen.** On a loaded host, `test_packets_that_a_node_loses_by_unplugging_itself_are_owed` found 237 gaps and none avoidable.

**Found by.** CI.

**Cause.** The test's. The sender got show time 237 ms after the receiver, which is a gap that a power-up excuses. The test waited for any gap after its hang-up, so it did not wait, and ended the run 0.15 s later. At a latency of 2 s the lost packets were not due yet. The product and the checker were right.

**Fix.** It counts played packets in place of seconds, waits until the hang-up's packets are due, and demands that every new gap is avoidable. The test of a longer stop on the wall clock waited for any gap too, and now waits for a new one.

**Test.** Those two.

**Cost.** 3 s.
