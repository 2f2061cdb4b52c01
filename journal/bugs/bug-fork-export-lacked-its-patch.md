# The export of a fork lacked the routes that had been patched by hand

**Seen.** `show reset` and `show keep` set the other side aside with only its file's routes, and then removed the others.

**Found by.** An independent test of forks.

**Cause.** A forked receiver is not attached, so the controller has no table of it.

**Fix.** The export has the routes that each receiver says it plays. A comment names each receiver that has not said, and each foreign stream that this controller never knew.

**Cost.** None.

**Test.** `test_keep_ends_a_real_fork_and_takes_no_route_without_consent`.
