# With the PI servo, a lock flickers after a cold start (open)

**Seen.** Devices that had locked said `holdover` or `unlocked` for up to 10 ms at a time, in a night's first seconds. No sound was lost, and no lock was false.

**Found by.** Three checks of the promises in a row.

**Cause.** Not traced.

**Open.** The case is `pi-servo-lock-flickers`. No fix has been built. The default servo has not shown it.
