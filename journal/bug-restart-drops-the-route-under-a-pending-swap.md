# A receiver that restarted during a pending swap lost its acknowledged route

**Seen.** A route was swapped to a stream whose sender was off, so the old one played on. The receiver restarted, and the output was silent until that sender came.

**Found by.** A tester of the clients.

**Cause.** Once the swap was issued, the old route was in no table. It lived only in the receiver's memory.

**Fix.** The receiver saves such routes in the same write as the table, with the requests that are open in it, and erases them when their successors sound.
After a restart they play again only while all those requests are still open, so an old disk cannot bring back what an acknowledged swap replaced.
A field in the table would have made devices of earlier builds refuse every swap.

**Cost.** One more record on a device's disk during a swap, and two more writes for one that has to wait.
The old route has only that copy. It is still lost with the disk, or if the swap is replaced while the receiver is off. The same goes for one that only an apply replaces, since an apply leaves no open receipt.

**Test.** `Editing.TheOldRoutePlaysOnThroughRestartsWithOrWithoutAController` and the two after it.
`Changeover.APlainSwapToADeadStreamKeepsTheOldRouteOrElseReportsItsSilence` had expected the silence. It now expects sound with the disk, and the reported gap without it.

**Open.** `tests/bugs/outgoing-route-has-one-copy`. A second copy needs the store to keep the old route and send it beside the table. That has not been tried.
