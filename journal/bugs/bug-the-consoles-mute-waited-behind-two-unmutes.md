# The console's mute was not sent behind two unmutes

**Seen.** An Invert was put off with a 503. The operator unmuted that output, and then all. A mute on a healthy rack was not sent while the 503 lasted.

**Found by.** An independent test of [the fix that made it](bug-the-consoles-unmute-overtook-its-gain.md).

**Cause.** An unmute made way for a mute only if it waited for no other mute or unmute. The one ahead of it did not overlap the mute, so neither gave way.

**Fix.** An unmute that holds up a mute waits for nothing. It also ends if the leader puts it off under a good ticket.

**Cost.** Such an unmute is dropped whole, so its other outputs stay muted until it is made again.

**Test.** `test_a_mute_is_sent_though_two_unmutes_wait_for_a_setting`, `test_a_mute_ends_an_unmute_that_the_leader_puts_off`.
