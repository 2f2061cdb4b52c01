# A foreign sender that moved its offset a little played early or late with no mark (a limit)

**Seen.** The outputs stayed in step with each other, and not with other streams.

**Found by.** The list of known bugs (KB19), and [a review](../test-review-7.md) of the argument that it is a limit.

**Cause.** A small move looks like a delay. But a delay changes no SSRC, and makes no timestamp jump between two packets.

**Fix.** None: a receiver that starts later gets the packets of a slower path, so it is a [limit](../../docs/reference/limits.md). This was tried: after either, the packets' least age is compared with that before. If it differs by over 2 ms for a second, the route is `out-of-place`. The move is not followed, since a receiver that starts later [cannot see it](../receiver-limits.md), and the two would echo.

**Cost.** It also marked a sender that restarted with another delay, or corrected a wrong offset. It was undone because [one hiccup failed the show for ever](bug-foreign-hiccup-fails-the-show.md). To remember some seconds of ages would only need a longer hiccup.

**Test.** `ForeignRestart.AMoveThatLooksLikeAnotherDelayPlaysThatMuchOutOfStepUntilItIsAnnounced`.
