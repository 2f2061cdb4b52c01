# After a restart, the console's mute waited up to a second

**Seen.** Unmute all was pending for a rack that was off, and the controller restarted. A later mute left the browser 1,028 ms after the click.

**Found by.** An independent test of [the fix that made it](bug-the-consoles-new-request-was-taken-for-a-retry.md).

**Cause.** A logged request is answered under its old ticket, and so keeps it. Each later change took that to mean that the new leader might lack the unmute, and waited for its next answer.

**Fix.** The console compares the ticket of the reply that accepted it. So a 503 from the same leader casts no doubt on earlier changes either.

**Cost.** None known.

**Test.** `test_a_mute_does_not_wait_for_an_unmute_that_the_new_leader_has_accepted`.
