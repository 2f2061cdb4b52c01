# A restarted controller forgot the active scene

**Seen.** After a recall, 12,000 gains and a restart, `/health` and OSC said that no scene was active.

**Found by.** An independent test.

**Cause.** The active scene is read from the log, which keeps about 10,000 requests.

**Fix.** The log spares the last 32 recalls, restores, resets, withdrawals and Undos beyond that.

**Test.** `RequestLog.TheLastRecallsAndTheirUndoOutlastAnyNumberOfOtherRequests`.

**Cost.** The log's oldest lines can have gaps in their order.
