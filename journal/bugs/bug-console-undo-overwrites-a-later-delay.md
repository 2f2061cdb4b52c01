# Undo put back a delay that had been changed since

**Seen.** Unpatch, apply a file that gives the rack 100 ms, Undo: the output played 100 ms ahead of its neighbour. Undo of a foreign route's delay was refused.

**Found by.** An independent test of the clients and connectors.

**Cause.** To let Undo pass a label, an earlier fix compared only names and routes, and an output with no route has a delay too. Every change was taken back by patching again, which a foreign stream's name does not allow.

**Fix.** Undo also compares the outputs' delays, and all that the show lists of devices and streams but their labels. A delay is taken back by a delay.

**Cost.** One more listing for each change.

**Test.** `test_undo_of_an_unpatch_spares_a_delay_that_has_been_set_since`, `test_undo_takes_back_the_delay_of_another_makers_stream`.
