# An empty store waited for ever for a copy that no node had

**Seen.** `--edits --keys --stores --names --latency` 640000119. An amplifier with only a file got no table for 5 s, though the controller heard every node. Only an apply ended that.

**Found by.** The swarm.

**Cause.** A controller gave out the settings of its first file before the copies, unlike those of any later version. It lost its store in between. The next controller had
another file, heard nodes that ran the first, and waited to fetch it. Meanwhile it sent no settings or table, and took no edit.

**Fix.** The settings go out once one node has saved a copy. Making each node save its own first was tried, and made two cold starts in 400 late.

**Test.** `ShowEdits.NoNodeRunsAControllersFirstFileWithoutACopyForAnEmptyStoreToFetch`.

**Cost.** On a plant's first start, the nodes are confirmed one commit later.
