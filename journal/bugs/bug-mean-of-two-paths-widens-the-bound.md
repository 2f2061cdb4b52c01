# Averaging two good paths widened the bound, and cost a long chain its lock

**Seen.** After 2 ms had ramped in on every link of towers, 5 seeds of 150 broke `status`. The far bounds were up to 570 ns, though each path's own was about 420.

**Found by.** The test of that night, which a change in the size of a message could make fail.

**Cause.** Each leg comes out of such a ramp with its own error. The clock is steered to their mean, and its distance from the chosen leg was added to that leg's
bound, as if it had yet to slew there.

**Fix.** The mean is no further out than the mean of the two bounds, so the clock may use that. It does only where noise explains the distance between the two.

**Test.** `ADelayBothWays.ThatLeavesTheTwoLegsOfALongChainALittleApartLeavesItLocked`.

**Cost.** None seen.
