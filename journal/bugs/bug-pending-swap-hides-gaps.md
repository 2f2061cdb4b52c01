# While a swap was pending, the verdict ignored the route that was playing

**Seen.** An output was swapped to a stream that was off, and the old route played on. Its sender then died. The output was silent, the verdict was `protected`, and a warning said that no route depended on that sender.

**Found by.** A tester of the clients.

**Cause.** The alarms traced only the routes that a receiver would have once its requests were through.

**Fix.** They also trace those that play meanwhile. Such a route is in the count of routes only while it is failing or unprotected.

**Cost.** None.

**Test.** `Alarms.TheRouteThatPlaysUnderAPendingSwapStillCounts`.
