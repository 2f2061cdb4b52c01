# After a device's latency was raised, a long stall left a hole in `--listen`

**Seen.** The file lacked sound that the outputs had played.

**Found by.** It was among the known issues that had no test.

**Cause.** After a stall a lane plays a latency's packets at once. The queue for their records was sized at start-up.

**Fix.** The log's own thread makes a longer queue when the latency rises. The lane moves to it at its next record.

**Cost.** One load and one store for each record, and the memory that a restart would have taken.

**Test.** `NodeLog.HoldsALatencysRecordsAfterTheLatencyIsRaised`.
