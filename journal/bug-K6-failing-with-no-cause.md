# The verdict was failing, with no failing route and no alarm

**Seen.** One amplifier's control traffic was cut for 3 s.

**Cause.** An unheard receiver's routes failed, but no alarm covered a node whose cables still answered.

**Fix.** The alarm "No reports from" names it for as long as the verdict is failing.

**Test.** `Alarms.AReceiverWhoseControlTrafficIsCutIsNamedForAsLongAsTheShowIsCalledFailing`.

**Cost.** None.
