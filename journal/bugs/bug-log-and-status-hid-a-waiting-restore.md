# The log and the status hid what a restore had come to

**Seen.** `corvane log` lacked a superseded restore, and said that keepers had not saved a version long after they had. No alarm told of a removed rack that might be playing on.

**Found by.** An independent test of backups.

**Cause.** Such a restore was kept with the refusals. A pending apply was listed with its first reason. Alarms covered only the nodes of the show.

**Fix.** The restore is added to the log as it ends, and a pending apply is listed with its present reason. A removed rack that is out of reach raises `node-lost`.

**Cost.** None. The alarm is a warning, so the verdict on the routes can still be PROTECTED.

**Test.** `HalfDone.IsInTheLog*`, `.HasItsEditLogged*` and `ALostStore.EndsARecallOnceTheCrewHasFollowedItsAdviceOnADeadRack`.
