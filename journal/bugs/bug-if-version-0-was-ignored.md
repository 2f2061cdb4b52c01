# An apply with `if_version: 0` was never refused

**Seen.** It was acknowledged while version 2 ran.

**Found by.** An independent test of applies, forks and resets, on installed nodes.

**Cause.** Zero stood for "not given".

**Fix.** The condition is optional, and zero is a version like any other.

**Cost.** None.

**Test.** `test_an_apply_for_version_zero_is_refused`.
