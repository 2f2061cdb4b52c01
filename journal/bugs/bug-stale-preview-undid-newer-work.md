# "Restore now" undid work that its preview had not shown

**Seen.** Another client patched after the preview of a backup or a sheet. The button undid that, with no word.

**Found by.** An independent test of the console.

**Cause.** Nothing tied the request to its preview.

**Fix.** A preview has a `digest` of its changes. The console, and the command line when it asks, send that as `if_changes`. A request that has not begun is refused if its changes differ.

**Cost.** Such a request is planned again at each try.

**Test.** `test_a_preview_that_has_gone_stale_undoes_nobodys_work`, in Chromium. It caught the first fix, which still sent the edit of the show and then counted the request as begun.
