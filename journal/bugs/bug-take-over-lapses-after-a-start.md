# A take-over for a grandmaster that had just started was acknowledged, and lapsed

**Seen.** The order was acknowledged, and the lead never moved.

**Found by.** A tester of the operator's tools.

**Cause.** A grandmaster that has heard no time yet leads a proposal, and a leader drops the order. And the order's 1.2 s ran while it was still learning the time. An order for a device was acknowledged too.

**Fix.** A proposal keeps the order, and the 1.2 s begin once the grandmaster has the leader's time, if that is within 10 s. A native node does not confirm the order until it can obey, so the answer is `pending`.
One for a node that is no grandmaster is refused.

**Test.** `Takeover.OrderedOfAGrandmasterThatHasJustStartedWaitsUntilThatHasTheTime` and `test_a_take_over_is_not_acknowledged_by_a_clock_that_cannot_obey_it`.

**Cost.** In the rig and the sim the order is a press of the panel, which cannot be declined. There it may be obeyed up to 11 s late, and lapses if the grandmaster has no good time within 10 s, or [meets a handover](bug-older-take-over-undoes-a-later-one.md).
