# The retry of a refused command with a relative time printed no outcome

**Seen.** `route add mix amp:9 --at +1h --id cue --json` printed the reply, with `"outcome": "refused"`. Sent again, it printed only `error`. With a time of day, both print the reply.
A retry that gives up on an unheard receiver has no `outcome` or `id` either. The exit codes are right.

**Found by.** A tester of the fix for [such retries](bug-relative-retry-refused-while-unheard.md), on real processes.

**Cause.** `ControllerClient::time_of_first_try` turns both into plain errors, and so they never reach the code in `change` that prints a reply.

**Fix.** The controller now [knows such a retry by its offset](bug-other-offset-passes-for-a-retry.md), so the command sends it and prints the reply. One that waits for an unheard receiver prints
`unavailable` and its id. A `scene recall` waits for its unheard receivers too; before, it took a new time.

**Test.** `test_a_refused_command_for_a_relative_time_gets_the_same_reply_after_the_store_is_lost` and `test_a_recall_for_a_relative_time_takes_no_new_time_*`.

**Cost.** After a lost store, a recall with `--id` and a relative time waits until every receiver that may be in its scene is heard. A time of day does not.
