# A change that was about to switch undid a later apply, backup or setting

**Seen.** An apply in the 200 ms after a recall was acknowledged and then lost, if it gave a route a backup, gave a device a new delay, or added outputs with a route.
Applying the file again changed nothing. In the model, a `together` removal that found no backup removed a later one, and a `together` unmute undid a later, acknowledged mute.

**Found by.** An independent test of the core, which also suspected the removal. The setting was found by reading on from there.

**Cause.** A receiver lets a request pass an armed cue unless it sets an output that the cue's receipt lists. Both lists were too short. A version's left out backups, and the delay of outputs
that the file does not route. A receipt's leaves out outputs that do not exist yet, those with no backup to remove, and those that get only a setting.

**Fix.** `outputs_altered()` compares backups and all delays. `must_follow()` holds a version that adds outputs, and asks a cue of settings or backups what it names.

**Not chosen.** Holding every version behind every cue. One that only changes a label or a stream would then hold up the requests behind it.

**Cost.** Such a request waits until the cue has switched, as a patch of the same outputs does. A rack of an earlier build keeps the bug until it is upgraded.

**Test.** The six of `AboutToSwitch`, in `tests/control/scenes_test.cpp`.
