# An unmute after a revert sounded the backup source

**Seen.** An output with a delay of 1 s was muted, reverted and unmuted. The backup sounded for 1.3 s.

**Found by.** An independent test of the core.

**Cause.** An unmute waits for a source that the output has lost. A revert keeps both sources, so it did not count. The checker had the same mistake.

**Fix.** In both, a revert leaves a tail.

**Cost.** Such an unmute waits for the latency and the delay.

**Test.** `AFailover.ThatIsRevertedUnderAMuteHasPlayedOutBeforeTheUnmute`.
