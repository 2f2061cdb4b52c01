# One returning box moved the whole plant to its time

**Seen** After a blackout the plant locked on a time 60 s behind the old one. An amplifier with the old time returned while two voters were off, and won. The rest needed 33 hours to slew.

**Cause** Seniority is a reading of each side's own show time, so the clock that was ahead looked more recent.

**Fix** Reigns are compared by how long ago a quorum answered them. Only ages within 1.3 s of each other, which a pulse cannot tell apart, are left to the readings.

**Test** `ABoxThatReturns.WithAnOlderTimeThatIsAheadDoesNotMoveAPlantThatLacksItsQuorum`, in both kinds of election.

**Cost** None.

**Checked.** An independent reader tried calendars from 60 s behind to 60 s ahead, with the voters or both grandmasters away, in both elections and behind transparent switches; it held.
