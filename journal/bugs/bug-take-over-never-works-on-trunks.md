# On trunks, an order to take over was never obeyed

**Seen.** `corvane order take-over` did nothing, however well the backup followed.

**Found by.** An independent test.

**Cause.** The backup waited for 2 µs unless its own link had coarse stamps. Its own link is a memory port, and the trunk is beyond that.

**Fix.** An estimate says whether any link of its path is coarse, or a trunk. Behind a trunk a backup is fit once its clock is set.

**Test.** `ClocksOnTrunks.TakeOverWhenOrderedOrNeededAndSkipNoSoundWhicheverPathHasCrept`.

**Cost.** The switches must have this build, since they set the flag.
