# A starting rack played a stale scene while an earlier recall waited for a rack that was off

**Seen.** After a power cycle it played its old patch for 250 ms, and then a missed scene, before the last one.

**Found by.** An independent test of the core.

**Cause.** A new leader holds its first inherited scene through the roll call, unless somebody is known to have been armed for it. The later scenes waited behind it, and the rack was not told that it had missed them.

**Fix.** A scene whose time has passed skips the roll call once a starting rack lacks a later one that others have played. The rack waits for any such scene, and not only for the first.

**Cost.** None. A rack may still sound a scene that nobody is known to have left.

**Test.** `CatchingUp.ItBeginsWithTheLastSceneThoughAnEarlierOneWaitsForARackThatIsOff`.
