# The standby kept a feed's packet that the first lane refused

**Seen.** A packet whose timestamp was 100 ms too late sounded then, in place of a good one and with no gap, 13 times of 19.

**Found by** an independent test of the second lane at long latencies.

**Cause.** The standby placed any packet of the accepted sender by its timestamp alone, and the first copy stays.

**Fix.** It keeps a packet only if its timestamp and its sequence number have advanced together since the last that the first lane kept.

**Test.** `AFeed.NeverSoundsAMisstampedPacketThatTheSecondLaneReadsFirst`.

**Cost.** A sender that pauses during a stall of the first lane is not covered for the rest of that stall.
