# The show log's first lines had no time

**Seen.** Each line from before there was show time, such as a rack's `powered-up`, had neither `time` nor `local_time`.

**Found by.** An independent test.

**Cause.** `local_time` was worked out from show time alone.

**Fix.** Without show time it is the controller's own time of day, when it writes the line. `time` stays null, so that the two cannot be confused.

**Test.** `test_a_desk_and_an_amplifier_alone_play_and_serve_the_console`.
