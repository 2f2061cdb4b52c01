# A test of orders waited for the host's stamps to be good

**Seen.** `test_one_command_gives_a_quorum_to_a_plant_whose_other_voters_are_off` failed in CI. The amplifier had its quorum and its time, but stayed `unlocked (slewing)`. On that host `d2aa8af` did not get to `holdover` within 35 s either, in 24 tries of 24.

**Found by.** CI.

**Cause.** It took `holdover` as the sign of a quorum. That needs a bound under 10.4 µs, and the kernel's stamps on that host began at about 30.

**Fix.** It asks that the grandmaster locks, and that the amplifier has a state or a reason that needs a quorum. It also asks that neither was so before the order.

**Cost.** This test no longer shows that a native device gets to `holdover`.
