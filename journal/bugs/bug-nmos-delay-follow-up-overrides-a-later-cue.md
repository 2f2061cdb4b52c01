# A delay in an NMOS activation's last second made it overrule a later cue

**Seen.** A cue was armed behind an activation, for the same sample. The crew then set a delay, and the activation's stream played for good.

**Found by.** A reviewer of [an earlier fix](bug-nmos-activation-undoes-a-late-delay.md), on real processes.

**Cause.** The request that brings the new delay was the whole addition again, and it took the last turn.

**Fix.** It leaves out each output for which another request has been armed on that sample since the activation.

**Test.** `test_a_delay_in_an_activations_last_second_does_not_put_it_behind_a_later_one`.

**Cost.** One more listing of the devices. If that later request is a swap, it keeps the delay that the activation was armed with.
