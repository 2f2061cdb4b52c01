# A tone was acknowledged on an output that could not sound it

**Seen.** A mute had outlived the controller that could not save it. A tone on that output was acknowledged, and nothing sounded.
So was a tone on a device that `mute_when_unlocked` had muted.

**Found by.** An independent test of the control plane, on installed nodes.

**Cause.** Only the table's own mute refused a tone.

**Fix.** The receiver refuses it under those two mutes as well, with the cause. A tone under an unmute that is still waiting is acknowledged only once that is in force.

**Cost.** Each receiver decides for itself, so the others of a pattern still sound their tones.

**Test.** `Settings.AMuteThatDiedWithItsLeaderRefusesAToneUntilAnUnmute`, `test_a_device_that_is_muted_for_want_of_lock_silences_a_tone_and_refuses_the_next`.
