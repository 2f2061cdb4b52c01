# `check` called a leaderless mute broken

**Seen.** "was muted, unlike its table", after a mute that came before any controller led.

**Found by.** An independent test.

**Cause.** Such a mute left no evidence.

**Fix.** The controller writes an `adjust` with no request. The checker treats it as a mute that a leader has forgotten.

**Cost.** The allowance ends with a saved unmute or a restart, and not with a leaderless unmute.

**Test.** `test_a_leaderless_mute_excuses_only_its_own_output_from_then_on`.
