# An order to hand the lead straight back was lost

**Seen.** With software stamps, the lead was handed over, and about half a second later ordered back. The order was acknowledged. That grandmaster led for an instant and gave way again.

**Found by.** A tester of the clients.

**Cause.** With such stamps, a new leader's best course is the one from its own last reign. It took the date of the last quorum from that course too. So it was not backed, the leader that it had followed outranked it, and the order was spent.

**Fix.** An ordered successor keeps the date of the last quorum of the leader that it follows, as the successor of a failing leader already did.

**Test.** `Takeover.CanHandTheLeadStraightBackWithSoftwareStamps`.

**Cost.** None.
