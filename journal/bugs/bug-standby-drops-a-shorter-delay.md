# A standby dropped a route whose delay got shorter

**Seen.** While the first lane was stalled, a shorter delay or latency silenced the outputs until it woke.

**Found by.** An independent test.

**Cause.** The new route must wait for the old one's last samples, and only the first lane worked out for how long.

**Fix.** Control plans each route's parts, with the tails that they wait for, and either lane works out the first stamp from the patches' stamps. The mode in which a standby waited for the first lane is left only for routes from before show time.

**Test.** `ALongStall.OfTheFirstLaneAloneLosesNothingAndReportsNothing`.

**Cost.** None for a packet.
