# The retry of a refused command with a relative time printed no outcome

**Seen.** `route add mix amp:9 --at +1h --id cue --json` printed the reply, with `"outcome": "refused"`. Sent again, it printed only `error`. With a time of day, both print the reply.
A retry that gives up on an unheard receiver has no `outcome` or `id` either. The exit codes are right.

**Found by.** A tester of the fix for [such retries](bug-relative-retry-refused-while-unheard.md), on real processes.

**Cause.** `ControllerClient::time_of_first_try` turns both into plain errors, and so they never reach the code in `change` that prints a reply.

**Open.** The case is `relative-retry-has-no-outcome`. Printing the logged reply has not been tried.

That fix also looks for unheard receivers only in `edits`, which a `scene recall` does not have. So a recall takes a new time, waits for the receiver, and exits 1 saying that
its time is no longer known, though it is armed. One more retry finds it.
