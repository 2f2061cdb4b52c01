# A full disk ended a recording without a word

**Seen.** Of 8 s under `--listen`, 2 s were recorded.

**Cause.** The result of each write was ignored.

**Fix.** The first failure is told on standard error, and ends the recording. The node plays on, and its exit code is
unchanged.

**Test.** `test_a_recording_that_cannot_be_written_says_so`.

**Cost.** None.

**Checked.** An independent reader read the fix and ran its case again, with no new variation; it held.
