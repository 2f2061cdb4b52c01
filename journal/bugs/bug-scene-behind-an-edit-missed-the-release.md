# A scene split when one receiver had it behind an edit

**Seen.** One receiver had an edit in its queue, which waited for an earlier scene or for another edit's proof. A recall came, and the leader died 40 to 150 ms later.
The other receivers switched on the sample, and that one under the next leader.

**Cause.** The release waited only for the tables of one commit. The scene entered that receiver's table up to 200 ms later.

**Fix.** The release also waits while a receiver in reach has a scene in its queue. From 160 ms before the sample, no edit ahead of the scene waits for a proof.

**Test.** `Releases.NoRackIsArmedWhileAnotherHasTheSceneBehindAnEditThatWaits`, and the one after it.

**Cost.** Other edits of the scene's receivers wait for the release too. An edit that is overwritten just before a recall has about 40 ms to be proved, and not 150.

A second scene still had the old window: see [bug-second-scene-splits](bug-second-scene-splits.md).
