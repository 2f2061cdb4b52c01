# A remote site was FAILING for 80 s, and voters were blamed

**Seen.** Over a round trip of 80 ms, `status` said "Provisional time" and advised `declare-off`, while all played and every voter was on.

**Found by.** An independent test.

**Cause.** A clock waited for a better estimate for 2 s for each millisecond of its bound, and behind a trunk none ever comes. The alarm took an unset clock for a missing quorum.

**Fix.** Behind a trunk it waits 4 s at most. Meanwhile the alarm blames voters only if the leader is not locked.

**Test.** `ClocksOnTrunks.AreSetWithin10SOverARoundTripOf80Ms`, and `AClockBehindATrunk.ThatIsNotSetYetIsBlamedOnVotersOnlyIfItsLeaderLacksThem`.

**Cost.** A clock that starts behind a long queue is set by a worse estimate, and slews.
