# The trial of `--upgrade-to` passed a build that then crashed

**Seen.** A roll-back to `d2047c7` was not refused, and each restarted node died.

**Found by.** A reviewer of the fix for [a node of another build that aborted](bug-upgrade-rehearsal-aborts.md).

**Cause.** Older builds check only the mark at the start of the shared memory. They misread the rest, and stood by.

**Fix.** The memory has a new mark, which those builds refuse.

**Cost.** No build from before the new mark can share a rig with one from after it.

**Test.** `test_a_build_that_checks_only_the_first_mark_of_the_shared_memory_is_refused`.
