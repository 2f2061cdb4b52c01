# Jitter or random loss stopped a trunk's repairs

**Seen.** With 20 ms of jitter on a wide line, an outage of 0.8 s at a latency of 2 s lost 0.7 s. It was never released.

**Found by.** An independent test of the fix that made it.

**Cause.** The [new pace](../pacing-repairs.md) took any rise of the delay, and any loss, for the work of its own repeats.

**Fix.** It allows for the jitter and the loss that the path has without them.

**Test.** `Repair.IsNotHeldUpByJitterOrByADelayThatChanges`, `KeepsUpWithHeavySteadyLoss` and `KeepsUpWithALineThatFlaps`.
