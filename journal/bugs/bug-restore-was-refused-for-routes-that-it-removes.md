# A restore was refused for routes that it would remove

**Seen.** The crew gave a rack a faster link and more routes. The restore of the slow link was refused for their load.

**Found by.** An independent test.

**Cause.** The apply was admitted with the saved links and today's routes.

**Fix.** The [early patch](../restore-without-a-mute.md#a-stream-that-the-restore-removes) takes those routes away first.

**Test.** `ARestore.RemovesLaterRoutesBeforeItSlowsTheirLink`.

**Cost.** One more switch.
