# An order for a node that was off said that no controller answers

**Seen.** `corvane order accept-cable box` gave `unavailable` with a healthy controller, and the show log had the order seven times.

**Found by.** A tester of the clients.

**Cause.** The controller held the answer for 2 s whatever `wait_ms` said, which is longer than the command waits for one try. Each try was logged.

**Fix.** It answers `pending` when `wait_ms` is up, and goes on delivering. An order is logged once by each controller.

**Cost.** None.

**Test.** `test_an_order_for_a_node_that_is_off_is_pending_and_is_logged_once`.
