# A blackout undid a cue that had switched, and its withdrawal named nobody

**Seen.** An armed patch switched while the controller was off. The plant lost power, and founded show time an hour earlier. The
receiver came back on the old route, armed again, and a withdrawal was acknowledged with nobody late.

**Found by.** The check of the promises.

**Cause.** Only the controller folds a cue into the table, and the device remembered in memory alone that it had switched.

**Fix.** The device saves which armed cues of its table have switched. The controller folds those as soon as it hears of them,
and a withdrawal names such a receiver. A receiver that was off at the time stays armed.

**Test.** The `SwitchedBeforeABlackout` tests.

**Cost.** One more write of a device's disk for each armed change, in a new record that older builds ignore.
