# After a lost store, a rack cut a stream one version early

**Seen.** A returning rack played its file's route where the crew's later one should have stayed, until a later version removed that stream. A swap that was queued between such versions found no route, and was lost.

**Found by.** The swarm (8800003).

**Cause.** A version cuts every stream that it does not name. The leader did not know this rack's table, so it named the streams when the rack reported, from the show as it was by then. That no longer had this one.

**Fix.** The leader remembers which version removed each stream, and names the stream in those before it.

**Test.** `WithKeepersAway.AStreamThatTheStoreDidNotKnowToBePatchedIsCutOnlyByTheVersionThatRemovesIt`.

**Cost.** That memory was not saved, so the cut was still early if the controller restarted again before that rack returned. The queues of the racks whose tables are in doubt now name the removed streams in the store (`TheStoreTellsTheNextLeaderThatTheEarlierVersionsSpareThatStream`). For every absent rack that would take some 50 MB in a festival that is edited while it is off.
