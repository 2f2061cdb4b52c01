# A restore sounds a stream that its backup does not route

**Seen.** In the backup, `mics` was a loud file with no route. Later it got a quiet file, and was patched to `amp:1`.
The restore played the loud file there for 10,224 samples (213 ms) at a latency of 60 ms, though that output had it neither in the backup nor since.
No fault, lock or late rack is needed. With the quiet file in the backup too, nothing leaked.

**Found by.** An independent test of backups, on installed nodes.

**Cause.** The edit of the show gives the stream its file at once, and the patch takes the route away later.
[The earlier fix](bug-restore-sounded-a-feed-before-its-mute.md) covers that time with `falls_before_edit()`, which looks only at saved mutes and gains, and not at a saved route that differs or is absent.
It did not make this bug: a build from before it leaked 10,464 samples.

**Fix.** A restore now [mutes first](../restore-in-steps.md); the test is `LoudBackup.SoundsTheSavedFileOnNoLaterRouteAndAtNoLaterLevel`. The rest of this page is from before that. It was found too late for a fix to be tested independently.
With `corvane output mute '*'` just before the restore, nothing leaked in three runs on installed nodes.

**What a fix would need.** `falls_before_edit()` would also mute each output that plays a changed stream, unless the backup has the same channel of that stream there.
It must compare under the saved names, and allow for backup sources and for routes that are still playing out. The restoring patch already sets every saved level, so it would lift those mutes.
These would then have to be settled and tested:

- Such an output is silent until the routes switch, as when [a later stream is cut early](bug-restore-cuts-a-later-stream-early.md). Sending the patch first failed there.
- A restore that ends as `superseded`, or whose edit is lost, would leave mutes that neither the backup nor the crew had.
- The edit does not wait for the mutes. The file could still sound at a rack that is told late, or if the controller dies between the two.

**Cost.** None.

**Test.** The case `restore-sounds-a-stream-that-its-backup-does-not-route` is expected to fail. It runs `ARestore.DISABLED_SoundsNoSavedFileOnALaterRoute`,
which watches the controller's show and tables on the model of the control plane, and no samples. It passes with the later route left out, or with those mutes written into the restore's steps.
