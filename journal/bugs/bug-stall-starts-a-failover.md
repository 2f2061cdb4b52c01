# A paused rack failed over from a healthy desk

**Seen.** With the desk's red path down, a rack that was stopped for 5 s went to its backup for good.

**Found by.** An independent test.

**Cause.** Red's backlog was the shorter, so the backup's present packets were read while the desk's waited on blue.

**Fix.** The legs are read in order of arrival, and a pair judges by arrivals. What the rack's own rings may have dropped does not count against a source. See [Reading a backlog](../reading-a-backlog.md).

**Test.** `ALongStall.IsBlamedOnTheRackAndStartsNoFailover`.

**Cost.** A desk that dies during such a stall is given up 20 ms after it. The backup plays meanwhile.
