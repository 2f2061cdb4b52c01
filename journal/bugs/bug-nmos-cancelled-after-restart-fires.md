# An NMOS cancellation was confirmed after a restart, and the activation fired

**Seen.** The controller restarted in an activation's last second. Until it had heard the receiver, a cancellation got 200, though the receiver was armed.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** An activation that was read from the store counted as not handed over.

**Fix.** It cannot be cancelled if the log has its request, or if its last second has begun, since an old store would not have the request.

**Test.** `test_an_activation_that_is_armed_cannot_be_cancelled_at_a_new_leader_that_has_not_heard_its_receiver`.

**Cost.** A new leader answers a cancellation with 503 until a device has told it the time. An overdue activation whose receiver is away cannot be cancelled, though a later patch still overrules it.
