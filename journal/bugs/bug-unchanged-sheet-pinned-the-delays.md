# An unchanged sheet kept a device's next delay from the crew's routes

**Seen.** An export was imported, and made "no change". The tower's `delay` then went from 100 to 200 ms, and the crew's route stayed at 100.

**Found by.** An independent test of sheets and backups, on installed nodes.

**Cause.** An export writes every delay, and the import sent each one. A delay that an edit names no longer follows the device's.

**Fix.** An edit leaves out a delay that is the device's, if all its outputs have that already. This is decided after rows are joined, so that no route is split.
Any other delay is still sent, and so is every delay for a receiver that may hold more than the store.

**Cost.** A sheet cannot pin an output to the device's present delay; `route add --delay` can. If somebody gives such an output another delay while the sheet waits for its labels, theirs stays.
Outputs that an earlier import has pinned stay so until a recall or a restore.

**Test.** `test_a_devices_new_delay_reaches_the_outputs_whose_delay_a_sheet_has_only_repeated`.
