# A dozen small slips silenced a feed

**Seen.** Twelve slips of 3 ms in 1.2 s cost 0.3 to 1.7 s, with a buffer of 200 ms. It was never released.

**Found by.** An independent test.

**Cause.** While they last, such slips are a clock that is 3% slow. The [test for a slow clock](../timers-and-rounded-timestamps.md) believed that after one second.
With that mended, 3 of 120 seeds with uneven slips still had a gap: the fit began again at a step, and ended the run on its first five points.

**Fix.** While a feed is in time, a rise of 1% to 6% must be straight over 25 windows. When the fit's rate passes 1% slow, the same test of the history judges it. None of those seeds has a gap now.

**Test.** `SeededSenders.ThatSlipADozenTimesInARowPlayWhole`.

**Cost.** A sender that really becomes 1% to 6% slow may sound for 1.5 s longer, if the buffer holds it. Even slips that go on for about 2.5 s, or that lose over 6% for a second, still count as another rate.
