# Both halves locked in a split that came just after a reset

**Seen.** A reset to other voters was taken while the old ones were heard. The split came before they had it, and each half locked by its own voters.

**Found by.** A test of starting and leading, which mended only the split that comes first.

**Cause.** The new voters were given their settings at once.

**Fix.** `VoterHandover` holds those back until half of the old voters have saved the reset, or are named with `--switched-off`. Voters that stay on get it sooner, if any quorum of them would leave too few for the old list. Carrying the old voters' progress in the seat table would outlast the controller too, but changes the show's, the wire's and the disk's formats.

**Test.** `AReset.GivesNoSecondLockInASplitThatComesBeforeTheOldVotersHaveIt`.

**Cost.** Such a reset is `pending` for one more save, or until the split ends. Only the leader that took the reset knows of the wait, so one that starts within the split gives the settings out. [That is mended](bug-reset-held-from-new-voters.md), by another design.
