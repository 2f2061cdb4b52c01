# Another box that had its name answered for a removed receiver

**Seen.** `wedge` was renamed `left`, and `amp` was renamed `wedge`. The new `wedge` was cut off and removed. That was acknowledged at once, and it played on.

**Found by.** A tester of [the fix for removals](bug-removal-acknowledged-while-it-plays.md).

**Cause.** A node's box was looked up by all the node's names, but a box keeps the name that it was started with when that goes to another node.

**Fix.** A removal names the boxes that may have been filling the place. Only those answer for it, or one that has saved the removed node's own settings. Whether a node is in reach goes by the box that fills it too.

**Cost.** One field in a stored removal, which earlier builds skip.

**Test.** `ShowEdits.ABoxThatHasTheNameOfARemovedReceiverDoesNotAnswerForIt`.
