# One empty disk locked a whole island (partly open)

**Seen.** Half of a split restarted from an earlier file with no controller. One amplifier had an empty disk, and the other disks knew of other voters. An amplifier with such a disk locked, 1.87 ms from the other half.

**Found by.** An independent test of locks.

**Cause.** The empty box believed its file, and so confirmed the list of voters. That spread to every clock, and overruled their disks.

**Fix.** A box whose disk shows that its file is behind takes no neighbour's word for the list.

**Cost.** A crew that takes the controller out of a show and adds a new grandmaster must rename the show or empty the disks, as for any other change of voters. The new box's empty disk used to spare them that.

**Test.** `AnIsland.WithOneEmptyDiskGivesNoLockToABoxWhoseDiskKnowsOfOtherVoters`.

**Open** (`empty-box-locks-on-an-island`). The empty box itself still locks, so `time` is still broken. No message carries its neighbours' doubt. The flag for a rival could, but it means `unlocked`, which would mute a healthy plant. That was not tried.
