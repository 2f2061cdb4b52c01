# In a show with no controller, a restart put a rack back on its first source

**Seen.** A rack had failed over, restarted, and played the first desk again while its neighbours stayed on the backup.

**Found by.** Reading the manual against the promises.

**Cause.** A failover was kept in the table, and such a show has no tables.

**Fix.** `nodes::FailoverStore` keeps a key on the disk for each route that has failed over. It drops those that the file no longer has.
A rack whose controller has yet to come does the same, until it has a table.

**Cost.** A restart was the only revert that such a show had. Now the crew deletes the rack's disk file. A route with a backup waits for the disk to open, for 500 ms at most.

**Test.** `AFailover.OutlastsARestart*`.
