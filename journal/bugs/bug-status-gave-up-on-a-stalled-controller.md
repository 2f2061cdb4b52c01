# `corvane status` failed when the controller was held up for 0.8 s

**Seen.** Once, at the end of a night, within seconds of a stall of the host. That night's output was not kept, so it may have had another cause.

**Found by.** [A check of the promises](../promise-check-7.md).

**Cause.** It asked each controller once, for 0.8 s, where other commands try for 10.

**Fix.** If that quick round finds no leader, a second gives each controller 5 s.

**Cost.** A controller's machine that is off takes that much longer to report.

**Test.** `test_status_outwaits_a_controller_that_is_held_up`.
