# A controller that led again had its old NMOS `/staged`

**Seen.** Another leader had connected a receiver meanwhile. Disabling and enabling it then played the stream before last.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** What was staged in memory outlived the spell of leadership.

**Fix.** It is forgotten, and `/staged` follows the routes again.

**Test.** `test_a_controller_that_leads_again_has_forgotten_what_it_had_staged`.

**Cost.** A short loss of the lease now forgets what a restart forgets.
