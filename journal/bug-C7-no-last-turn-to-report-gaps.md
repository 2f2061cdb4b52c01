# A node ended without a last turn, so its gaps went unreported

**Seen.** A receiver that was kept waiting over the end of a run reported 2,293 of 3,343 missed packets.

**Cause.** The process left its loop at the order to finish, and closed its evidence at once.

**Fix.** A device takes one more turn, and ends at the instant of that turn.

**Test.** `test_a_receiver_that_is_kept_waiting_over_the_end_reports_its_gaps`.

**Cost.** None.
