# `--out` deleted the disks that `--disks` was to keep

**Seen.** `up --disks gig/disks --out gig` began its second night from the bare file. The store, every disk and the show log were gone.

**Found by.** A tester of the operator's tools.

**Cause.** A run clears away an older run's `disks`, and did so with no regard to `--disks` or `--store`.

**Fix.** That folder is spared if either lies in it, and is marked, so that a later run which is not given it is refused. So is a run whose `--disks` or `--store` lies in anything else that it clears away.

**Cost.** None.

**Test.** `test_disks_that_lie_in_the_runs_folder_are_not_cleared_away_with_it`.
