# The console's repatch took back a delay that the same tab had just set

**Seen.** During a stall the operator set a delay, and then patched another stream there. Both were acknowledged, and the delay was gone.

**Found by.** A tester of the clients, on real processes.

**Cause.** The delays to keep were read from the page's list when the button was pressed.

**Fix.** They are read from the controller when the change has its turn. An output that has its device's delay now shares a route with a silent one beside it, which gets the same.

**Test.** `test_a_repatch_keeps_a_delay_that_was_still_on_its_way`.

**Cost.** None: those routes were read already, for Undo.
