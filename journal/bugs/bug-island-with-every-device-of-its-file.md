# An island that had every device of an earlier file locked by itself

**Seen.** Half of a split restarted from an earlier file, in which its grandmaster was the only voter and no device lay beyond the cut. Both halves said locked, 3.9 ms apart.
If that file named no controller, they did so even with their disks kept.

**Found by.** A reading of [the limits](../look-alikes.md), which did not show that no fix exists.

**Cause.** A file's voters were believed once all its devices, or all their switches, had answered. But only that same file said which those were.
And a file with no controller outranked the disk, which knew better.

**Fix.** If the file names a controller, only a controller or a `declare-off` confirms its voters. That is saved, and spreads from clock to clock, as before. The count of switches is deleted, with three fields of the settings and a flag of the claim.
A file with no controller is not believed by a box whose disk has that show with other voters.

**Cost.** A first night, or one on empty disks, plays in `holdover` until its controller has run once. With the controller up, the first lock waits for it to found the show: [the figures](../look-alikes.md#what-holdover-cost).
A crew that takes the controller out of a show, and changes its voters too, must rename the show or empty the disks.

**Test.** `AnIsland.ThatHasEveryDeviceOfItsFileButNotItsControllerDoesNotLock`, `AnIsland.WhoseFileHasNoControllerDoesNotLockIfItsDisksKnowOfOtherVoters` and `ASecondNight.WithItsControllerOffLocksThoughOtherNodesAreOffToo`.

**Open** (`test_an_island_whose_file_names_nothing_else_does_not_lock`, and for the last row `test_an_island_on_disks_from_before_an_apply_added_voters_does_not_lock`). Three islands have every file, disk and message of a healthy plant:

| The island | The healthy plant | What `holdover` would cost |
|---|---|---|
| An empty disk, and a file that names no controller | The first night of a show with no controller | Such a show could never lock, since orders too come only through a controller |
| Empty disks, and a controller with that file and an empty store | Any first night | No plant would lock without an order, and a crew would give the island that order too |
| Every disk from before an apply added voters | Any night before that apply | No lock after a power-up without a controller. One whose store went back too would still lock it |
