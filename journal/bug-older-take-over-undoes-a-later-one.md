# An older take-over undid a later one

**Seen.** A grandmaster that had restarted with its cables cut was told to take over. The operator then gave the lead to another. When the cables came back, the first obeyed the older order.

**Found by.** A reviewer of the fix for [a take-over that lapsed](bug-take-over-lapses-after-a-start.md).

**Cause.** An order at the panel waits for up to 10 s, and nothing dropped it when the lead was handed over meanwhile.

**Fix.** An order that has waited for over 1.2 s is dropped when the grandmaster first hears a reign that began with a handover.

**Test.** `Takeover.ThatWaitsForTheTimeDoesNotUndoALaterOne`.

**Cost, and open** (`take-over-lapses-after-a-handover`). A reign does not say when it began, so a grandmaster that has restarted also drops its order if that handover came first.
That much of the older bug is back, at the panel and in the rig. A native node leaves such an order `pending`. Adding a reign's age to the messages has not been tried.
