# With software stamps, `order take-over` was acknowledged and did nothing

**How it showed.** On native nodes with the kernel's stamps, no order ever moved the lead.

**Found by.** A tester of the operator's tools.

**Cause.** The backup waited to be within 2 µs of its leader, which such stamps never allow, and the order lapsed.

**Fix.** If the link to its source has such stamps, it is enough that its time is no guess: within 1 ms and 2 ppm. An unplanned takeover asks no more.

**Cost.** Such a handover passes the backup's error on to the plant, as an unplanned one does. If only the backup has software stamps, the plant loses its lock.
The answer to an order still says only that the clock took it. One for a grandmaster that has just booted [now waits](bug-take-over-lapses-after-a-start.md).

**Test.** `Takeover.CanBeOrderedWithSoftwareStamps`.
