# The checker let a displaced box play on all night

**Seen.** In forged evidence a box never stopped after its place had gone to a spare on other cables, and no promise broke.

**Found by.** A reviewer of the fix for [swapped boxes](bug-check-owes-swapped-boxes-nothing.md).

**Cause.** It might play on until it had been in touch for 1 s, but a box that is not in the show counted as out of touch. That fix made this bug.

**Fix.** Only faults keep such a box out of touch. Once it has been told it may play nothing, not even the place's present routes.

**Cost.** None.

**Test.** `test_a_displaced_box_must_stop_once_it_has_been_told`.
