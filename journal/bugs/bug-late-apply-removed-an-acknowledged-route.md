# An apply that was completed late removed a route that had been acknowledged since

**Seen.** An apply that removed an unused stream waited for its keepers. The next leader acknowledged a patch of that stream, completed the apply, and the route went with nobody's consent.

**Found by.** The swarm, seed 901000728. Reading then found two more ways.

**Cause.** There were three.
1. A leader learnt what its stored apply removes only at its first working turn. It takes requests before that, while it listens for rivals. **This needed only a restart.**
2. A store that lacked the apply learnt it from a keeper, and completed it without looking at the tables.
3. The same, where boxes already ran it.

**Fix.** 1. A leader reads its stored apply as it opens.
2. An apply that only keepers have is taken back as `superseded`, if it would remove a route or a part of a scene that a table took after the apply's sample. A box that proves to run it is a fork.
3. A version that boxes run is a fork, if it would remove what this leader has patched. `show keep` then asks for consent.

A receiver that the apply removes, or begins afresh, still loses such a route: the crew asked for its silence. So does any, in the second way if the apply had no show time, and in the third if the leader restarts in between.

**Cost.** In the third way most of the plant cannot be patched until `show keep`. In the second, show time that has gone back can supersede an apply needlessly.

**Test.** `AnUncommittedApply.*`, `WithKeepersAway.ALeaderThatHasJustStarted*` and `.ACommittedApply*`.
