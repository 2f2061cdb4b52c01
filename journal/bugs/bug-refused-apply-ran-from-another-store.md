# An apply that one store refused was run by another

**Seen.** A controller that heard nobody committed an apply by force. The other store refused its retry. When the first led again, it gave the version to the plant and acknowledged it.

**Found by.** The swarm, seed 550000072, in which no box had the version yet. The test shows the rest.

**Cause.** A leader dropped a keeper's value, with its outcomes, if that had an earlier version. And an apply that a later one's `--switched-off` had pushed through was not marked as forced.

**Fix.** Before a forced version that no box has is handed out, the leader reads the value of each keeper in reach. If one has that apply's end, the store goes back. Outcomes are kept whichever value has the later version.
The boxes are given time to report after every silence, and not only after a start.

**Cost.** Such a version reaches a plant that returns up to 1.2 s later. Until it hears a keeper, the cut-off controller still lists the version, and gives it to any other box.

**Test.** `AnApplyThatAnotherStoreRefused.*`.
