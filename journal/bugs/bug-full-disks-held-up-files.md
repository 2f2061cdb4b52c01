# A rack's full disk held up every sheet with a label, and the controller's was blamed on a rack

**Seen.** A sheet for other racks never got its routes. After a restart on a full store, `backup` said to switch on a rack that was running.

**Found by.** Independent tests of sheets and backups.

**Cause.** The patch waited until every box had saved the labels. And a receiver confirms its table only in a session, which the store must save.

**Fix.** A box that runs a version and cannot save it is listed by itself. It keeps the apply `pending`, and no longer the patch. A backup or an export names the store's trouble.

**Cost.** None. A backup from a full store still needs `--unconfirmed`.

**Test.** `HalfDone.IsNotHeldUpByAnotherRacksFullDisk`, `test_a_controller_that_restarts_on_a_full_disk_blames_that_for_an_unconfirmed_backup`.
