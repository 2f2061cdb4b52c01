# A returning rack played a source that had been replaced several swaps ago

**Seen.** A rack was off while the crew swapped A for B, and then B for C, whose sender was dead. Its neighbours played B meanwhile. It came back playing A.

**Found by.** A lead from an independent test of the control plane, shown on installed nodes.

**Cause.** A starting rack runs all that it missed in one turn. B never had its chance to take over, so A stayed the outgoing route.

**Fix.** Until a rack has played anything, a route that is itself replaced counts as having taken over.

**Cost.** If B never came either, the neighbours still play A, and this rack is silent until B or C comes.

**Not mended.** After one missed swap, to a sender that came and has died since, the rack still plays A, and the request says so.
The rack cannot tell that from a sender that has yet to come, where A is promised. A rack that began on A before any controller answered is not covered either.

**Test.** `ARackThatStarts.AfterSeveralSwapsWaitsForTheLastOnTheSameStreamAsItsNeighbours`, and the one after it.
