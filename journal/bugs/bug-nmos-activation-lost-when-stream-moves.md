# A scheduled NMOS activation was lost when an apply moved its stream

**Seen.** An apply gave the stream another sender. At its time the activation did nothing, and the log had no line for it.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** It kept only addresses. The source no longer matched, so it was taken for a foreign stream on one of the show's groups.

**Fix.** It keeps its stream's uid, as for [a reused name](bug-nmos-removed-name-patches-new-thing.md).

**Test.** `test_an_activation_follows_a_stream_that_moves_and_never_a_name_that_is_reused`.

**Cost.** None more.
