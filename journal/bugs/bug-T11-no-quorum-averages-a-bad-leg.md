# Without a quorum, a bad leg was averaged with a good one

**Seen.** After two hours with no quorum, a creeping delay on one leg put a device 56 µs out, and after a first mending still 6
µs.

**Cause.** Paths were weighed from the age of what the leader came into office with. That is common to all of them, and grows
without a quorum until they look alike.

**Fix.** Paths are weighed by their distance from the leader alone. The device stays within 60 ns.

**Test.** `WithoutAQuorumForLong.ABadLegIsStillNotAveragedWithAGoodOne`.

**Cost.** None.

**Checked.** An independent reader tried 20 more seeds, in both directions; it held.
