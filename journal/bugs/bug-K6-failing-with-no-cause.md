# The verdict was failing, with no failing route and no alarm

**Seen.** One amplifier's control traffic was cut for 3 s.

**Cause.** An unheard receiver's routes failed, but no alarm covered a node whose cables still answered.

**Fix.** The alarm "No reports from" names it for as long as the verdict is failing.

**Test.** `Alarms.AReceiverWhoseControlTrafficIsCutIsNamedForAsLongAsTheShowIsCalledFailing`.

**Cost.** None.

**Checked.** An independent reader took the fix out, and saw its test fail. A box that was cut off for 4 s still left a
verdict of failing with no failing route and no alarm, since its alarm cleared first. The alarm `gaps recent` now stands
for that time, and is not logged: `Alarms.AVerdictOfFailingAlwaysHasAFailingRouteOrAnAlarm`.
