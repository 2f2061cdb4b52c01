# Switches confirmed a file's voters for good, and a missing switch cost a first night its lock

**Seen** While the west's hosts were off, the east restarted on empty disks from a file in which its grandmaster was the only voter. The trunk was cut, the west came back, and both halves said locked.
So they did if the west's devices had stayed on. And a first night with no controller stayed in `holdover` while one switch and one amplifier were off.

**Found by.** A reviewer of the fix for [a first night in holdover](bug-first-night-stays-in-holdover.md). The night with the devices on was found while mending it.

**Cause** Reaching every switch proves only that no device is locked elsewhere just then, but it was kept on every disk. And devices that knew of other voters pledged to the leader, which took that for their agreement.

**Fix** Switches no longer confirm the list. The leader says in its claim whether its quorum has every switch, and a clock with only a file locks only while it does. A successor starts with its predecessor's word.
A host names both its switches, whether or not they answer, so the failure of a switch or of a network costs no lock. A device pledges only to a leader that has its own list of voters.

**Test** `AnIsland.ThatLockedOnAFileWithOtherVotersGivesThatUpWhenTheRestComeBackBeyondACut`, `AFirstNight.WithNoControllerLocksThoughADeviceAndASwitchAreOff`,
`AFirstNight.WithNoControllerAndADeviceOffKeepsItsLockAsASwitchAndThenTheLeaderFail`.

**Cost** One more flag in a claim. A device that has other voters slows a takeover as one that is off does.
If no controller has ever been heard and some device has never answered, a split now leaves both halves in `holdover`, as does a zone without power (`first-night-without-a-zone-has-no-lock`).
Every node of that half has the same file, disk and messages as in the night of the false lock, so it says less.

For the same reason, the lock without one switch lets in one more kind of [island from another file](bug-island-with-only-a-file.md). Besides the other file and the empty disks, it needs one trunk cut, and one cable of every host
beyond it: red at a host that has that file, and blue at the rest.
