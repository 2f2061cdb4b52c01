# Deleting a renumbering's `was` lines gives a rack its neighbour's disk

**Seen.** The next `up --disks` exchanges two racks' files, and one rack is lost. Putting the lines back does not mend it. Only a rig is concerned.

**Found by.** A reviewer of [the fix for renamed nodes' disks](bug-renamed-nodes-lost-their-disks.md). A rack was lost before that fix too, but only while the lines were gone. That fix stays, since it mends a loss of routes after any rename.

**Cause.** Without `was`, the file gives a node the uid of the one that had its name first. The rig and its disks follow that uid, and not the stored show's.

**Tried, and undone.** No disk moved between two nodes that were both in the file with no `was`. That mended the first case. A second reviewer showed that a rack which had once run under its first name was still lost,
and that its neighbour now played its sound, which is worse. The rig would have to take its uids from the stored show.

**Fix.** The rig knows its racks by the show on its disks (`33a2da67`).

**Tests.** `test_racks_that_were_renumbered_play_tomorrow_though_the_file_has_lost_its_was_lines` and `test_a_rack_that_was_renamed_twice_to_a_removed_racks_name_plays_tomorrow`.
