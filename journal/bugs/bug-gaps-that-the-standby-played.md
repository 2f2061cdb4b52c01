# A first lane reported gaps that its standby had played

**Seen.** After a stall of over 4,096 packets, the older ones were reported as gaps.

**Found by.** A test of the switch.

**Cause.** The claims remember 4,096 packets, and a forgotten one counted as missed.

**Fix.** The standby keeps the last 32 runs of played packets that it pushes out of the claims, and those are no gaps.

**Test.** `ALongStall.OfTheFirstLaneAloneLosesNothingAndReportsNothing`, with a stall of 20,000 packets.

**Cost.** 272 bytes for each channel. If a route has over 32 true gaps in the forgotten part of one stall, what played before them is still reported as a gap.
