# A restore brought a loud file back before the mute that went with it

**Seen.** In the backup, `mix` was a loud file and its output was muted. The restore sounded that file for about 220 ms less the latency.

**Found by.** An independent test of sheets and backups, on installed nodes.

**Cause.** The edit of the show gave the stream its file at once. Levels came with the patch, on its sample.

**Fix.** As the edit is taken, a request with no sample gives the saved mutes and lower gains to the outputs whose stream it changes.
Sent any earlier, it would leave mutes behind a restore that is then refused. It does not count as somebody's later work, which would supersede an abandoned restore.
On installed nodes nothing leaked in three runs each at 60, 20, 10 and 4 ms; 8,016 samples had at 60 ms.

**Left open, until [a restore ran in steps](../restore-in-steps.md).** The edit does not wait for that request, so it can come first at a rack that is slow or cut off from control, or if the controller dies between the two.
A locked output's gain is left out: only a restoring patch passes a lock, and that replaces the rack's scenes too.
Sending the whole patch first [failed](bug-restore-cuts-a-later-stream-early.md).

**Cost.** One more entry in the log. A restore that ends as `superseded`, or whose edit is lost, leaves those levels down.

**Test.** `LoudBackup.LowersAChangedStreamsOutputsBeforeTheShowGoesBackAndEndsWithoutItsClient`, `LoudBackup.LowersNothingIfItsEditIsRefused`. The case `restored-sound-can-precede-its-level` is expected to fail.
