# In a rig, a box with an empty disk was silent after a night that had named another file

**Seen.** With the controller off, it refused its own streams as `wrong-stream`.

**Found by.** A reviewer of the checker's changes.

**Cause.** Such a night leaves addresses open, and its nodes ask for fingerprints. The next night's file gave a box none.

**Fix.** A rig leaves addresses open if a show on its disks did.

**Cost.** None.

**Test.** `test_a_box_with_no_disk_plays_its_file_after_a_night_that_named_another`.
