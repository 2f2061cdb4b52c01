# A rack began on a slew that no neighbour was making

**Seen.** Night 543000079: a starting rack fired 111 µs before its neighbours, for 0.2 s.

**Found by.** The swarm.

**Cause.** A node that waits follows the common course in silence, so that it begins where its neighbours are. It also followed a *proposal*, of a time 3,474 s away, which its neighbours gave up before they played. It then slewed half a millisecond from there, alone.

**Fix.** A proposal has serial 0, and a waiting node begins to follow no such course.

**Test.** `TheSwarmFound.ANodeDoesNotBeginOnASlewFromACourseThatNobodyPlayed`.

**Cost.** No message is longer. An earlier build's proposals are followed as before.
