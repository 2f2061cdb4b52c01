# One absent receiver stopped every scene

**Seen.** After 1,000 recalls with one receiver off, no recall was accepted for any receiver.

**Cause.** Each was kept pending for that receiver, up to the limit.

**Fix.** Beyond 900 pending requests, a new one supersedes the oldest that a later one repeats (`Ledger::make_room`).

**Test.** `Words.ARackThatIsAwayNeverStopsTheOthersScenes`.

**Cost.** Those old recalls end as `superseded`. A thousand requests that all differ still fill the queue.
