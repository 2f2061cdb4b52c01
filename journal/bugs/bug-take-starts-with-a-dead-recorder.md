# A take started with a dead recorder

**Seen.** `record start` was acknowledged 11 s after the only recorder died.

**Found by.** An independent test.

**Cause.** Any recorder that the leader had ever heard counted.

**Fix.** It must be in reach.

**Cost.** A take is refused while the only recorder is cut off. One that died under 3.2 s ago still counts.

**Test.** `test_a_take_is_refused_once_the_only_recorder_has_died`.
