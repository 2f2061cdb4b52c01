# A switch missed the calibration of a neighbour that was removed and added again

**Seen.** A grandmaster is removed, and then added again with a `calibration`. Once it led, the whole plant stayed in holdover.

**Cause.** The grandmaster has a new uid, and the switch looked for its port's settings under the first.

**Fix.** The controller lists a port under each uid that its neighbour has had.

**Test.** `AnAppliedCalibration.ReachesTheSwitchAboveAGrandmasterThatWasRemovedAndAddedAgain`.

**Cost.** None.
