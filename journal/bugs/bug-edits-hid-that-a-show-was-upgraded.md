# An added stream or a restore let the same file reset a delay

**Seen.** After an upgrade, and then `stream add` or the restore of a fresh backup, the unchanged show file set the crew's delay back to the device's.

**Found by.** An independent test.

**Cause.** 0.2.0 did not record which delays a file named, and a stored show says so. Both commands read the running show back from text, and any text was taken for the crew's own file. The earlier fix had tried only an apply.

**Fix.** The mark goes with the added block, and with a backup, as `may_name_delays`. Nothing else reads the show back.

**Test.** `test_the_same_file_leaves_the_crews_delay_whatever_came_after_the_upgrade`.
