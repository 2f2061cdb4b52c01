# A withdrawal did not name a receiver that had switched

**Seen.** An amplifier was cut off, fired its cue, and lost show time. The withdrawal was acknowledged on its return, and did not
name it as late (`swarm --armed --replay 61500017`).

**Cause.** A receiver without show time takes a table from stamp zero, which is before any deadline.

**Fix.** Such a switch is dated by the receiver's present report.

**Test.** `TheSwarmFound.AWithdrawalNamesAReceiverThatSwitchedAndThenLostShowTime`.

**Cost.** A receiver that was off all the while may be named too, as one that may have switched.
