# Long tables put gaps in every route behind a slow trunk

**Seen.** Scenes were saved for 30 amplifiers behind a 100M trunk, with no fault. Once their tables were long enough, routes that nobody had touched lost about 0.5 s in the next second or so. That breaks D2.

**Found by.** A tester of the fix for [control traffic on a trunk](bug-control-traffic-starved-a-trunk.md).

**Cause.** A message of over eight datagrams joins the courier's queue, and counts as no bytes sent. That queue is paced for each device and for 200 Mb/s in all, but not for a trunk, and it goes ahead of audio.
This night was much worse before that fix. It held under the first version, in which tables waited behind audio.

**Fix.** The courier's queue is paced by each recipient's trunk too.

**Test.** `SharedLinks.LongTablesLeaveRoomForAudioOnASlowTrunk`.

**Cost.** Long tables share about 22 Mb/s of a 100M trunk, and other recipients' long messages wait their turn.
