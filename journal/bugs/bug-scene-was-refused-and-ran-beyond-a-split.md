# One leader refused a recall while another ran it

**Seen.** A rack had gone over to the controller of another store a second before. The first leader refused a scene as unknown, and the second recalled it there.

**Found by.** The swarm, seed 610000227.

**Cause.** A refusal waited only 190 ms for a receiver with no part.

**Fix.** While a controller with another store is known, it waits for each receiver that was in reach, and then for any that may be beyond a split.

**Cost.** Such a refusal stays `pending` until that receiver is heard.

**Test.** `ALeaderWithARival.NorOneThatWasAskedForAsTheSplitBegan`.
