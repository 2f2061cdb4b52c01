# The checker blamed a true lock on a pulse that a switch had kept

**Seen.** "Said locked 3.39 s after losing every source" in night 581001426, and 20.12 s in 9000749. `time` held in both.

**Found by.** The swarm.

**Cause.** In the first, the grandmaster froze at 8.842 s, a long cut ended at 8.920 s, and the rack locked at 9.004 s through switches that were still locked.
The checker saw a source only while the whole path was open at one instant. But a clock keeps a pulse, and passes it on later.

**Fix.** The checker follows the latest pulse over links that are usable both ways. A lock may rest on it for 750 ms from when the grandmaster could last be heard.

**Cost.** The checker is laxer by that much.

**Test.** `test_a_lock_may_rest_briefly_on_a_pulse_that_a_switch_has_kept`. It also plants locks that must be blamed: 10 ms too late, before the cut ends, and beyond a cut one way.
[The tenth review](../test-review-10.md) narrowed the rule to boundary clocks.
