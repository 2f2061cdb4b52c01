# A restore that began with no leader lifted a later mute

**Seen.** The controller was restarting when a restore began. A mute was then given and acknowledged, and the restore lifted it.

**Found by.** An independent test.

**Cause.** The command asked once for the log's last order. With no answer it sent none, and the leader took the moment at which it planned the file.

**Fix.** The command then waits for a leader, and finds the last entry of the log that is older than itself, by show time. An entry of unknown age counts as later. Sending zero was simpler, but would leave every logged mute in force.

**Test.** `test_a_restore_that_began_with_no_leader_lifts_only_the_earlier_mutes`.

**Cost.** Three more reads in that case. If no device tells the time within 2 s, or 1,000 requests have come meanwhile, the logged mutes stay, and the answer lists them.
