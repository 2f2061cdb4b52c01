# A muted tail sounded on an output that was removed and added again

**Seen.** A muted output had a delay of a second. One apply removed it and the next brought it back, at 0 dB, while it was still firing what it held.

**Found by.** The swarm (550006119).

**Cause.** A level rises only once an output's lost sources have played out. But the driver forgot the level of an output that a version removed.

**Fix.** Such an output leaves a ceiling until it has played out. **Cost.** None.

**Test.** `test_check_versions.py::test_a_muted_tail_stays_silent_though_an_output_is_removed_and_added_again`.
