# After a jump of show time, only the senders that had played through it knew where the files were

**Seen.** A sender that restarted was out of step by the jump, or silent. `playback status` was out by as much, and so was the place at which `playback stop` left the files. After a cold start at an earlier time, silent files were called playing, and a sender that restarted once that time had come round played the old command again.

**Found by.** Independent tests of [the last two fixes](bug-jump-silences-playing-files.md).

**Cause.** A command names a sample of the show time in which it was given. How far that time had moved since was only in each sender's memory.

**Fix.** `native::FileClock` holds the jumps since the last command, and whether a `play` has lapsed. The sender saves that beside its disk, and reports it. The leader goes by a sender that heard the command given, or else by the one that has run longest. It passes that place on to the rest, and uses it for the status and for the next command. A sender that heard the command given never moves. Jumps before a sender's clock is first set do not count.

A new version of the show at each jump was considered and not built. Jumps come with splits and blackouts, when a version may fork or stay pending.

**Cost.** About 35 bytes in the report of each sender of files. A sender that was off during the jump, a spare, and a looping sender that restarts can sound out of step until they are told: about a second after their clocks are set, and not within 5 s of the jump. With no controller they stay so. Senders of `f7a7247f` take no part.

**Test.** `FileClock.*`, `test_after_a_jump_of_show_time_the_status_a_seek_and_a_sender_that_was_off_go_by_the_files_that_played_on` and `test_files_that_a_cold_start_at_an_earlier_time_has_silenced_are_called_stopped_and_stay_so`.
