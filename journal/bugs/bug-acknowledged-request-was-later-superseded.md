# An acknowledged request was later called superseded

**Seen.** The store was lost, and the request's rack had been removed and was off. A retry was told `superseded`.

**Found by.** The swarm. It had been made a limit.

**Cause.** Only that rack knows the outcome, and to wait for it never ended.

**Fix.** The retry is `unavailable`, with the code `outcome-unknown`, on which the command line and the console stop waiting. If the box returns, a retry gets the true outcome. The test also showed that a restart made such a request `pending` for ever, since nothing looked at it again.

**Test.** `APatchAtARemovedRack.GetsNoOtherOutcome*`, `AtTheDesk.ARetryThatWaitsForADeadRack*`, `test_a_command_stops_waiting_if_*`.

**Cost.** A script must stop on that code too.
