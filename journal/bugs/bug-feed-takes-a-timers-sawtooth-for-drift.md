# A feed from a sender on a timer ran away in pitch and delay

**Seen.** A sender at exactly 48 kHz played up to 0.6% sharp, drifted by over 100 ms, and broke.

**Found by.** An independent test.

**Cause.** The fit dropped its points at each return of the lag's sawtooth, so it only ever saw one ramp.

**Fix.** See [the design](../timers-and-rounded-timestamps.md), which has the cost.

**Test.** `SeededSenders.PlayWholeAtTheirTruePitchAndASteadyDelay`.
