# A first night with the controller and one device off never locked

**Seen** With no controller, on new or empty disks, one amplifier that was off kept the whole plant in `holdover`.

**Cause** The fix for [an island with only a file](bug-island-with-only-a-file.md) waited for every device, since a missing one may be locked beyond a cut.

**Fix** A missing device whose two switches are on this side has no path to another leader. So each clock that has only a file names, in its ballot, the switches through which it is answered.
The list of voters is confirmed once every switch with devices has been named for a lock's warrant. The checker demands that lock again.

**Test** `AFirstNight.WithNoControllerLocksThoughDevicesOrAGrandmasterAreOff`, `AnIsland.ThatHasOnlyAFileDoesNotLockAsItsTrunkComesAndGoes`.

**Cost** Two new fields in a node's settings. What is left of the lost lock needs all three of: no host has ever heard a controller, a device is missing, and so is one of the switches that have devices.
Every node then has the same file, disk and messages as in the night of the false lock, so it says less. That has [since been narrowed](bug-island-confirmed-by-switches.md). Behind other makers' boundary clocks no ballot passes, and such a night always needs a controller or `declare-off`.

## Nor did it if that device's switch was behind a transparent one

**Seen** `swarm --harsh --armed --replay 77100140` broke `status`. **Found by.** The swarm.

**Cause** A switch was named only by a clock at the other end of one of its cables. This one had a transparent switch above it, and its only device was off.

**Fix** A switch names itself too. Its ballot counts only while it follows that leader and is heard on the way to it.

**Test** `AFirstNight.WithNoControllerLocksThoughTheOnlyDeviceOfASwitchBehindATransparentOneIsOff`, which also cuts that switch off one way and then the other.

**Cost** One more field in a node's settings.
