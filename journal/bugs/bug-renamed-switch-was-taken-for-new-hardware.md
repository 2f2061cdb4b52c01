# A rehearsal took a renamed switch for new hardware

**Seen.** `swarm --edits --stores --forks --replay 8000057` was refused: "a rehearsal cannot move a cable". No file moved one.

**Found by.** The swarm. It had been put down to the swarm's own draw.

**Cause.** A file had a switch under a new name, with `was`, and with a uid that no earlier file had given it. The inventory looked for hardware by the uid and the new name only.

**Fix.** It looks for a switch under its `was` too.

**Cost.** None.

**Test.** `TheSwarmFound.ARenamedSwitchThatAResetDroppedKeepsItsCables`.
