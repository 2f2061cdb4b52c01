# A rolling upgrade from 1477d47 left every device without a grandmaster

**Seen.** Once the grandmaster was upgraded, the older devices ran free for good, and were silent after a restart.

**Found by.** A tester of the clients.

**Cause.** The claim, the ballot and the declaration changed their layout under the same subtypes, and half of a reading's `acceptances` became the venue. Each build dropped the other's claims.
`tests/older_build` lacks only protobuf fields, so it could not show that.

**Fix.** The length of a claim tells its layout, and both are read. A port that hears a clock of the earlier build writes the first layout for the next 10 s. What that has no place for follows the claim,
where the earlier build does not look, so upgraded clocks on the same segment keep it. Going back to the first layout for good would have cut off the builds in between.

The earlier build's declarations never lapse, so an upgraded clock takes one for too old to begin. Its round trips name no venue, so they count as another venue's.

**Test.** `AnEarlierBuild.*` in `tests/timing/earlier_build_test.cpp`, with a frame recorded from that build.

**Cost.** A claim is 16 bytes longer on such a port, and a ballot of about 6,000 devices at the end of the longest path is left out there. A ballot's `released` is not passed on, so an ordered takeover may wait for the leases.
An `accept-cable` must be given to the upgraded end. A path through an older clock has only that build's guarantees.
