# Tomorrow's rig was silent after an apply had added a standby controller

**Seen.** Every route was silent all night. So it was if a rack had been dropped and the store lost.

**Found by.** A reviewer of the fixes for a rig's kept disks.

**Cause.** Only the store was searched for a show with its nodes in other positions. With two controllers the rig starts a new etcd, so the show came from the devices' disks.

**Fix.** The copies on the disks are searched too. The routes and scenes come back from the devices. The log of requests stays in the SQLite file, which is not read.

**Cost.** None.

**Test.** `test_tonights_file_plays_tomorrow_though_it_has_added_a_standby`.
