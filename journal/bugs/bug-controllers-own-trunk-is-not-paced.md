# Tables starve the trunk that the controller itself is behind

**Seen.** The controller and the desk were behind a 100M trunk, and 60 amplifiers were on the core. With no fault, saving or recalling a scene cost routes there up to 10 ms of sound,
and saves in quick succession cost 340 ms. That breaks `play`. With the controller on the core, nothing was lost.

**Found by.** A tester of the fix for [an apply on a slow trunk](bug-apply-starves-a-slow-trunk.md).

**Cause.** `Plant::slowest_trunk_to` and `slowest_link_to` go from the device to the root, and leave out the controller's own way there. So the tables go up its trunk at 200 Mb/s, ahead of audio.

**Fix.** The pace counts the trunks above every controller too (`Plant::controllers_trunks`). Sending operations in place of tables had already mended the night of 60 amplifiers.

**Test.** `SharedLinks.ScenesLeaveRoomForAudioOnTheControllersOwnTrunk`, with 120.
