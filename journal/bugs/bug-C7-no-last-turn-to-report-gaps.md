# A node ended without a last turn, so its gaps went unreported

**Seen.** A receiver that was kept waiting over the end of a run reported 2,293 of 3,343 missed packets.

**Cause.** The process left its loop at the order to finish, and closed its evidence at once.

**Fix.** A device takes one more turn, and ends at the instant of that turn. It first waits the 50 ms that a gap takes to settle, or a
machine that is stopped up to 100 ms before the others would leave its last gaps unreported.

**Test.** `test_a_receiver_that_is_kept_waiting_over_the_end_reports_its_gaps` and
`test_gaps_are_reported_to_the_end_by_a_machine_that_is_stopped_a_moment_before_the_others`.

**Cost.** A run on the wall clock ends 50 ms later.

**Checked.** An independent reader tried random stops of up to 4 s; it held at the end of the run. See [a stall across a kill](bug-stall-across-a-kill-fails-the-real-stamps-test.md).
