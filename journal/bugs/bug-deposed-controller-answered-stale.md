# A controller that had been cut off gave old scenes, exports and backups with no warning

**Seen.** Another controller, with a store of its own, had taken over and changed the patch.

**Found by.** An independent test of the control plane.

**Cause.** A receiver counted as known once it had reported in the leader's term, however long ago.

**Fix.** While a leader that may have a rival does not hear most keepers, it doubts each receiver that has been silent for 1.7 s, and the show.
An export or a backup goes on doubting that receiver until it is heard again, as after a restart.

**Cost.** With most keepers off, `backup` and `route export` need `--unconfirmed`.

**Test.** `ALeaderThatMayHaveARival.DoubtsItsListsWhileItIsCutOff`.

Not covered: a leader needs 2.2 s or more to notice a cut, and a rival can lead a little sooner. A leader that still hears most keepers takes a silent rack to be off,
though a rival beyond a split may lead it.
