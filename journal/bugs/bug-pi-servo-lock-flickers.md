# With the PI servo, a lock flickers after a cold start

**Seen.** Devices that had locked said `holdover` or `unlocked` for up to 10 ms at a time, in a night's first seconds. No sound was lost, and no lock was false.

**Found by.** Three checks of the promises in a row.

**Cause.** Not traced.

**Closed.** The PI servo [was removed](../servos.md#pi-is-removed).
