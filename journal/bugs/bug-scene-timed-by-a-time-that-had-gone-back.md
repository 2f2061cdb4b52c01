# A controller timed scenes by the old time after show time went back

**Seen.** For 1.5 s after the racks went back to an earlier time, a recall got a sample of the old time. The racks switched apart, and were named as late.

**Found by.** The swarm.

**Cause.** The controller keeps the report that is furthest ahead, since any other may only be slow.

**Fix.** One device's reports come in order. So an earlier time from the device that gave the estimate replaces it at once. We did not drop the estimate for any report that is far behind, since a stalled switch makes those too.

**Test.** `TwoTimes.TheEstimateGoesBackAtOnceWithTheDeviceThatGaveIt`.

**Cost.** None. The old time still lasts 1.5 s if that one device loses power just then.
