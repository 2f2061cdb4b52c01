# The removal of a receiver that could not be heard was acknowledged while it played

**Seen.** On real processes it played on for 4 s, until it was reached.

**Found by.** The check of the promises.

**Cause.** An apply waits for a removed device to fall silent only while that is in reach.

**Tried.** In `plan_quorums`, a quorum of one for each removed receiver that the crew has not named as off. That passes the case and the other tests of removals in `plant_test`.
It has not been run against the swarm or the black-box tests, and the next apply would drop that quorum, so it is not in. Removing a dead box would need `--switched-off`.

**Open.** The case is `removal-acknowledged-while-it-plays`.

A tester of the fix for full trunks found what else follows: the receiver's room on a trunk is given away while it still takes its streams, and other routes there break up.
