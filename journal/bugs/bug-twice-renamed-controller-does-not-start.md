# A controller that was renamed twice did not start with the file that was applied

**Seen.** It ended with "has no node", since a file has only two of its names.

**Found by.** A reviewer of the fixes for a rig's kept disks.

**Cause.** It went by its store only if the file could not be read.

**Fix.** It does so too if a file of the same show lacks its name.

**Cost.** None.

**Test.** `test_a_controller_that_was_renamed_twice_starts_with_the_file_that_was_applied`.
