# The checker owed moved boxes nothing while the apply was pending

**Seen.** An apply swapped two boxes, and waited for a third device. In forged evidence either box stopped its routes, and no promise broke.

**Found by.** A reviewer of the fix for [swapped boxes](bug-check-owes-swapped-boxes-nothing.md).

**Cause.** A box counted as moving until the apply was acknowledged.

**Fix.** A box that stays in touch for 3 s after the apply must have moved by then.

**Cost.** None.

**Test.** `test_a_moved_box_is_owed_its_routes_while_the_apply_waits_for_another_device`.

**Open.** A spare on its node's own cables is still owed nothing under a pending apply. Nor is a moved box that was out of touch in those 3 s, or whose store is lost later.
The case was `check-owes-a-spare-nothing-under-a-pending-apply`. Reading the box's own `place` records has not been tried.

**Mended** by [the sequential model](../checker-model.md). The test is in `test_check_places.py`.
