# An abandoned restore unmuted a rack that it renamed

**Seen.** A restore waited for its keepers, and its command gave up. The crew muted a rack under its present name. When the keepers returned, the controller sent the patch, and lifted the mute.

**Found by.** An independent test of backups.

**Cause.** [The fix for half-done restores](bug-half-done-restore-never-ended.md) looked for later work by the backup's names, and the log has the names of its own time.

**Fix.** A restore sets every receiver, so later work at any receiver supersedes it. A sheet renames nothing, and still goes by names.

**Cost.** Later work at a rack that the restore removes supersedes it too.

**Test.** `ARestore.ThatIsAbandonedLeavesLaterWorkAtARackThatItRenames`.
