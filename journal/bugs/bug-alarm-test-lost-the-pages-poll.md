# The console's test of two seconds hung as it set up its page

**Seen.** `test_a_cut_blue_uplink_is_one_alarm_that_names_it_within_two_seconds` timed out before it cut anything, now and then.

**Found by.** CI.

**Cause.** The test's. It takes over the page's timers and requests, and then waited for the next poll of `/health`. If a poll was under way at that moment, its answer set one of the test's timers, which never fired, since no step had begun.
A busy host makes polls longer, and so this likelier.

**To make the old test fail.** Take the page over inside `with pace.held()`, after half a second. The controller cannot answer then, so a poll is always under way. The old test fails, and the new passes.

**Fix.** The page's time passes during that wait. The limit, the fault and every assertion are as they were.

**Cost.** None.

A third test failed in the same run, `test_benches[receivers]`. It belongs to [the speed work](../../experiments/rates-discovery-and-speed/README.md), is not in the suite, and was not traced.

The console's test then passed 200 runs of 200, at a load of 20 to 60 on 32 cores. Beside it ran builds, other tests, and for all but about a minute a swarm of 32 threads at the lowest priority.
