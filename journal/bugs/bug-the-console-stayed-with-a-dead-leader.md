# The console stayed with a dead leader, and could not mute

**Seen.** The leader died with etcd's quorum. The page said "No contact" for good, though the standby would have sent a mute.

**Found by.** An independent test of the console.

**Cause.** It turned only to a peer that led.

**Fix.** While its own controller is silent, it turns to any that answers, and goes on looking for a leader.

**Cost.** None.

**Test.** `test_with_no_leader_left_the_page_turns_to_the_controller_that_can_still_mute`.
