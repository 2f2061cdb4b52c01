# A device's new delay ended a waiting patch as superseded

**Seen.** A patch waited for its sender. An apply changed the receiver's `delay`, and the patch ended `superseded`, though it then played.

**Found by.** An independent test of [the fix](bug-new-device-delay-misses-live-routes.md) that had made the bug.

**Cause.** Any change of an output's delay overtook the requests that were pending there.

**Fix.** A version's delay does not overtake a request that patched the output and named no delay.

**Cost.** None.

**Test.** `test_a_devices_new_delay_does_not_supersede_a_pending_patch`.
