# An NMOS activation that fell due while the controller was paused undid a later cue

**Seen.** The controller was paused over an activation's time and over a cue 2 s later. When it woke, the activation replaced the cue's route for good.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** Only activations that were read from the store were put in order and checked against later patches. A paused controller keeps its own.

**Fix.** All of a device's scheduled activations are handed over in the order of their times, and any that is overdue gives way to a later patch in the log.

**Test.** `test_an_activation_that_fell_due_while_the_controller_was_paused_gives_way_to_a_later_cue`.

**Cost.** None.
