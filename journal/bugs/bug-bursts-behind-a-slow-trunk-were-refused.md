# Bursts that a slow trunk spreads out were refused

**Seen.** Two cameras on 10G sent bursts through a 1G trunk with a deep buffer, to a wall on 1G. The second route was refused for the wall's buffer, though both play whole.

**Found by.** A reviewer of the fix for [bursts that overflowed a buffer](bug-burst-of-pictures-overflowed-a-buffer.md).

**Cause.** Admission took bursts to arrive at the rate of their senders' own links, whatever lay between.

**Fix.** Each arrives at the rate of the slowest link on its way, and a link that several share counts once.

**Cost.** None.

**Test.** `SharedLinks.BurstsThatASlowTrunkSpreadsOutAreAdmittedIfItsOwnBufferHoldsThem`.
