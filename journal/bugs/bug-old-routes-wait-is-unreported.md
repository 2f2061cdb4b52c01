# A rack that started in the middle of a swap left a silence unreported

**Seen.** The old route's stream came 135 ms late, and no gap was reported.

**Found by.** The swarm.

**Cause.** A route's wait is a gap only if its stream was prepared. The switcher prepared the new routes, and then patched the old ones in their place.

**Fix.** The first patch prepares what it plays.

**Cost.** None.

**Test.** `test_a_rack_that_starts_in_the_middle_of_a_swap_reports_the_wait_for_its_old_stream`.
