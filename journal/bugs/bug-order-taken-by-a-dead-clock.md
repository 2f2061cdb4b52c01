# In the rig, a clock with no power "took the order"

**How it showed.** `order take-over` for a grandmaster that was off was acknowledged. Nothing happened, and a retry did nothing either.

**Found by.** A tester of the operator's tools.

**Cause.** The launcher presses the button, and counted the nodes that the order named, running or not.

**Fix.** It presses nothing while a named clock is off or frozen, so the order is pending.

**Cost.** None.

**Test.** `test_an_order_for_a_clock_that_is_not_running_is_pending_and_its_retry_is_obeyed`.
