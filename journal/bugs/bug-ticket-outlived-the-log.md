# A copy of a request ran again under a ticket that had outlived the log

**Seen.** After 10,400 moves of faders, a delayed copy of a patch was acknowledged afresh, and undid a later one.

**Found by.** An independent test.

**Cause.** The log evicted its entry and the rack its receipt, and neither changed the ticket.

**Fix.** The ticket changes when an entry that was tried under it is evicted. The leader also [keeps the outcomes](../forgetting-requests.md) of 200,000 evicted requests, for a client that goes on with the new ticket.

**Test.** `LateRetries.DoNotRunAgainWithAnyTicket*`, `RequestLog.KeepsTheLastEndedRequests*`.

**Cost.** A client that keeps its ticket gets one 503 in about 10,000 requests. The outcomes take up to 3.5 MB.
