# Deleting a renumbering's `was` lines gave a rack its neighbour's disk

**Seen.** The next `up --disks` exchanged two racks' files, and one rack was lost. Putting the lines back did not mend it.

**Found by.** A reviewer of the fix for renamed nodes' disks, which had made the harm last.

**Cause.** Without `was`, the file gives a node the uid of the one that had its name first, and the disks followed that uid.

**Fix.** No disk moves between two nodes that are both in the file with no `was`, unless they have swapped names. A second reviewer showed that the first file needs those moved back.

**Still open.** That reviewer also showed that a rack is still lost if it once ran under its first name. The rig gives each node the file's uid, which is not the one on its disk.
That is not traced further, and has an expected failure in `test_kept_disks.py`.

**Cost.** None.

**Tests.** `test_a_file_that_has_lost_its_was_lines_moves_no_disk`, and the one after it.
