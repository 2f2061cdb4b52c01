# A blank rack that boots before its neighbours plays a muted output

**Seen.** After a power cut with no controller, a muted rack and its desk had empty disks. The rack sounded, and went on when a neighbour with a disk came up.

**Found by.** An independent test of racks.

**Cause.** Until that neighbour is up, [nothing tells the rack](bug-empty-disk-sounds-a-muted-output.md) that this is no first night. A route that has sounded plays on.

**Fix.** None: it is open, and nothing was built. To stop the route later would also stop a first night's rack when a controller reaches only its neighbours.
Grandmasters could answer a blank rack's notice, as devices do. That would leave only the plants whose grandmaster is blank or foreign.

**Test.** The case `blank-rack-boots-first` is expected to fail.
