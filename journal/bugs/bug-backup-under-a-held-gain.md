# A backup saved routes that had never played

**Seen.** Two swaps waited for a desk that was off, and one output got a higher gain. A backup, restored at once, silenced them all.

**Found by.** An independent test.

**Cause.** A backup took a rack's pending routes if any of its settings was pending. That had lasted a moment, until [a rise began to wait for the new source](../what-is-heard.md).

**Fix.** A backup has the routes that play, with no rise of level that is pending.

**Test.** `test_a_backup_has_the_route_and_the_gain_that_are_heard_while_both_wait_for_a_sender`, and `WhatIsHeard.*`.

**Cost.** None.
