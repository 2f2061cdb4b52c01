# A blank rack that was playing went silent in place of failing over

**Seen.** With no controller, a rack and its main desk played from empty disks. The spare desk, which had a disk, booted later. When the main desk died, the output was silent for good.

**Found by.** An independent test of racks.

**Cause.** [The silence of a blank rack](bug-empty-disk-sounds-a-muted-output.md) spares a route that has sounded. It kept that fact for each source apart.

**Fix.** A source that sounds frees the other source of its route too.

**Cost.** None: it is done once for each route.

**Test.** `ARackWithNoController.ThatIsPlayingItsFileFailsOverToASenderThatAControllerHasTold`.
