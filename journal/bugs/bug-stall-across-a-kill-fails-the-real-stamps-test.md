# A stall across a scripted power cut failed the test of real stamps

**Seen.** With processes stopped at random for up to 4 s, the test on one machine failed in 1 run of 6: two amplifiers had not reported a gap.

**Cause.** The host stopped them at 21.6 s, and the night killed them at 24 s. They never ran in between, and the checker allows only 110 ms for a report.

**Fix.** The checker counts such a gap as `overdue`, if the receiver wrote no reading of its clock from when the report was due, nor in its last 300 ms. The verdict
is as it was, and every other test still fails on it.

**Test.** `test_an_unreported_gap_before_a_kill_is_only_overdue_if_the_receiver_never_ran_again`.

**Also.** In 1 of 12 further runs, the test between machines failed because three nodes were stopped for over 3 s as the run ended, and wrote their last
records late. That is `overdue` too, on a machine that was stopped in good order: `test_a_node_that_ends_long_after_its_machine_was_stopped_is_only_overdue`.

**Cost.** None.
