# A scheduled NMOS activation gave way to a cue that had fired before it

**Seen.** While the controller was off, a cue fired, and then an activation of the same output fell due. The activation was dropped as overtaken.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** The outputs differed from when they were last seen, and the table had a new version, which was taken for a later patch.

**Fix.** The store keeps when the outputs were seen. A difference does not count if the log has a patch of them between then and the activation's time. A later patch in the log still does.

**Test.** `test_an_overdue_activation_does_not_give_way_to_a_cue_that_fired_before_it`.

**Cost.** One more field in a stored activation. After such a cue, a later change that the log does not list by output, such as an apply, no longer stops an overdue activation.
