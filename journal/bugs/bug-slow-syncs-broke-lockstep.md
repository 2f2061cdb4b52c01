# A busy disk changed the verdict of a run in lockstep

**Seen.** The guide's test, and two others, each failed once with `play` broken at the start.

**Found by.** Runs of the whole suite beside builds.

**Cause.** Rig time went on while the host synced a node's disk. A few slow syncs in a row held up the first routes for over half a second of it.

**Fix.** Rig time crawls from 25 to 75 ms into a sync ([lockstep](../lockstep.md)). etcd still keeps the wall clock.

**Cost.** A run on a busy disk takes longer. Real disks that slow still delay the first routes, which is now [reported](../waits.md).

**Test.** `test_a_host_that_is_slow_to_sync_delays_no_route` makes every sync take 0.3 s.

The guide's test then passed 200 runs of 200, at a load of 20 to 60 on 32 cores. Beside it ran builds, other tests, and for all but about a minute a swarm of 32 threads at the lowest priority.
