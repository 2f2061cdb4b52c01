# An empty store waits for ever for a copy that no node has

**Seen.** `--edits --keys --stores --names --latency` 640000119. An amplifier with only a file got no table for 5 s, though the controller heard every node. Only an apply ended that.

**Found by.** The swarm.

**Cause.** A controller gave out the settings of its first file before the copies, unlike those of any later version. It lost its store in between. The next controller had
another file, heard nodes that ran the first, and waited to fetch it. Meanwhile it sent no settings or table, and took no edit.

**Open.** Two fixes were tried, and undone: holding the settings back until each node had saved its copy, and until one had. Both passed the test,
but made two cold starts in 400 miss their first packets (seed 337, and 55 with `--all-devices-vote`), since a table waits for its settings.
Not tried: letting an empty store stop waiting once every node is heard and none has a copy. An apply that allows every removal ends the wait.

**Test.** `tests/bugs/first-file-has-no-copy`.
