# A node refused the better course that its neighbours had taken

**Found by.** The swarm (`--voters --sick-leaders --stock` 77400118).

**Seen.** Two amplifiers fired 40 µs from the rest, until the next pulse.

**Cause.** A node whose course has given way to a worse one takes no better course that was issued earlier, or copies of the old one would go round for ever. Here a far better course had been issued 6 ms earlier, and was still on its way. The switch took it, and the amplifiers kept to the slew that the switch had left.

**Fix.** A course that is better than all that the node has lately given up can be no such copy, so it is taken. Taking any better course from the node that issued ours was tried first, and broke seed 77400281.

**Test.** `TheSwarmFound.ANodeFollowsItsNeighbourOntoABetterCourseThatWasIssuedEarlier`. **Cost.** Seed 77400157 of the same swarm then broke `align`, by 31 µs. That had [a cause of its own](bug-two-exchanges-bore-out-a-bad-one.md), which is mended.
