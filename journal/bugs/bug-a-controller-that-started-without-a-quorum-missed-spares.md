# A controller that started while etcd had no quorum could not mute a spare

**Seen.** It answered "being sent", and the spare played on.

**Found by.** A review of [the fix for standbys](bug-a-standby-knew-only-its-file.md).

**Cause.** It read the store only under a lease, which needs a quorum. So it had only its file, which names no spare.

**Fix.** Before it first says that the store is away, it reads the show once from a member's own copy, by etcd's serializable reads. It follows that as a standby does. The reader has a gateway of its own, so one member's word settles neither the cluster nor the folder.

**Cost.** Such a controller tells of the store's trouble later, by 0.4 s or more for each member that hangs. A member that was cut off long ago gives an old show.
If no member answers, it follows its own copy of the last show that it led or followed, `NAME.show` beside its show log. That may be older than a file which was exported since.

**Test.** `test_a_standbys_mute_reaches_a_spare_without_etcds_quorum`, and `test_a_controller_that_starts_with_no_member_of_etcd_mutes_a_spare`.
