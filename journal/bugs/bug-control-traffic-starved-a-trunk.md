# Control traffic starved the audio on a shared trunk

**Seen.** Each scene for 40 amplifiers behind a 100M trunk cost untouched routes 1 to 4 ms. So did 56 tables that were handed over to an empty store through a 1G trunk,
and the statuses with which 60 amplifiers answered a scene.

**Found by.** A tester of the core. The statuses showed in a trial of the fix for the tables.

**Cause.** Control outranked audio, and was paced for each node and not for the links that nodes share.

**Fix.** The controller paces short messages by the slowest trunk above each device. Devices cannot share a pace, so a handover has video's mark, and waits behind audio.
So does a prompted status, where the controller says that a trunk is crowded.

**Tried first.** Every table waited behind audio, and so did every status in a crowded plant. A tester of that found that a flood then split scenes, and hid whole zones from the controller.

**Cost.** A new field in the directive. Under a flood upwards, a crowded plant acknowledges a change only at the next regular report, and a lost store may wait for the flood's end.
Another maker's switch queues those messages with video.

**Since.** [Settings](bug-apply-starves-a-slow-trunk.md) and [long tables](bug-long-tables-starve-a-slow-trunk.md) are paced by the trunk too.
So can [an apply's settings](bug-apply-starves-a-slow-trunk.md), and the pace can [split a scene](bug-paced-tables-split-a-scene.md).

**Test.** `SharedLinks.TheTablesOfScenesLeaveRoomForAudioOnASlowTrunk`, `TablesThatAreHandedOverWaitBehindAudio` and `TheStatusesThatASceneBringsWaitBehindAudioOnACrowdedTrunk`.
The floods are in `ASceneKeepsItsSampleThoughAudioOverfillsTheTrunk` and `DevicesBehindACrowdedTrunkAreHeardThroughAFloodOfAudio`.
