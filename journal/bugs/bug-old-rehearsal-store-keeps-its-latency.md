# An earlier build's rehearsal gave real gear its latency

**Seen.** A store that build 1477d47 wrote on the wall clock kept `rehearsal_latency` as the latency, on real gear and in lockstep.

**Found by.** A tester of the clients.

**Cause.** The latency was put back only if the store was marked as a rehearsal's, and that build wrote no mark.

**Fix.** A rig's show whose two latencies are equal, and that does not say which was written, takes the latency of the controller's file. A file that really gives equal ones now says so in its stored form.

**Cost.** An earlier build's store from lockstep, in which the two really were equal, takes the file's latency too.

**Test.** `AnEarlierRehearsalsStore.*`.
