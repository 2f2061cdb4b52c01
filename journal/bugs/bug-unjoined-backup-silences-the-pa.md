# A backup desk with unjoined JACK ports silenced an output that sounded

**Seen.** The first desk lacked one input of a stereo route. As the backup started, the route failed over to its silence.

**Found by.** An independent test of [the failover from a missing input](bug-backup-ignores-a-missing-input.md), before its release.

**Cause.** A port that has never been joined does not count as missing, so the backup seemed whole.

**Fix.** That failover waits while the backup sends only zeros on the route's channels. To count such ports as missing would fail over from a first desk that leaves one unused.

**Cost.** A backup in digital silence takes over only 20 ms into its sound. One with only some of its ports joined still takes over. Each of a backup's packets is read up to its first sound, which was not timed.

**Test.** `ABackupSource.ThatSendsOnlyZerosLeavesTheChannelsThatTheFirstStillHasPlaying`.
