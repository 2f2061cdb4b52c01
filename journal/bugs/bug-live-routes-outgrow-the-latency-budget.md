# Live routes can outgrow the latency budget

**Seen.** At 3.8 ms, seven acknowledged routes filled two 100M trunks in a row to 80%. The last packets then needed 3.2 ms, and with red cut and blue 2 ms late they were lost.

**Found by.** A reader of the code, and then the sim.

**Cause.** Admission counts rates. Only `plan` works out the budget, for the file's routes, and it only warns.

**Tried, and not kept.** Admission added up a millisecond's audio on each link of a new route's path, and refused the route if that took over 1 ms, which is what 4 ms leaves beside a packet and the skew window.
The case then passed. But `Trunk.ARoomyLinkDoesNotWaitAfterALostStore` failed, as a route on links with room for it was refused. That sum is an upper bound which a show file may exceed, and such routes play whole while either leg is on time.
So it trades a gap that needs two faults for no sound at all. A fix needs a tighter bound, and a way for the crew to accept a smaller skew window.

**Fix.** `Admission` now works out `plan`'s budget for every route. It refuses a route only if queueing takes the skew window from a route that had it, since a show may choose a latency that never held one.

**Test.** `SharedLinks.ARouteWhoseQueueingWouldTakeTheSkewWindowIsRefused`.
