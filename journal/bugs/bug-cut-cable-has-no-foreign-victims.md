# A receiver's cut cable was said to carry no route, though it played a foreign stream

**Seen.** The cut was only a warning, "No route depends on it", below a second alarm for the loss that it caused.

**Found by.** A tester of the clients.

**Cause.** A foreign route had no path at all.

**Fix.** One with two legs has its receiver's own cables as its path. Its losses still accuse no cable, since the rest of its path is unknown.

**Later.** The route of a stream with one leg does not say which network it is on, so its counters now do (`comes_on`).

**Cost.** None.

**Test.** `Alarms.AForeignRouteDependsOnItsReceiversOwnCables`.
