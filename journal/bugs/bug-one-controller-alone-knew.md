# Scheduled activations and the active scene were wrong after a change of store

**Seen.** With a store for each controller, a scheduled NMOS activation died with its leader. One that was cancelled at the successor fired when the first controller led again, and that controller also named the scene of its own old log. After an upgrade, the recalls of the earlier build named no scene.

**Found by.** Independent tests of NMOS, show control and upgrades.

**Cause.** Activations and recalls were in one store alone, which was believed even after it had proved old. The earlier build's log has a recall's scene only in its line for people.

**Fix.** A store that proves old drops the activations that it had scheduled, and its recalls name no scene. Older lines are read as the log is loaded.
While a controller with another store is running, an activation is also armed at its receiver before the 202. That early cue follows the patch, gives way to the activation in the last second, and can be withdrawn by any leader.
Arming every activation at once was not done: its channels depend on the patch at its time, and a cue takes room on the links and stands in the way of applies.

**Cost.** Two more lines in the log for each such activation. An early cue takes room on the links, and one of the receiver's 256 cues. With no limit on them, an independent test had a live patch and every recall refused.
So a picture or a stream of over 8 channels is armed only in its last minute, and a device has 128 at most. Without its cue, as when no other controller was running, an activation is still lost with its store.

**Test.** `logged_scenes_test.cpp` and `test_successor_clients.py`.
