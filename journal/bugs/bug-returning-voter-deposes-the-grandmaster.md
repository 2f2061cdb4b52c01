# A voter that came back deposed the grandmaster

**Seen.** `swarm --voters --replay 99310049` broke `rejoin`: every device lost its lock for a second, 40 ms after one came back.

**Found by.** The swarm.

**Cause.** Both grandmasters were declared off, which left the witness a quorum by itself. It was cut off, and led. The grandmasters came back and locked the rest. Both reigns had a quorum,
so the one that had been answered a few milliseconds later won.

**Fix.** Between two leaders that each hold a quorum of the same voters, a grandmaster beats an acting leader that has no more votes.

**Test.** `ShowOrder.PutsAGrandmastersQuorumBeforeALoneVoterThatTakesItselfForOne` and `TheSwarmFound.AVoterThatWasAQuorumByItselfDoesNotDeposeAGrandmaster`.

**Cost.** None.
