# An inherited edit held up an emergency patch

**Seen.** A controller restarted with a patch pending and most keepers off. That rack then took no patch, not even with `--emergency`.

**Found by.** An independent test of [the wait for the keepers](bug-timer-stood-in-for-the-keepers.md).

**Cause.** A mailbox is first in, first out, and its first entry waited for the keepers with no end.

**Fix.** A new emergency patch sends what is ahead of it, as it does past a doubt of names. Those edits' outcomes still wait for the keepers. To end them as `superseded` instead would drop the crew's work after a plain restart, and could contradict another store's `acknowledged`.

**Test.** `WithKeepersAway.AnEditThatALeaderHasInheritedHoldsUpNoEmergency`.

**Cost.** An old store can then run an edit that another store refused, if most keepers are off too. An ordinary patch still waits, and says for what.
