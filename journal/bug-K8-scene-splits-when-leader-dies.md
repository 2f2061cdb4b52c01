# A scene splits when the leader dies while arming it

**Seen.** The leader lost its power 4 ms into a recall. 48 amplifiers switched on the scene's sample, and 27 more 2.17 s later,
under the standby. The reply named the late ones.

**Cause.** The cues leave one by one, and a receiver that has its cue needs nothing more. The standby takes over after the sample.

**Open.** No fix was built. Arming with no sample, and then sending one multicast "go", would shrink the window from milliseconds
to one datagram. It could not close it: that datagram can reach some receivers and not others before its sender dies. A recall for
a time more than about 3 s ahead is safe, since the standby finishes arming it.

**Test.** `test_scene_under_failover.py`, which is expected to fail.
