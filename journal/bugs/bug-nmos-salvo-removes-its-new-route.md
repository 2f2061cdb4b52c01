# An NMOS salvo removed the route that it had just made

**Seen.** One bulk request put a stereo stream on receiver 1 and disabled receiver 2. Both outputs fell silent.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** The removal was worked out from the routes before the salvo, and then took whatever fed output 2.

**Fix.** Disabling a receiver waits for a lower receiver's activation that may cover its output, and then looks again.

**Test.** `test_a_salvo_that_disables_the_second_output_of_a_new_route_leaves_that_route`.

**Cost.** That entry is answered after its neighbour's.

**Checked.** A tester of this fix found two more. A disabling was left out if its neighbour's activation cut their old route short, so it now waits for that too. And an overdue one that had waited took its neighbour's late request for a later patch. Their tests are `test_a_salvo_that_cuts_a_route_short_and_disables_what_is_left_of_it_does_both` and `test_an_overdue_disabling_does_not_give_way_to_an_earlier_overdue_activation`.
