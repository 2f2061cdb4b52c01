# A receiver's cut cable was said to carry no route, though it played a foreign stream

**Seen.** The cut was only a warning, "No route depends on it", below a second alarm for the loss that it caused.

**Found by.** A tester of the clients.

**Cause.** A foreign route had no path at all.

**Fix.** One with two legs has its receiver's own cables as its path. Its losses still accuse no cable, since the rest of its path is unknown.

**Still open.** A stream with one leg, as a reviewer of the fix showed: `one-legged-foreign-route-needs-no-cable`. Its route does not say which network brings it.

**Cost.** None.

**Test.** `Alarms.AForeignRouteDependsOnItsReceiversOwnCables`.
