# `--out` deleted disks that a run with no `--out` had kept

**Seen.** `up --disks gig/disks`, and then `rehearse --out gig`, deleted the store and every disk.

**Found by.** A reviewer of the fixes for a rig's kept disks.

**Cause.** Only a run with that same `--out` marked the disks as kept.

**Fix.** The index that every `--disks` has counts as the mark.

**Cost.** None. Disks that only an earlier build has kept have no index.

**Test.** `test_nor_are_disks_that_a_run_with_no_folder_kept_there`.
