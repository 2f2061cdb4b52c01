# A fresh sheet or backup made "no change", and silenced the PA

**Seen.** The next act's stream was patched before its desk was on, so the old route played on. Importing a fresh export, or restoring a fresh backup, listed nothing and ended that route.

**Found by.** An independent test of sheets and backups, on installed nodes.

**Cause.** The file and the preview both went by the listed routes, which include pending ones. A patch that switches on one sample does not wait for its stream.

**Fix.** A file holds the routes that play, as the show's export does. A preview lists what changes of those, and then each pending change that would end.
Refusing to write a file, as that export does if it cannot tell what plays, would stop every backup while edits wait for a rack that is off.
So the file has the pending routes then, and while a setting is on its way, and the preview lists them as changes.

**Cost.** Such a file lacks the pending patch.

**Test.** `test_a_file_and_its_preview_go_by_the_route_that_plays_on_under_a_pending_patch`.
