# The checker let a moved box forget its routes with the store

**Seen.** In forged evidence a box in another's place dropped an acknowledged route after the store was lost, and no promise broke.

**Found by.** A reviewer of the fix for [swapped boxes](bug-check-owes-swapped-boxes-nothing.md).

**Cause.** The place counted as having no table until the box on its own cables was in touch, and that box was displaced for good. That fix made this bug.

**Fix.** The box that is in the place ends that time too.

**Cost.** None.

**Test.** `test_a_moved_box_must_keep_its_routes_when_the_store_is_lost`.
