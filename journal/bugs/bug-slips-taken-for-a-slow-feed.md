# A few slips silenced a feed for seconds

**Seen.** Five slips of 5 ms in a second cost 1 to 4 s. It was never released.

**Found by.** An independent test of the fix that made it.

**Cause.** The [new test for a slow clock](../timers-and-rounded-timestamps.md) took a short staircase for a rate.

**Fix.** A rate needs about eight even steps. The cost is that a slow sender of long bursts sounds for longer.

**Test.** `SeededSenders.ThatSlipNowAndThenAreNotTakenForSlowOnes`.
