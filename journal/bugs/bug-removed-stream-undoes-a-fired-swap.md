# Removing the old stream undid a swap that had switched

**Seen.** A receiver was cut off while an armed swap fired, and the old stream was then removed. Both requests were acknowledged, and the outputs were silent for good.

**Found by.** An independent test of the control plane, on installed nodes.

**Cause.** A fired cue is worked out again on top of the outputs until it is closed. The version cut the old route from under it, so the swap found nothing to swap. Delays and backups were lost likewise.

**Fix.** `fit_to_show()` notes what each earlier cue came to, cuts that to fit, and gives the cue the edits that it needs to come to the same. A withdrawal still takes it back.

**Cost.** None known.

**Test.** `NextVersion.ASwapThatHasFiredOutlivesTheStreamThatItReplacedAndCanStillBeWithdrawn`, and 2,000 seeds of `ItMakesNoDifferenceWhetherTheCuesThatHaveFiredWereClosedFirst`. Those seeds showed that the first fix forgot whether a delay was named.
