# A rig gave renamed nodes empty disks the next day

**Seen.** An apply renamed a receiver and the controller. The next `up --disks` with that file had lost an acknowledged route and the log.

**Found by.** A tester of the operator's tools.

**Cause.** A rig names each node's files by its name in the file that it is started from.

**Fix.** The folder has an index of whose the files are, `.nodes`. At each start, the files of a node that has another name are renamed. With no index, the name tells the uid.

**Cost.** Where an earlier build has left files under both names, those of the present name are used, as they were. A node that is renamed twice between two starts needs its `id`, which an export gives.

**Test.** `test_renamed_nodes_keep_their_disks_under_the_new_file_and_under_the_old`, and `test_nodes_that_swap_their_names_keep_their_own_disks`.
