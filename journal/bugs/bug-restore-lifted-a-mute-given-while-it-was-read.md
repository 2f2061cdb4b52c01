# A restore lifted a mute that was given while its file was read

**Seen.** A rack was muted 0.3 s into the restore of a 7 MB backup, and sounded again.

**Found by.** An independent test.

**Cause.** The racks noted their mutes only once the file had been read and planned.

**Fix.** The command first asks for the log's last order, and sends that as `asked_after`. Outputs that later requests muted are left out. Without it, the order when the request arrives counts.

**Test.** `LoudBackup.KeepsTheMutesThatCameWhileItsFileWasRead`, `test_a_restore_lifts_no_mute_that_came_while_its_command_read_the_file`.

**Cost.** One small request. A mute that no leader has logged in that time is still lifted.
