# The console kept its old time of day when the leader's timescale changed

**Seen.** Its clock would be out by the leap seconds until the page was loaded again.

**Found by.** Reading.

**Cause.** The offset came only with the show, which is read once for each version.

**Fix.** `/health` has it too, and the page takes it from there.

**Cost.** None.

**Test.** `test_the_time_of_day_follows_a_new_timescale`, which alters the answer in the page.
