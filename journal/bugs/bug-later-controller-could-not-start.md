# A second controller refused a store of its own

**Seen.** The manual's takeover by a laptop could not be done: `corvane controller` ended with "must share an etcd". So did the first controller of such a show, once its store was lost.

**Found by.** An independent test.

**Cause.** A check of the options was older than `corvane lead`. It let only the first controller use a file, and only one that held the show already.

**Fix.** The check is gone for a single controller. `corvane up` still refuses to give several controllers one file. A file that is in use is locked, and a store that is not the first controller's waits for the command.

**Test.** `test_a_controller_on_sqlite_starts_again_after_an_apply_has_added_another_*`.

**Cost.** A second controller that is given the first one's file while that is off now leads from it, log and all. One that was meant to share etcd, and is given a file, starts and stands by.
