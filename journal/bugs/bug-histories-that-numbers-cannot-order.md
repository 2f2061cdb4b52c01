# Of two histories the older won, because it had the higher number or was heard first

**Seen.** Three nights with one cause.

- An apply made with no show time was undone by an earlier one, which an empty store happened to hear first.
- After a blackout on an earlier show time, one amplifier's old disk overwrote an acknowledged route.
- An empty store took a draft that one node had been given, in place of the first version that all the others ran
  (`swarm --edits --keys --stores --replay 404800135`: "a route that nobody asked for").

**Cause.** Versions are show times, and all first versions have one number. No counter can order histories that share no disk: each begins at 1.

**Fix.** The other nodes' disks are the evidence. A stored show lists its ancestors, so another history is known without fetching it. The one that most
nodes run wins, and no node is changed while unheard ones could decide that for the lower number. For tables, each device saves the last leader that it was
confirmed under. The table that was in service under the leader which most devices name wins. That works against an old store too.

**Test.** `plant.ShowEdits.AnApplyWithNoShowTimeThatMostNodesRunWinsWhicheverNodeANewStoreHearsFirst`,
`ADraftThatOneNodeWithAnEmptyDiskTookDoesNotReplaceTheShowThatTheRestRun`, and
`routing.Forks.AfterABlackoutTheOtherRacksDisksVouchForTheStoreAgainstAnOldDisk` with the two after it.

**Cost.** Each device writes its disk once for each new leader, and its status is 10 bytes longer. A fork waits for most nodes. Meanwhile edits are `unavailable`
if it is a fork of the show, and a forked receiver plays its own disk, marked unconfirmed.

**What remains.** If the store *and* most disks are the old ones, they win. That night is, bit for bit, the night in which one disk is old.

**Checked.** An independent reader ran fresh nights with `--splits`, and no acknowledged route was lost; it held. Stores and disks of two earlier builds still open, together or alone.
