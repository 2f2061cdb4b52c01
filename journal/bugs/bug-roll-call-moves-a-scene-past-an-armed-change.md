# A new leader moved a scene past an armed change

**Seen.** Two racks were given a scene, and then a change armed for later. One was cut off, and returned just as the controller
restarted. It ended on the scene, and its twin on the armed change.

**Cause.** The roll call gave the overdue scene a new sample, which was after the armed change's.

**Fix.** A receiver that has an armed change between the two samples keeps the old one.

**Test.** `Words.ANewLeaderMovesNoScenePastAnArmedChangeForARackThatWasAway`.

**Cost.** Such a receiver switches as its table comes, and not with the other stragglers. The reply names it as late.
