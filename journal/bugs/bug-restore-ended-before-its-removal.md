# A restore was acknowledged while a rack that it removed played on

**Seen.** The rack had lost the controller, and still heard its sender. The same removal by `show apply` stays `pending`.

**Found by.** An independent test of backups.

**Cause.** The restore had only its patch's outcome, and the patch has no part for a removed rack.

**Fix.** The patch names its edit of the show, in the log too, and does not end while that edit waits for a receiver to fall silent.

**Cost.** Such a restore needs `--switched-off` for a dead rack, as an apply does.

**Test.** `ARestore.IsPendingWhileARackThatItRemovesMayPlayOn`.
