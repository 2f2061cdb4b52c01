# A new venue stopped every cable being held to its length

**Seen.** From a tour's second venue on, 50 µs one way gave a lock 25 µs out, even in a `surveyed` show.

**Cause.** A move counted as the crew's acceptance of every cable, and an accepted cable is not held to its length.

**Fix.** A move forgets round trips and acceptances, and accepts nothing. A link that is being measured at its shortest keeps
that, and so its lock.

**Test.** `ANewVenue.StillHoldsEveryCableToItsLengthEvenOneThatWasAcceptedAtTheLast`.

**Cost.** A cable that is longer than stated must be accepted at each venue. Older disks open and keep their round trips, but
their count of acceptances is dropped, since it may be a count of moves.

**Checked.** An independent reader tried about 1,500 random nights of delays, restarts with old and empty disks and files, new venues, heat and bad stamps; no lock was false. A [watched delay lost its lock](bug-new-venue-forgets-a-watched-delay.md), which is mended.
