# A relative time counted from the controller's answer

**Seen.** `--at +8s`, typed while the controller stalled for 4 s, switched after 12 s.

**Found by.** An independent test.

**Cause.** The command added the offset to the time that it had waited for.

**Fix.** It takes off the wait. If that leaves a time in the past, the request is refused. A rehearsal is left as it was, since in lockstep its time is not the machine's.

**Test.** `test_a_relative_time_counts_from_the_command_though_the_controller_is_slow_to_give_the_time`.
