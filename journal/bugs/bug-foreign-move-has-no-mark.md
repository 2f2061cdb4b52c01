# A foreign sender that moved its offset a little played early or late with no mark

**Seen.** The outputs stayed in step with each other, and not with other streams.

**Found by.** The list of known bugs (KB19), and [a review](../test-review-7.md) of the argument that it is a limit.

**Cause.** A small move looks like a delay. But a delay changes no SSRC, and makes no timestamp jump between two packets.

**Fix.** After either, the packets' least age is compared with that before. If it differs by over 2 ms for a second, the route is `out-of-place`. The move is not followed, since a receiver that starts later [cannot see it](../receiver-limits.md), and the two would echo.

**Cost.** A sender that restarts with another delay of its own, or corrects a wrong offset, is marked too. A move of 2 ms or less is not.

**Test.** `ForeignRestart.AMoveThatIsTooSmallToFollowIsMarkedUntilItIsUndoneOrAnnounced`, `Foreign.AStepBackOfItsTimestampsIsMarkedAndADelayOfAsMuchIsNot`.
