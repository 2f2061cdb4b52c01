# A request for another output dropped the route under a pending swap

**Seen.** A swap on one output and a new route on another were pending. The crew removed the new route while the receiver restarted, and the swap's old route fell silent.

**Found by.** A reviewer of the fix for [a restart during a swap](bug-restart-drops-the-route-under-a-pending-swap.md).

**Cause.** A table does not say which outputs a request is about, so the receiver dropped every old route once any open request had ended.

**Fix.** The receiver notes which outputs change in the table that opens a request, and saves that with the old routes. The end of a request drops only the routes there.
If it cannot tell, as when it missed a table, the request counts for every output.

**Cost.** A few bytes for each open request, in the record that a swap already writes.

**Test.** `Editing.ARemovalOnAnotherOutputDuringARestartLeavesTheOldRoutePlaying` and `Editing.OfTwoOldRoutesOnlyTheOneWhoseSwapIsAcknowledgedStaysAway`.
