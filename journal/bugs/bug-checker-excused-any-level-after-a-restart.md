# The checker excused any level after a restart in mid-swap

**Seen.** A rack that restarted while a swap waited could play at any quieter level, or at the new source's, and pass.

**Found by.** An independent test.

**Cause.** The checker took the level of such a wait to be unknown.

**Fix.** If the box played that source last, the wait dates from the table that lost it, and is judged like any other. Otherwise, as for a spare, a quieter level must be one that was asked for.

**Test.** `test_the_checker_knows_the_level_of_a_rack_that_restarts_while_a_swap_waits` plants both faults.

**Cost.** None.
