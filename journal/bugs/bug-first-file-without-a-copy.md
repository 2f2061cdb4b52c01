# An empty store waited for ever for a copy that no node has

**Seen.** `--edits --keys --stores --names --latency` 640000119. An amplifier with only a file got no table for 5 s, though the controller heard every node. Only an apply ended that.

**Found by.** The swarm.

**Cause.** A controller gave out the settings of its first file before the copies, unlike those of any later version. It lost its store in between. The next controller had
another file, heard nodes that ran the first, and waited to fetch it. Meanwhile it sent no settings or table, and took no edit.

**Tried.** Holding the settings back until each node had saved its copy, and until one had. Both passed the test,
but made two cold starts in 400 miss their first packets (seed 337, and 55 with `--all-devices-vote`), since a table waits for its settings.

**Fix.** A node that runs a first file, with no copy and no edited table, holds no more than one with an empty disk. After 1.2 s the controller treats it as one
(`ShowServer::give_up_uncopied_file`). Its own file stays provisional, so a copy that turns up in time still wins. It goes on waiting if any such node has an edited table,
or if the keepers may just be away: in a plant of over 16 nodes, until all are heard.

**Test.** `ShowEdits.AnEmptyStoreDoesNotWaitForAFirstFileOfWhichNoNodeWasGivenACopy`.

**Cost.** None at a cold start.
