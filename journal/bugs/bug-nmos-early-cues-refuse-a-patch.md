# NMOS activations that were an hour ahead refused a live patch

**Seen.** With a standby on a store of its own, a patch was refused for overload on a link that was half full.

**Found by.** An independent test of the clients and connectors.

**Cause.** Each activation is armed at its receiver for the standby's sake, and a receiver joins the streams of its cues at once.

**Fix.** Before it refuses anything for overload, the leader withdraws the early cues that it armed: first those at the request's receivers, then all. The request is `unavailable` meanwhile, and the API retries it. The cues are armed again after a few seconds, if they fit. Arming only in the last minute would have lost the others with the leader.

**Cost.** Such a patch takes a round trip or two more. For those seconds, and for good if a cue no longer fits, a takeover loses the activation. A successor keeps the cues that it finds, since they are its only copy, so there they can still refuse a patch.

**Test.** `test_narrow_activations_that_are_far_ahead_leave_room_for_a_patch`.
