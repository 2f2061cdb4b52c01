# A deposed leader that was resumed listed old routes, and overwrote the NMOS registry

**Seen.** A paused leader was replaced. On resuming, it answered the reads that had waited with its old routes. It also told the registry that it had no grandmaster, under its own address.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** It led until its store's thread had tried to renew the lease. The registrar was told later still, and a standby's empty list of devices was published meanwhile.

**Fix.** A leader whose lease has run out by its own clock answers nothing until it has renewed that lease or stepped down, and `/health` and `/metrics` say that it does not lead. A standby publishes nothing.

**Test.** `test_a_deposed_leader_that_thaws_answers_nothing_stale_and_leaves_the_registry_alone`.

**Cost.** Requests wait from the lease's end until the call to etcd that is under way has ended.
