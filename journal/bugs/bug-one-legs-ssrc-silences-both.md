# A foreign stream fell silent when one leg changed its SSRC

**Seen.** About 40 ms were lost, though the other leg brought every packet.

**Found by.** An independent test of foreign streams.

**Cause.** `RateWatch` took any new SSRC for a restart, and timed the sender again.

**Fix.** It does not, if the timestamps run on and the other leg keeps its SSRC. `SourceFilter` has already compared the two legs' content.

**Cost.** None. A second change still counts as a restart.

**Test.** `ForeignSenders.OneLegThatTakesAnotherSsrcCostsNoSound`.
