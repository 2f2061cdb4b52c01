# The bandwidth that `deploy` advised did not carry short packets

**Seen.** Two stereo streams of 125 µs had gaps on a line of the advised rate.

**Found by.** An independent test.

**Cause.** `deploy` counted bare RTP packets, with no tags, no probes and no datagrams that are sent part full.

**Fix.** It counts all of those. See [one price for a packet](../packet-price.md).

**Test.** `TrunkRoom.AdmitsExactlyTheRoutesThatDeployWouldAndCountsAStreamOnce`.

**Cost.** `deploy` asks for more bandwidth, most of all for short packets.
