# An older take-over undid a later one

**Seen.** A grandmaster that had restarted with its cables cut was told to take over. The operator then gave the lead to another. When the cables came back, the first obeyed the older order.

**Found by.** A reviewer of the fix for [a take-over that lapsed](bug-take-over-lapses-after-a-start.md).

**Cause.** An order at the panel waits for up to 10 s, and nothing dropped it when the lead was handed over meanwhile.

**Fix.** An order that has waited for over 1.2 s is dropped when the grandmaster first hears a reign that began with a handover.

**Test.** `Takeover.ThatWaitsForTheTimeDoesNotUndoALaterOne`.

## The order then lapsed after any earlier handover

**Seen.** A grandmaster that had restarted dropped its order even if the handover had come first. **Found by.** The author of the fix above.

**Cause.** A reign did not say when it began.

**Fix.** The id of a reign that begins with a handover holds that show time, in 20 bits and to 67 ms. The order is dropped only if that reign may be younger than the order.

**Test.** `Takeover.ThatWaitsForTheTimeIsObeyedThoughTheLeadWasHandedOverBeforeIt`.

**Cost.** No message is longer. Such an id has 27 random bits, and had 47. An order still lapses if it is given within 0.2 s after a handover that its grandmaster cannot hear, or a multiple of 19.5 hours after it.
A leader of an earlier build gives no date, so an older order can undo its handover.
