# An apply with `if_version: 0` was never refused

**Seen.** It was acknowledged while version 2 ran.

**Found by.** An independent test of applies, forks and resets, on installed nodes.

**Cause.** Zero stood for "not given".

**Fix.** The API reads 0 as a version that no show has. Making the field optional was tried first, but that changed a recorded schema.

**Cost.** None.

**Test.** `test_an_apply_for_version_zero_is_refused`.
