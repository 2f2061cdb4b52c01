# The retry of `route add --sap` was refused after an upgrade, though its route played

**Seen.** It exited 2, with "another request had that id".

**Found by.** A reviewer of [an earlier fix](bug-sap-retry-exits-refused.md), on real processes.

**Cause.** An earlier build sent the SDP and did not say `sap`, so its digest was another.

**Fix.** The retry is also compared in that form: with the SDP that is announced now, and with each foreign stream of that name that the controller knows.

**Test.** `ForeignRoutes.ARetryBySapIsKnownThoughAnEarlierBuildSentOnlyItsSdp`.

**Cost.** Such a retry is still refused if its stream is neither announced as it was nor in any table.
