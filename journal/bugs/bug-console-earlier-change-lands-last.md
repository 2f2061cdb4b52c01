# A console's earlier change overwrote its later one

**Seen.** During a spell of 503s an operator patched an output, and corrected that. The first choice landed last.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** Each change was sent again in a loop of its own.

**Fix.** A change waits until this tab's earlier ones for the same outputs, or for a scene, have been accepted, and again after any failure.

**Test.** `test_a_change_that_has_to_be_sent_again_does_not_overwrite_the_operators_next`.

**Cost.** Such a change waits up to a second for the earlier one's answer, and for as long as that one is turned away.

**Checked.** A tester of this fix found that a correction was given up when one read failed, while the change before it went on. It is now tried again: `test_a_correction_is_not_given_up_while_the_change_that_it_corrects_goes_on`. An apply is now ordered as a scene is: `test_an_apply_does_not_overtake_a_patch_that_has_to_be_sent_again`.

**Checked.** A tester of that found that an apply which the controller put off, for an absent amplifier, held up every later patch. It holds none now: `test_an_apply_that_the_controller_puts_off_holds_up_no_patch`.
