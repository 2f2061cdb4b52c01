# The show log named only the dead grandmaster for an order that the backup took

**Seen.** `declare-off` was given just after the leader lost power. A retry went to the backup, which took it. The log's one line named the first.

**Found by.** A reviewer of the fix for [an order that blamed the controller](bug-order-blamed-the-controller.md), which made this bug.

**Cause.** An order was logged once, whichever node it went to.

**Fix.** It is logged once for each node.

**Cost.** None.

**Test.** `test_an_order_that_goes_to_the_next_grandmaster_is_logged_with_that_one_too`.
