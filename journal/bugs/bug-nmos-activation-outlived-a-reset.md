# A scheduled NMOS activation fired after `show reset`

**Seen.** An activation of the old show repatched the new show's PA.

**Found by.** An independent test.

**Cause.** It waits in the store until its last second, under a receiver's id, which a reset keeps.

**Fix.** It records its device's birth, and fails if that has changed, with the `activation` alarm. Striking it out at the reset would miss a
controller that died just then.

**Test.** `test_a_reset_ends_a_scheduled_nmos_activation_and_an_apply_or_a_restart_does_not`.

**Cost.** One more stored field. An entry without it takes the birth that its device has when it is read.
