# Making a rack a grandmaster unmuted it

**Seen.** An apply that only added `grandmaster = true` listed one route, put it straight back, and the muted rack sounded at full level.

**Found by.** An independent test of the operator's tools.

**Cause.** That key makes another device, with a new uid and so an empty table.

**Fix.** The apply, or a reset, is refused while the rack has a mute, a gain, an inverted polarity or a lock. A restore is not, as it sets them all.

Keeping the device was rejected by reading, and not built. A clock's identity has its rank, the list of voters is a sum of identities, and grandmasters are numbered by position, so boxes on the two versions would disagree about the election. Copying the settings to the new table needs them to be stored with the apply, or the file's routes could sound first.

**Cost.** The crew must clear those settings and make them again. The crew's labels and output alarms still go with the old device. A store that has been lost knows no settings of a rack that it has not heard.

**Test.** `EndedFork.NoChangeOfGrandmasterDropsAMute`. `new-grandmaster-loses-its-labels` and `test_a_rack_that_is_made_a_grandmaster_keeps_its_output_alarms` are expected to fail. The second needs the rig, since a box of the model keeps its table under a new uid.
