# A restore forgot that the crew had named a delay

**Seen.** Talkback was patched with `--delay 0`, backed up and restored. The device's next `delay` then reached it.

**Found by.** An independent test.

**Cause.** A backup did not hold the mark, and the edits of a restore name no delay.

**Fix.** A backup lists those outputs, and the restore ends with an edit of their delays.

**Test.** `TwinPlants.SoundAlikeAfterABackupIsRestoredAndAfterMoreWork`, and `test_a_plant_and_its_backup_still_know_which_delays_were_named`.

**Cost.** An earlier backup has no such list, and restores as it did.
