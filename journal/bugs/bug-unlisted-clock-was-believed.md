# A lock was 344 µs out, by way of a clock that the show did not list

**Seen.** Behind transparent switches, a console's cables were 688 µs slower one way. It gave up the lock, turned to a relay, and locked again.

**Found by.** The swarm: `--mixed --replay 550001273`, a night with many versions of the show.

**Cause.** Through transparent switches a link is held to the declared way to its neighbour. For a neighbour that the node's settings did not list, it was held to nothing.

**Fix.** No length counts on such a link, so half its whole round trip enters the bound.

**Cost.** A house grandmaster that is over about 60 m away, behind transparent switches that the show describes, gives no lock until `accept-cable`.

**Test.** `Link.ThroughATransparentSwitchDoubtsTheWholeWayToAClockThatTheShowDoesNotPlaceThere`.
