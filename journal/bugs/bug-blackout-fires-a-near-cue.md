# A blackout just before a cue made it play, though its time never came

**Seen.** The plant lost its power 20 to 50 ms before an armed patch, and show time was founded again an hour earlier. The patch had never sounded, yet it played as soon as the power was back.

**Found by.** The check of the promises.

**Cause.** The outputs are given a cue up to 60 ms ahead, and [the disk was told](bug-blackout-undoes-a-fired-cue.md) at once that it had switched.

**Fix.** The disk is told when the clock comes to the cue's sample (`Switcher::has_switched`).

**Test.** `AtTheDesk.ABlackoutLeavesACueSwitchedOnlyIfItsSampleHadCome`.

**Cost.** If the power goes within one write of the disk after the sample, and show time goes back, a cue that sounded for a few milliseconds is armed again. No disk can be written on the sample itself.
