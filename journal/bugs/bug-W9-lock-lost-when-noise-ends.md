# The lock was lost for 15 s when noise ended

**Seen.** After noisy stamps at power-up, devices went from `holdover` to `unlocked` on a plant with no fault.

**Cause.** The variance of the round trips faded slowly while the tolerance collapsed, so every good exchange was refused as too
short.

**Fix.** `DelayFilter::add_to_level` begins its average afresh when the variance is over the square of the tolerance.

**Test.** `Link.IsAsGoodAsNewSoonAfterHeavyNoiseEnds`.

**Cost.** None.
