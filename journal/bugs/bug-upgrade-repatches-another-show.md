# An upgrade undid the patch of each show but a rack's last

**Seen.** Racks that had last played another show were upgraded. Back on the first, the file's routes replaced the crew's. With a new store, the whole table was emptied.

**Found by.** An independent test of upgrades, and the second half by the test that was written for it.

**Cause.** Every table on a disk was given the file routes of the disk's last settings, so its own file's routes looked new. And a show that is founded from its file gives its devices a birth, which format 3 lacks, so the table looked like another node's.

**Fix.** A converted table says whether it knows its file's routes. What it does not know it takes from the first version that it meets, and changes no output for. It takes births only from a founding, so a reset still empties it.

**Cost.** If the store is lost as well, such a table misses an apply that was made before its box was upgraded.

**Test.** `test_a_random_patch_with_video_and_a_foreign_route_lists_as_it_did`, with the odd seeds.
