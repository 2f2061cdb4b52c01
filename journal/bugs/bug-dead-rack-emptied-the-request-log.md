# One dead rack emptied the log of requests

**Seen.** With a rack off, 220 mutes of all Stenholt stayed pending. From then on every request that ended left the log at the next.

**Found by.** An independent test.

**Cause.** Entries were weighed by their receivers, and pending ones counted though they could not be evicted.

**Fix.** The log keeps the last 10,000 requests to have ended, and pending ones take the place of 1,000 at most. Beyond 100,000 receivers in all, the oldest entries lose only their lists of receivers.

**Test.** `RequestLog.KeepsTheLastEndedRequests*`.

**Cost.** The reply to an old request of many receivers no longer lists them.
