# `what-if` calls a route silent though half of it would play on

**Seen.** A stereo backup source lacked one input.

**Found by.** An independent test of the last fixes.

**Cause.** [The fix for such sources](bug-what-if-trusts-a-backup-with-no-input.md) has one flag for the whole route.

**Fix.** None, for lack of time. That fix stays, since the old answer was falsely safe.

**Cost.** None.

**Test.** `test_the_half_of_a_route_whose_backup_has_an_input_plays_on`, an expected failure.
