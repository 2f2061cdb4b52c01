# Overdue NMOS activations were applied in the order of their ids

**Seen.** After an outage of etcd, an earlier stereo activation overwrote a later mono one.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** Each was handed over as soon as it had been read from the store.

**Fix.** All are read first.

**Test.** `test_overdue_activations_are_applied_in_the_order_of_their_times`.

**Cost.** None.
