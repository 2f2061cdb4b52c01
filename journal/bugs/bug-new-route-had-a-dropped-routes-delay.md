# A file's new route played with the delay of a route that an earlier file had dropped

**Seen.** One file had a route with a delay of 100 ms, the next dropped it, and the third added a route there at 0 ms. That played 100 ms late for good.

**Found by.** An independent test of the core.

**Cause.** A route at the device's delay counts as naming none, so that the crew's delay stays. The delay that the dropped route had left was taken for the crew's.

**Fix.** A new route sets the delay of a silent output that no request has given one.

**Cost.** A delay that was converted from 0.1.0 does not say who set it. Once its output is silent, it too gives way to a file's new route.
We did not reset the delay when the route is dropped, since a patch by hand has always found it there.

**Test.** `NextVersion.ANewRouteKeepsTheCrewsDelayButNotThatOfARouteWhichAnEarlierFileDropped`.
