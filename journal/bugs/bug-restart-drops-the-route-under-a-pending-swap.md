# A receiver that restarted during a pending swap lost its acknowledged route

**Seen.** A route was swapped to a stream whose sender was off, so the old one played on. The receiver restarted, and the output was silent until that sender came.

**Found by.** A tester of the clients.

**Cause.** Once the swap was issued, the old route was in no table. It lived only in the receiver's memory.

**Fix.** The receiver saves such routes in the same write as the table, with the requests that are open in it, and erases them when their successors sound.
After a restart they play again only while all those requests are still open, so an old disk cannot bring back what an acknowledged swap replaced.
A field in the table would have made devices of earlier builds refuse every swap.

**Cost.** One more record on a device's disk during a swap, and two more writes for one that has to wait.

**Test.** `Editing.TheOldRoutePlaysOnThroughRestartsWithOrWithoutAController` and the two after it.

The old route then had only that copy, and only under an open request. [The store now has one too](bug-outgoing-route-has-one-copy.md).
