# One empty disk locked a whole island

**Seen.** Half of a split restarted from an earlier file with no controller. One amplifier had an empty disk, and the other disks knew of other voters. An amplifier with such a disk locked, 1.87 ms from the other half.

**Found by.** An independent test of locks.

**Cause.** The empty box believed its file, and so confirmed the list of voters. That spread to every clock, and overruled their disks.

**Fix.** A box whose disk shows that its file is behind takes no neighbour's word for the list.

**Cost.** A crew that takes the controller out of a show and adds a new grandmaster must rename the show or empty the disks, as for any other change of voters. The new box's empty disk used to spare them that.

**Test.** `AnIsland.WithOneEmptyDiskGivesNoLockToABoxWhoseDiskKnowsOfOtherVoters`.

## The empty box itself

It still locked, as no message carried its neighbours' doubt. Now a ballot does, and the leader's claim takes it to every clock, in a byte that earlier builds send as padding. They say `holdover`, and play.

**Cost.** One box with such a disk keeps a show with no controller in `holdover`, until it starts with that disk emptied, or has gone and another term has begun. Switches of earlier builds do not pass the doubt on.

**Test.** `AnIsland.GivesNoLockToItsOneBoxWithAnEmptyDisk`.
