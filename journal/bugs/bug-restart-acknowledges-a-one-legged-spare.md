# A restart of the controller acknowledged a spare whose route had never arrived on blue

**Seen.** The sender's blue cable was cut, and `box replace` was rightly `pending`. Within five restarts of the controller it was `acknowledged`.

**Found by.** A tester of [the fix for replacements](bug-replacement-goes-by-its-routes.md).

**Cause.** A sender that the new leader had not heard yet passed for one that is out of reach. A spare that it had not heard yet passed for no spare. A controller that had been cut off did the same.

**Fix.** The spare must have reported on its new settings. A sender is excused only once the spare's reports have come for 1.2 s with none missed, which is time enough to hear the sender too.

**Cost.** After a break in control, a replacement whose sender is off waits about 2 s longer.

**Test.** `ShowEdits.AReplacementWaitsForASenderThatTheControllerHasHadNoTimeToHear`.
