# Keys were retired without a switch that was away

**Seen.** A switch was off while the controller restarted and the keys were changed. It returned while no controller
ran, and passed on no time.

**Cause.** The key server waited for a switch only if this life of the controller had heard it.

**Fix.** Every switch of ours is waited for, heard or not. Only other makers' switches are not: an undescribed network,
and those on real interfaces.

**Test.** `KeyChange.ASwitchThatWasAwayLocksOnItsOldKeyThoughTheControllersHadRestarted`.

**Cost.** A switch that never returns holds up retirement until `corvane key retire`.

**Checked.** An independent reader read the rule and reran the case, and tried no new attack.

**Again, on nights with edits or spares.** `swarm --edits --keys --replay 555000305` broke `election`, since a switch had no keys. Such a rehearsal leaves addresses open, and the controller took that to mean other makers' switches.
It is now told which they are. Test: `KeyChange.ASwitchThatWasAwayIsWaitedForOnANightWithASpareToo`.
