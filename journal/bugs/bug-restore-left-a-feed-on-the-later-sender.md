# A restore left a feed on a later sender

**Seen.** The crew bound a feed to a spare desk, and restored a backup. The spare played on, and the main desk was refused.

**Found by.** An independent test.

**Cause.** Only the device had bound the first sender. The backup lacked it, and a show that names none leaves a binding alone.

**Fix.** Backups and exports hold the sender that the device reports. [The design](../absent-values.md).

**Test.** `test_a_saved_file_brings_back_a_sender_that_only_the_device_had_bound`, and `TwinPlants`.

**Cost.** If a backup has no sender, the feed keeps its own, and the preview says so.
