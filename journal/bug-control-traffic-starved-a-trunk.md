# Control traffic starved the audio on a shared trunk

**Seen.** Each scene for 40 amplifiers behind a 100M trunk cost untouched routes 1 to 4 ms. So did 56 tables that were handed over to an empty store through a 1G trunk,
and the statuses with which 60 amplifiers answered a scene.

**Found by.** A tester of the clients. The statuses showed in a trial of the fix for the tables.

**Cause.** Control outranked audio, and was paced for each node and not for the links that nodes share.

**Fix.** Tables and messages of several datagrams have video's mark, and so wait behind audio. Statuses have it where the controller says that a trunk is crowded.
A pace for each link would not do: devices cannot share one, and the controller does not know how long an answer will be.
Audio that overfills a link would now keep out the table that removes it, so the table of a device that has answered nothing for 0.5 s goes ahead.

**Cost.** A new field in the directive. While audio overfills both networks a change takes over half a second, and an apply may wait for the end of it.
Devices behind an overfilled link in a crowded plant are not heard. Another maker's switch queues these messages with video, so there a flood of video holds them up too.
Pictures get no better protection than they had.

**Test.** `SharedLinks.TheTablesOfScenesWaitBehindAudioOnASlowTrunk`, `TablesThatAreHandedOverWaitBehindAudio` and `TheStatusesThatASceneBringsWaitBehindAudioOnACrowdedTrunk`.
`ATableGetsPastAudioThatOverfillsBothNetworks` guards the way round.
