# An NMOS activation dropped the crew's delay on a route's second output

**Seen.** A stereo route had 262 ms of delay. A mono stream put on its second output had none.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** The delay was taken only from a route that began on that output.

**Fix.** It is taken from whichever route feeds the output.

**Test.** `test_an_activation_keeps_the_delay_of_an_output_that_is_not_its_routes_first`.

**Cost.** None.
