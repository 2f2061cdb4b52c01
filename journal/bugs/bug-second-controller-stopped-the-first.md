# An apply of a second controller stopped one on SQLite from starting again

**Seen.** The apply was acknowledged. At its next start with that file the controller ended: several controllers must share an etcd.

**Found by.** A tester of the operator's tools.

**Cause.** That check looked only at the file, which counts only for an empty store.

**Fix.** The first controller of the stored show may go on with its SQLite store. Any other is still refused, so no two lead from copies of it.

**Cost.** None.

**Test.** `test_a_controller_on_sqlite_starts_again_after_an_apply_has_added_another_which_may_not_use_that_store`.
