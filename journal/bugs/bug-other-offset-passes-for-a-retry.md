# Another offset under the same id passed for a retry

**Seen.** `--at +2h` under the `--id` of an earlier `--at +1h` gave the old time, and armed nothing. After a lost store, a refused command with such a time was judged afresh, and could play.

**Found by.** A tester of the fix for [such retries](bug-retry-of-relative-time-is-refused.md), on real processes.

**Cause.** The controller saw only the time that the command had worked out. So the command had to find the first try's time, and sent that whatever the offset.

**Fix.** The command sends `offset` beside `at`, and the request's digest has the offset in place of the time.

**Test.** `test_a_command_for_another_relative_time_is_no_retry`. The retry of a change that switched before the store was lost is now `acknowledged`, where its test took `unavailable`.

**Cost.** A new key in the API. An older controller refuses it with a clear error, so upgrade controllers before the command.

**Checked.** A tester of this fix found that the retry of an older command's cue was refused, though that was armed. The log now knows it without its offset too:
`test_a_command_for_a_relative_time_is_the_retry_of_one_that_an_earlier_build_sent_with_no_offset`. An older command's retry of a newer one's cue is still refused.
