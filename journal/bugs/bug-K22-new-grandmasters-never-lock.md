# Replacing the grandmasters by apply cost the lock for good

**Seen.** Two applies were acknowledged, and every device then said `no-majority`.

**Cause.** A removed voter keeps its seat, and an added node gets none. Only the removal of the last voter was refused.

**Fix.** An apply that removes a voter and leaves no majority is refused, and says to write `was` on the node that takes its
place.

**Test.** `AnApply.ThatLeavesNoMajorityOfTheVotersIsRefused`.

**Cost.** Such a file needs `was`.
