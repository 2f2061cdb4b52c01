# A blank rack that boots before its neighbours plays a muted output

**Seen.** After a power cut with no controller, a muted rack and its desk had empty disks. The rack sounded, and went on when a neighbour with a disk came up.

**Found by.** An independent test of racks.

**Cause.** Until that neighbour is up, [nothing tells the rack](bug-empty-disk-sounds-a-muted-output.md) that this is no first night. A route that has sounded plays on.

**Fix.** A device asks for as long as it has only its file. Grandmasters answer too, and each answer says how long ago a controller first told that box, or that it was before its own power-up.
If that is before the rack's power-up, the rack withholds its file's routes, even those that have sounded. On a first night the controller comes later, so the rack plays on.
Once it has heard that, later answers do not count: an independent test of this fix silenced such a rack by restarting a neighbour (`ThatMissedTheFirstControllersVisit*`).

**Cost.** On a first night, a rack that the controller has not reached falls silent if a box that it has reached restarts before the rack has heard from any. While every running box is blank, the grandmasters too, the rack still sounds: [that is a first night](../receiver-limits.md).

**Test.** `ARackWithNoController.IsSilentOnAnEmptyDiskThoughItBootsBeforeTheNeighbourThatKnows` and `FallsSilentOnAnEmptyDiskAsSoonAsTheOnlyBoxThatKnowsIsUp`.
