# A recorder that was replaced during a take recorded silence for ever

**Seen.** After `box replace` and `record stop`, the old box's file went on growing.

**Found by.** An independent test of spares.

**Cause.** A box with no place is given no settings, so its take stayed open.

**Fix.** The take ends as the box loses its place.

**Cost.** None.

**Test.** `test_a_recorder_that_is_replaced_ends_its_take`.
