# A rig renamed the crew's own files, and the store that `--store` named

**Seen.** After a node was renamed, the next night renamed `playback.wav` in the `--disks` folder, and would not start. A store that was named after the controller was moved too, and an empty one begun.

**Found by.** A reviewer of the fixes for a rig's kept disks. The fix for renamed nodes made both.

**Cause.** Every file that began with the node's name was taken for its disk.

**Fix.** Only the endings that a rig writes are moved, and no store if `--store` names one. The test of swapped names marks its disks with `.disk.note` files, in place of `.note`.

**Cost.** None.

**Test.** `test_a_rename_moves_neither_the_crews_files_nor_the_store_that_it_names`.
