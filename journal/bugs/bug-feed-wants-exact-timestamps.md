# A feed from ffmpeg lost a quarter of its sound, if ffmpeg played a Matroska file

**Seen.** Every packet arrived, and the alarm blamed the networks.

**Found by.** An independent test.

**Cause.** A timestamp that was a sample out was taken for another format.

**Fix.** See [the design](../timers-and-rounded-timestamps.md), which has the cost.

**Test.** `SeededSenders.PlayWholeAtTheirTruePitchAndASteadyDelay`, and `AFeedWithRoundedTimestamps.*`.
