# The console's mute waits for an unmute's answer

**Seen.** With one rack off, a mute just after Unmute all left up to 900 ms late.

**Found by.** An independent test of the last fixes.

**Cause.** The unmute asks the controller to hold a `pending` answer for a second, and the mute waits for that answer.

**Fix.** An unmute asks for no wait until it has been accepted.

**Cost.** One more request for each unmute.

**Test.** `test_a_mute_does_not_wait_for_the_outcome_of_an_unmute`.
