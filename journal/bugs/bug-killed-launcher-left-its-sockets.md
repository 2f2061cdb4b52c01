# A killed launcher left its sockets in memory

**Seen.** After SIGKILL to `--installed`, its folder stayed in `/dev/shm`.

**Found by.** A review.

**Cause.** Only the launcher's destructor deleted it, and every child dies with the launcher.

**Fix.** A shell in a session of its own waits on a pipe from the launcher, and deletes the folder when that closes.

**Test.** `test_a_killed_launcher_leaves_no_folder_of_sockets`.

**Cost.** One sleeping process.
