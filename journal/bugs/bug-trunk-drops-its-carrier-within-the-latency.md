# A stall of just over a second lost sound, whatever the latency

**Seen.** At a latency of 2 s, a machine that stalled for 1.4 s lost 0.4 s of sound.

**Found by.** An independent test.

**Cause.** A trunk dropped its carrier after a fixed second of silence, and its switch then sent it nothing to keep for a repair.

**Fix.** The carrier also lasts for the show's longest latency.

**Test.** `Trunk.LosesNothingToAStallOrACutThatIsShorterThanALongLatency`.

**Cost.** At a latency of over a second, a trunk that is really cut is noticed up to a second later.
