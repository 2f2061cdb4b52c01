# A command never asked a leader that `--controller` named

**Seen.** With `--controller STANDBY,LEADER` through tunnels, the standby's redirection named an address that was out of reach. The command went between those two until it gave up.

**Found by.** A tester of the clients.

**Cause.** After a failure it went on from the address that had failed, which was last in its list.

**Fix.** It goes on from the controller whose turn it was.

**Cost.** None.

**Test.** `test_a_command_asks_every_controller_that_it_was_given_though_a_redirection_leads_nowhere`.
