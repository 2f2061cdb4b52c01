# A controller that had been cut off gave old scenes, exports and backups with no warning

**Seen.** Another controller, with a store of its own, had taken over and changed the patch.

**Found by.** An independent test of the control plane.

**Cause.** A receiver counted as known once it had reported in the leader's term, however long ago.

**Fix.** While a leader that may have a rival does not hear most keepers, it doubts each receiver that has been silent for 1.7 s, and the show.
An export or a backup goes on doubting that receiver until it is heard again, as after a restart.

**Cost.** With most keepers off, `backup` and `route export` need `--unconfirmed`.

**Test.** `ALeaderThatMayHaveARival.DoubtsItsListsWhileItIsCutOff`.

[A later fix](bug-leader-was-stale-beyond-a-split.md) covers the first seconds, and a leader that still hears most keepers.
