# Bad stamps at power-up were saved as a round trip below zero

**Seen.** After 4 s in which a quarter of the stamps were bad, a link had a shortest round trip of -82 ms. Its device never locked
again, even after a restart.

**Cause.** Nothing refused such a shortest, and it never rises. Asking that round trips repeat had made it rare, but bad stamps
that agreed, the far end or an older disk could still bring one.

**Fix.** A shortest that is below zero by more than the declared noise is neither settled on nor recalled.

**Test.** `Link.TakesNoRoundTripBelowZeroForItsShortest`.

**Cost.** None.

**Checked.** An independent reader tried 20 more seeds, and bad stamps among restarts; it held.
