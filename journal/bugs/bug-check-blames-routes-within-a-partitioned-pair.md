# check blamed routes within a partitioned pair

**Seen.** For the manual's own example of a partition, `check --faults` called `play` broken.

**Found by.** An independent test.

**Cause.** A partition excused only routes with an end on each side. But all traffic between machines passes the hubs.

**Fix.** The checker reads the trees from the deployment's switch files. A route is excused while its way on each network crosses a partition, or a hub that is off or paused.

**Test.** `ARecordedFault.ExcusesARouteOnlyWhileBothItsWaysThroughTheHubsAreCut`.

**Cost.** A hub with no nodes leaves no evidence of its return, so it counts as off from its power cut on.
