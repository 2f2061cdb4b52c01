# An NMOS activation fired after its cancellation was answered 200

**Seen.** etcd hung, and the client sent its cancellation twice. The second got 200 at once, and after a restart the activation fired.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** The first had cleared the activation in memory, so the second did not wait for the store.

**Fix.** Every cancellation waits for the store.

**Test.** `test_nmos_confirms_neither_a_repeated_cancellation_nor_an_activation_that_the_store_lacks`.

**Cost.** One write for each PATCH that gives a null mode, even with nothing scheduled.
