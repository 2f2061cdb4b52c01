# The members of etcd differed after one had started alone

**Seen.** A plant lost power, and all three of etcd's machines got new addresses. Afterwards the first member had 24 keys, and the other two had 23: they lacked the last write, though it was seconds old. All three called themselves healthy. The manual's recovery from two lost disks did the same. It happened in every run.

**Found by.** An independent test, which compared the members' keys.

**Cause.** etcd writes a commit to disk only with the next entry, so after a power cut the last entry looks uncommitted, and `--force-new-cluster` drops it from the log. The database has applied it, and keeps it. Members that join replay the log from its start, unless it begins with a snapshot, and etcd takes its first after 100,000 entries.

**Fix.** A member that is to start alone, and has no snapshot, first runs with `--snapshot-count 1` until it has one. Those that join then get its database.

A small `--snapshot-count` for good would sync the disk more often in every show. `etcdctl snapshot restore` needs another package.

**Test.** `test_those_that_join_a_member_which_started_alone_get_its_last_write_before_a_power_cut`.

**Cost.** Such a start takes about 2 s longer.
