# A first lock was lost again within a pulse

**Seen.** In `--harsh` 372460074 a device locked for 84 ms as bad stamps wore off. Another had just come back, so `rejoin` broke.

**Cause.** For 8 s after a cold start a lock was taken at once, even if its bound could not last until the next pulse.

**Fix.** Such a first lock waits, for a second at most.

**Test.** `Hysteresis.AFirstLockWaitsBrieflyUntilItWouldLastUntilTheNextPulse`.

**Cost.** Up to a second before a first lock on a marginal path.
