# Large scenes filled etcd's quota with history

**Seen.** 145 saves of a scene of 8,192 routes left 1.2 GB in each etcd member's database, and 7 GB in its memory. The run was stopped there.
At its stock quota of 2 GB, etcd refuses every write until somebody defragments it by hand.

**Cause.** A save rewrites the table of each of its receivers, with all their scenes. etcd keeps what was overwritten for a minute or two, or for ever if
it was started without `--auto-compaction-retention`.

**Fix.** The leader tells etcd to forget its history after every 8 MiB that it drops. Our own etcd also takes a snapshot every 1,000 entries.

**Test.** `Etcd.WhatWasOverwrittenIsNotLeftToFillItsQuota`. `test_large_store.py`, in `make soak`, keeps 256 such scenes through 50 kills and pauses of leaders and members,
amid 51 saves and 76 patches. It passed in its one whole run, and the database stayed at 157 MB.

**Cost.** Nothing else in that etcd can read old revisions. A save into so large a store still takes 10 s on a loaded machine, and a patch waits behind it.

**Checked.** An independent reader found no flaw by reading. The count starts again with each leader, so leaders that each drop under 8 MiB rely on etcd's own compaction.
