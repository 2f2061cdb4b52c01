# A rack's own stall was blamed on the networks

**Seen.** After a stall of 420 ms at a latency of 200, gaps were `lost`, and `status` said that both networks were losing packets.

**Found by.** An independent test.

**Cause.** The engine settled by the present time, while those packets were still in its rings.

**Fix.** It settles by how far both legs are read. See [Reading a backlog](../reading-a-backlog.md).

**Test.** `ALongStall.IsBlamedOnTheRackAndStartsNoFailover`.

**Cost.** A real loss within such a stall is called an `overrun`.
