# A short listing was lost with exit code 0

**Seen.** `corvane scene list >/dev/full` exited 0.

**Found by.** A tester of [the fix for exports](bug-export-to-a-full-disk.md).

**Cause.** Output that fitted in the buffer was written only at exit, where nothing checked it.

**Fix.** A command that would exit 0 checks its last flush. A change keeps the exit code of its outcome, since 2 would say that it was refused.

**Test.** `test_a_short_listing_that_cannot_be_written_is_no_success`.

**Cost.** None.
