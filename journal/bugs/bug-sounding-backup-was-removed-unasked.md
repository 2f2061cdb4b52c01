# An apply removed a sounding backup unasked, while a swap waited

**Seen.** The PA was on its backup, and a swap waited for a desk that was off. An apply that removed the backup's stream was acknowledged, and the PA fell silent.

**Found by.** An independent test of the core.

**Cause.** The apply's list of losses had the first source of each outgoing route, and not its backup.

**Fix.** It has both. **Cost.** None.

**Test.** `test_check_versions.py::test_that_version_needs_the_crews_consent`.
