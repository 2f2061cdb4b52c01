# A standby refused orders, and said that nodes do not exist

**Seen.** With the standby named first, `order declare-off` exited 2, `status` said that no controller leads, and nodes that an apply had added were 404.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** Those paths read the standby's own state and file before asking who leads.

**Fix.** They send the client to the leader first. `status` asks the leader that a standby names, under the same rule for tokens as a redirection.

**Test.** `test_a_standby_sends_orders_and_names_that_its_file_lacks_to_the_leader`, `test_status_asks_the_leader_that_a_standby_names`.

**Cost.** An order needs a leading controller in the rig too.
