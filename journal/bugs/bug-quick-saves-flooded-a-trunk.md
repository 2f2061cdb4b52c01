# Each quick save of a gap sent a status, and those put gaps in an untouched route

**Seen.** No controller had been on since power-up. 34 amplifiers behind a 100M trunk lost their sender, and another route up that trunk lost 8 packets. With 50 amplifiers it lost 548.

**Found by.** A reviewer of the fix for [gap reports that died with the power](bug-gap-reports-died-with-the-power.md).

**Cause.** Every commit sent a status, and that fix commits 100 times a second. Statuses go ahead of audio until a controller says that a trunk is crowded.

**Fix.** A commit of gaps sends none, unless it also saved a table or ended a trouble of the disk.

**Cost.** None.

**Test.** `Telemetry.TheSavesOfAnOutageSendNoStatuses`.
