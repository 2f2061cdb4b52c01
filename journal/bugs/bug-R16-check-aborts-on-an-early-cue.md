# The checker aborted when an armed change fired early by true time (R16)

**Seen.** A recall was armed for an hour ahead, and after a blackout show time was founded two hours later. The recall fired, and the checker died on an assertion.

**Cause.** It placed the change in true time, so the wait for the acknowledgement ended before it began.

**Fix.** A change that is acknowledged before its true time is held to its receiver's show time instead. If that had not come either, `ack` breaks.

**Test.** `test_changeover.py::test_an_armed_change_may_come_early_by_true_time_but_not_by_show_time`. **Cost.** None.

**Checked.** An independent reader read the rule and ran its planted early switch; it held.
