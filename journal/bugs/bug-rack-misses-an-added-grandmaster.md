# A rack does not lock to a grandmaster that was added while it was off (open)

**Seen.** Behind transparent switches, a rack missed the apply that added a grandmaster, and came on while that one led and the controller was off. At 2.3 km it stayed `unlocked`, and at 570 m in `holdover`.

**Found by.** An independent test of locks.

**Cause.** [No length counts](bug-unlisted-clock-was-believed.md) on the way to a clock that the rack's settings do not list. Its neighbours are locked, but they do not relay, as the master does not fail for them.

**Fix.** None was tried. The rule stays, since without it a lock was 344 µs out. To allow the longest listed way would hide a delay of up to that size. A neighbour could relay for the rack, but it would have to be asked.

**Test.** `rack-misses-an-added-grandmaster`, which is expected to fail.
